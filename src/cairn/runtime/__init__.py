"""Time, randomness and the sharing of an event loop."""
