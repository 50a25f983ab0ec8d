"""What scripted servers remember of events in rooms that their process does not play."""

from lru import LRU

from sim.matrix.events import Event
from sim.matrix.signing import Json

_REMEMBERED = 4000
_VERSIONS = (10, 11)
"""The room's version is not known. Those in use name an event as one of these does."""


class Taken:
    """Naming an event costs more than taking it, so that waits until somebody asks for one."""

    def __init__(self) -> None:
        self._unnamed: LRU[str, Json] = LRU(_REMEMBERED)
        self._named: LRU[str, Event] = LRU(_REMEMBERED * len(_VERSIONS))

    def add(self, pdu: Json) -> None:
        self._unnamed[pdu["hashes"]["sha256"]] = pdu

    def find(self, event_id: str) -> Event | None:
        for pdu in self._unnamed.values():
            for version in _VERSIONS:
                event = Event.parse(pdu, version)
                self._named[event.id] = event
        self._unnamed.clear()
        return self._named.get(event_id)
