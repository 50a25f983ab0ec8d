"""Carrying out the handshakes that `cairn.rooms.membership` describes."""
