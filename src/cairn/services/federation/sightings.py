"""Telling the senders that a server which they gave up on is back."""

from cairn.services.front import Front


class Sightings:
    def __init__(self, front: Front) -> None:
        self._front = front

    def note(self, server: str) -> None:
        """Called for every request whose signature is good."""
