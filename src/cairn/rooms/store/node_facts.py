"""The ages of old nodes of the auth graph, without reading the nodes.

Members who speak or leave joined at any time, so their nodes lie all over the sealed runs. Reading
one decodes a block of a thousand, and an older room has more blocks to miss.
"""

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
