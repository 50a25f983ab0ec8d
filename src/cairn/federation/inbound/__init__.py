"""Taking in what other servers send, and fetching what it lacks."""
