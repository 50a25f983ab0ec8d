"""How a room fails safe while a signature or an event's content cannot be verified."""
