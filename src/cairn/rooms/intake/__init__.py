"""The ways into a room: our own events, other servers' events, and whole states."""
