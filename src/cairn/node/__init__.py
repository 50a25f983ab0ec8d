"""A node's supervisor, its workers, and their wiring."""
