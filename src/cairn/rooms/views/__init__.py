"""What a client may see of a room and how it is rendered, for sync and history alike."""
