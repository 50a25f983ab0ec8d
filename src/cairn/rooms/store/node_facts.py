"""Two facts about old nodes of the auth graph, without reading the nodes.

Members who speak or leave joined at any time, so their nodes lie all over the sealed runs. Reading
one decodes a block of a thousand, and an older room has more blocks to miss.
"""

from array import array

from cairn.rooms.store.cache import new_owner
from cairn.runtime.cache import FixedCache, fixed_cache
from cairn.runtime.memory import MIB, MemoryClass

MARK_EVERY_MS = 2000
"""More than the events of a fork usually differ by."""
_NEVER = -(1 << 64)


class Ages:
    """Upper bounds on the timestamps of the nodes added since the room was opened.

    An event that claims a time in the future only sends its room back to reading nodes.
    """

    __slots__ = ("_first", "_latest_ts", "_marks")

    def __init__(self) -> None:
        self._first = 0
        self._latest_ts = _NEVER
        self._marks = (0, _NEVER), (0, _NEVER)
        """Each a number, and a timestamp that no node from the first up to that one exceeds."""

    def note(self, number: int, origin_server_ts: int) -> None:
        """For every new node, by rising number."""
        self._first = self._first or number
        if origin_server_ts > self._latest_ts:
            if origin_server_ts > (last := self._marks[1])[1] + MARK_EVERY_MS:
                self._marks = last, (number - 1, self._latest_ts)
            self._latest_ts = origin_server_ts

    def is_surely_before(self, number: int, origin_server_ts: int) -> bool:
        for through, latest_ts in self._marks:
            if number <= through:
                return number >= self._first and latest_ts < origin_server_ts
        return False


STRETCH = 256
MAX_SERVERS = 16_000
_stretches: "FixedCache[int, array[int]]" = fixed_cache(
    MemoryClass("servers of members", 12 * MIB), 2 * STRETCH + 100
)
_names = [""]
_codes: dict[str, int] = {}


class MemberServers:
    """The server of each member event's user, in two bytes an event. It may forget any."""

    __slots__ = ("_owner",)

    def __init__(self) -> None:
        self._owner = new_owner()

    def note(self, number: int, server: str) -> None:
        if (code := _codes.get(server)) is None:
            if len(_names) > MAX_SERVERS:
                _stretches.clear()
                _codes.clear()
                del _names[1:]
            code = _codes[server] = len(_names)
            _names.append(server)
        if (stretch := _stretches.get(place := self._owner + number // STRETCH)) is None:
            stretch = _stretches[place] = array("H", bytes(2 * STRETCH))
        stretch[number % STRETCH] = code

    def get(self, number: int) -> str:
        """Empty if it is not known."""
        stretch = _stretches.get(self._owner + number // STRETCH)
        return "" if stretch is None else _names[stretch[number % STRETCH]]
