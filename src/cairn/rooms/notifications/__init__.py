"""Which of a room's events notify each member, and their unread counts."""
