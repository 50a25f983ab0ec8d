"""A scripted Matrix federation that drives a homeserver through its public APIs alone."""
