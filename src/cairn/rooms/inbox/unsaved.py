"""Events that wait in memory, as other servers have filled the inbox.

They are not acknowledged, so their senders repeat them, and any of them can be dropped at no loss.
Meanwhile what they lack is fetched, which needs no space. So whoever fills a share for a month
holds up no server that gives what its events need.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Callable

from cairn.protocol.events import Event
from cairn.runtime import clock
from cairn.runtime.memory import MIB, MemoryClass, Reservation
from cairn.runtime.tasks import Tasks

MEMORY = MemoryClass("events that found no space in inboxes", 16 * MIB)
STAY_S = 600.0
"""Since its sender last repeated it."""
WAITER_BYTES, LINK_BYTES = 3000, 600

_oldest_first: OrderedDict["Unsaved", None] = OrderedDict()
"""Of the whole process, like `MEMORY`."""


def reserve(origin: str, event: Event) -> Reservation | None:
    """The oldest give way, not the heaviest: anyone can have many names, each of them light."""
    size = WAITER_BYTES + 3 * len(event.json) + LINK_BYTES * len(event.prev_events)
    if MEMORY.held_by(origin) + size > MEMORY.owner_bytes:
        return None
    while not (reservation := MEMORY.try_reserve(origin, size)) and _oldest_first:
        next(iter(_oldest_first)).drop()
    return reservation


class Unsaved:
    def __init__(
        self, event: Event, reservation: Reservation, tasks: Tasks, discard: Callable[[], None]
    ) -> None:
        """`discard` takes it out of its inbox, and must write nothing, as any shard may call it."""
        self.event = event
        self.is_new = True
        self.stay = tasks.spawn(self._stay())
        """Done once it has left, in whatever way."""
        self.stay.add_done_callback(lambda _: self.drop())
        self._reservation = reservation
        self._discard = discard
        self._until_s = clock.monotonic_s() + STAY_S
        _oldest_first[self] = None

    def note_repeated(self) -> None:
        self.is_new, self._until_s = False, clock.monotonic_s() + STAY_S
        _oldest_first.move_to_end(self)

    def drop(self) -> None:
        if self in _oldest_first:
            self._discard()

    def release(self) -> None:
        """For its inbox to call, once it has let go of it."""
        del _oldest_first[self]
        self._reservation.release()
        self.stay.cancel()

    async def _stay(self) -> None:
        while (left_s := self._until_s - clock.monotonic_s()) > 0:
            await asyncio.sleep(left_s)
