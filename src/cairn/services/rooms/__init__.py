"""Making, joining, finding and replacing rooms, for local users."""
