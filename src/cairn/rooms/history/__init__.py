"""Pages of a room's timeline, state and relations, for one member."""
