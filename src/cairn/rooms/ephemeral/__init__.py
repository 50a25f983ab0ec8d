"""What a room carries beside its events: receipts, typing, presence and device changes."""
