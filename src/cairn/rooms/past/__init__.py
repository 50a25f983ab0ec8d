"""A room's past states, with the events that were verified late laid over them."""
