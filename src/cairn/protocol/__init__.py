"""The Matrix room protocol: pure functions with no I/O."""
