"""Other servers' events that were acknowledged but cannot be judged yet."""
