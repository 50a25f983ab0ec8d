"""A room's history and state, as other servers may read them."""
