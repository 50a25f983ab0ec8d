"""Knowing that an event is new, without looking for its anchor in the engine and in every run.

Where an event's ID is a hash, it covers the event's depth. So an event that is deeper than all
that its room has stored cannot be one of them. Forks make that too strict, so the process also
remembers which events it stored last, and the bound is the depth of those that it has forgotten.

An event that claims a great depth only sends its room back to looking for anchors.
"""

from cairn.protocol.versions import EventIds, RoomVersion
from cairn.rooms.store.head import Head

GENERATION_EVENTS = 8192


class _LastStored:
    """Fingerprints, of every room. One that was never committed only costs a look."""

    def __init__(self) -> None:
        self.generation = 0
        self.young: set[bytes] = set()
        self.old: set[bytes] = set()


_last = _LastStored()


class Novelty:
    __slots__ = ("_deepest_before", "_forgotten_depth", "_generation", "_head", "_is_usable")

    def __init__(self, head: Head, version: RoomVersion) -> None:
        self._head = head
        self._is_usable = head.is_deepest_known and version.event_ids is not EventIds.CHOSEN
        self._generation = _last.generation
        self._deepest_before = head.deepest
        """Of the room's events from before that generation."""
        self._forgotten_depth = head.deepest

    def is_surely_new(self, fingerprint: bytes, depth: int) -> bool:
        if self._generation != _last.generation:
            self._catch_up()
        return (
            depth > self._forgotten_depth
            and self._is_usable
            and fingerprint not in _last.young
            and fingerprint not in _last.old
        )

    def note_stored(self, fingerprint: bytes, depth: int) -> None:
        """The caller saves the head in the same step."""
        if not self._is_usable:
            return
        if self._generation != _last.generation:
            self._catch_up()
        if depth > self._head.deepest:
            self._head.deepest = depth
        _last.young.add(fingerprint)
        if len(_last.young) >= GENERATION_EVENTS:
            _last.generation, _last.old, _last.young = _last.generation + 1, _last.young, set()

    def _catch_up(self) -> None:
        is_remembered = self._generation + 1 == _last.generation
        self._forgotten_depth = self._deepest_before if is_remembered else self._head.deepest
        self._generation, self._deepest_before = _last.generation, self._head.deepest
