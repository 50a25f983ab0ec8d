"""What a room keeps, and how it is read back."""
