"""Rooms as clients read them: timelines, state, receipts and typing, on the room's shard."""
