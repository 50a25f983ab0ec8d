"""The three stages of a write: judging an event, storing it and indexing it."""
