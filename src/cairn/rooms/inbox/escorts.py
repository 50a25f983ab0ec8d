"""Events that must not be seen before the to-device messages and key updates that came with them.

Those go to other shards. Were the events sent only afterwards, their transaction would take two
commits in a row. So they are committed at the same time, but set aside, and the front then lets
them through. A copy of the EDUs is kept with them, for another front to finish the job with.
"""

import msgspec

from cairn.cluster.budget.reservations import charge, release
from cairn.cluster.shard.budget_classes import INBOX
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.rooms.inbox.inbox import ROW_BYTES
from cairn.runtime.clock import monotonic_s

MAX_BYTES = 8 << 20
OVERDUE_S = 2.0


class Escort(msgspec.Struct, array_like=True, gc=False):
    """What has to be stored first."""

    name: str
    origin: str
    edus: bytes
    """JSON: the contents of the EDUs, by type."""


SET_ASIDE = Records(
    155,
    "inbox, awaiting EDUs",
    tuple[Escort, list[Event]],
    Retention(
        Keep.QUEUE, "Until their transaction's EDUs are stored. Up to 8 MiB a shard.", (INBOX,)
    ),
)


class Escorted:
    def __init__(self, shard: Shard) -> None:
        self.event_ids: dict[str, str] = {}
        """With their escorts' names. These must not be fetched as missing parents either."""
        self._shard = shard
        self._escorts: dict[str, tuple[Escort, float]] = {}
        self._size = 0
        for _, (escort, events) in SET_ASIDE.under(shard):
            self._note(escort, events, due_at=0.0)

    def add(self, escort: Escort, events: list[Event]) -> bool:
        """False if the shard has too many. The caller has seen to space in the origin's share."""
        if escort.name not in self._escorts:
            if self._size + size_of(escort, events) > MAX_BYTES:
                return False
            SET_ASIDE.put(self._shard, escort.name, value=(escort, events))
            charge(self._shard, INBOX, escort.origin, size_of(escort, events))
            self._note(escort, events, monotonic_s() + OVERDUE_S)
        return True

    def remove(self, escort: Escort, events: list[Event]) -> None:
        if self._escorts.pop(escort.name, None) is not None:
            SET_ASIDE.delete(self._shard, escort.name)
            release(self._shard, INBOX, escort.origin, size_of(escort, events))
            self._size -= size_of(escort, events)
            for event in events:
                if self.event_ids.get(event.event_id) == escort.name:
                    del self.event_ids[event.event_id]

    def overdue(self) -> list[Escort]:
        """Each is given again only after a rest."""
        now = monotonic_s()
        found = [escort for escort, due_at in self._escorts.values() if due_at <= now]
        self._escorts |= {escort.name: (escort, now + OVERDUE_S) for escort in found}
        return found

    def _note(self, escort: Escort, events: list[Event], due_at: float) -> None:
        self._escorts[escort.name] = escort, due_at
        self._size += size_of(escort, events)
        self.event_ids |= dict.fromkeys((event.event_id for event in events), escort.name)


def size_of(escort: Escort, events: list[Event]) -> int:
    return len(escort.edus) + sum(len(event.json) + ROW_BYTES for event in events)
