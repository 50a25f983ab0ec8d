"""Taking an event into a room."""
