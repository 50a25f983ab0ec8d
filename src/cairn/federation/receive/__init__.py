"""Taking in the transactions that other servers send."""
