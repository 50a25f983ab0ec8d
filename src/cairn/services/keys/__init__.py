"""End-to-end encryption keys, here and on other servers."""
