"""A number that spreads ahead of every message, and so divides the cluster's past from its future.

Whoever wants the cluster at one instant raises it. Each process notes its own state when it first
hears of the new number, before it acts on anything that the sender did afterwards. So the notes
never hold an effect without its cause, and nothing has had to pause. These are the markers of
Chandy and Lamport's distributed snapshots, sent only on connections that have something to carry.
"""

from collections.abc import Callable


class Marker:
    def __init__(self) -> None:
        self.number = 0
        self.on_rise: list[Callable[[], None]] = []

    def raise_to(self, number: int) -> None:
        if number > self.number:
            self.number = number
            for callback in self.on_rise:
                callback()


marker = Marker()
