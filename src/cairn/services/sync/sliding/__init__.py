"""Simplified sliding sync (MSC4186): a window on a user's rooms, most recent first."""
