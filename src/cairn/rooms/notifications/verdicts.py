"""Which events notify by a member's own rules, behind the newest that each count judges afresh.

An event is judged once for all members whose rules are the same in its room, and the verdicts are
kept in memory as bits. Only an event that mentions a member is judged for that member alone.
Judging has an allowance, so a count of a long stretch is finished by asking again.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from hashlib import sha256
from weakref import WeakKeyDictionary

from msgspec import json

from cairn.cluster.shard.shard import Host, Shard
from cairn.rooms.model import Entry
from cairn.rooms.notifications.alerts import NOBODY, actions_for
from cairn.rooms.notifications.recent import live_alert
from cairn.rooms.notifications.sizes import MAX_EXACT, sizes_since
from cairn.rooms.room import Room
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.push_rules import HIGHLIGHT, SILENT, loudness_of, rules_of
from cairn.rooms.views.updates import Alert
from cairn.runtime.cache import Cache
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass

BLOCK_EVENTS = 1024
EVENTS_PER_CALL = 4096
EVENTS_PER_S, EVENTS_IN_A_BURST = 2000, 16_384
"""For all of a worker's shards. The rate is about a fifth of a core."""
EVENTS_ASSURED = 256
"""For each call beyond that rate, so that others' long counts cannot keep a short one waiting."""
VERDICTS = MemoryClass("verdicts of members' own rules", 64 * MIB, is_needed=True)
_VERDICTS_BYTES, _THREAD_BYTES = 500, 500


@dataclass(slots=True)
class ThreadBits:
    notifying: int = 0
    highlighted: int = 0
    newest: int = 0
    """A position that none of those events is after."""


@dataclass(slots=True)
class Verdicts:
    """Of one set of rules in one block of event numbers, with a bit for each number."""

    judged: int = 0
    threads: dict[str, ThreadBits] = field(default_factory=dict)
    unspoken: dict[str, int] = field(default_factory=dict)
    """By sender, the notifying events that did not mark the room as read, such as state."""


@dataclass(slots=True)
class _Pool:
    events: float = EVENTS_IN_A_BURST
    filled_at: float = 0.0


_pools: WeakKeyDictionary[Host, _Pool] = WeakKeyDictionary()


class Allowance:
    """How many events one call may still judge."""

    def __init__(self) -> None:
        self._taken = 0

    def take(self, shard: Shard) -> bool:
        pool, now = _pools.setdefault(shard.host, _Pool()), monotonic_s()
        pool.events = min(pool.events + (now - pool.filled_at) * EVENTS_PER_S, EVENTS_IN_A_BURST)
        pool.filled_at = now
        if self._taken >= (EVENTS_PER_CALL if pool.events >= 1 else EVENTS_ASSURED):
            return False
        self._taken, pool.events = self._taken + 1, max(pool.events - 1, 0)
        return True


class _Kept:
    def __init__(self, shard: Shard) -> None:
        self.blocks: Cache[tuple[bytes, int], dict[bytes, Verdicts]] = Cache(VERDICTS)
        """By room and block, and then by a hash of the rules and of who is ignored."""


class Judge:
    def __init__(self, room: Room, viewer: Viewer, allowance: Allowance) -> None:
        self._room, self._viewer, self._allowance = room, viewer, allowance
        self._blocks = room.shard.local(_Kept).blocks
        self._name = sha256(json.encode([viewer.user_id, *sorted(viewer.ignored)]) + viewer.rules)

    def known(self, block: int) -> Verdicts:
        kept = self._blocks.get((self._room.prefix, block)) or {}
        return kept.get(self._name.digest()) or Verdicts()

    def verdicts(self, block: int, wanted: int) -> Verdicts:
        """With as many of the wanted events judged as the allowance permits. Pauses."""
        key, name, shard = (self._room.prefix, block), self._name.digest(), self._room.shard
        if (kept := self._blocks.get(key)) is None:
            self._blocks.put(key, kept := {}, 0)
        if (verdicts := kept.get(name)) is None:
            verdicts = kept[name] = Verdicts()
            self._blocks.charge(key, _VERDICTS_BYTES)
        while (lacking := wanted & ~verdicts.judged) and self._allowance.take(shard):
            before = len(verdicts.threads) + len(verdicts.unspoken)
            self._judge(verdicts, block, lacking.bit_length() - 1)
            if more := len(verdicts.threads) + len(verdicts.unspoken) - before:
                self._blocks.charge(key, more * _THREAD_BYTES)
            shard.pause()
        return verdicts

    def _judge(self, verdicts: Verdicts, block: int, offset: int) -> None:
        alert, bit = live_alert(self._room, block * BLOCK_EVENTS + offset), 1 << offset
        entry = alert and self._room.entry(alert.number)
        verdicts.judged |= bit
        if not (alert and entry) or alert.sender in self._viewer.ignored:
            return
        if (level := loudness_of(actions_for(self._viewer, entry, alert))) == SILENT:
            return
        thread = verdicts.threads.setdefault(alert.thread, ThreadBits())
        thread.notifying |= bit
        thread.highlighted |= bit if level == HIGHLIGHT else 0
        thread.newest = max(thread.newest, alert.position)
        if not alert.is_speech:
            verdicts.unspoken[alert.sender] = verdicts.unspoken.get(alert.sender, 0) | bit


def shared_judge(room: Room, viewer: Viewer, allowance: Allowance, since: int) -> Judge | None:
    """For the events after `since` that do not name the viewer. None if none can notify."""
    rules = rules_of(viewer.user_id, viewer.rules)
    sizes = sizes_since(room, since) if rules.largest_size_named <= MAX_EXACT else ()
    forms = {rules.for_anyone_in(room.room_id, size) for size in sizes}
    shared = forms.pop() if len(forms) == 1 else rules.for_anyone_in(room.room_id, None)
    return Judge(room, Viewer(NOBODY, "", viewer.ignored, shared), allowance) if shared else None


def known_to_notify(room: Room, viewer: Viewer, after: int) -> Iterator[tuple[Alert, int]]:
    """Others' events past a position that counts have found, with their levels, newest first."""
    # A count has used one or the other, by whether the room's size changed in its stretch.
    either = (shared_judge(room, viewer, Allowance(), since) for since in (0, room.position))
    if not (judges := list(filter(None, either))):
        return
    first = max(room.events.last_at_position(after), room.head.cut) + 1
    for block in range(room.last_number // BLOCK_EVENTS, first // BLOCK_EVENTS - 1, -1):
        bits = 0
        for judge in judges:
            bits |= sum(thread.notifying for thread in judge.known(block).threads.values())
        while bits and (number := block * BLOCK_EVENTS + bits.bit_length() - 1) >= first:
            bits ^= 1 << number % BLOCK_EVENTS
            alert, entry = live_alert(room, number), room.entry(number)
            level = loudness_of(actions_for(viewer, entry, alert)) if alert and entry else SILENT
            if alert and level != SILENT and alert.sender != viewer.user_id:
                yield alert, level
        room.shard.pause()


def forget_redacted(room: Room, target: Entry, redaction: Entry) -> None:
    block, offset = divmod(target.number, BLOCK_EVENTS)
    others = ~(1 << offset)
    for verdicts in (room.shard.local(_Kept).blocks.get((room.prefix, block)) or {}).values():
        verdicts.judged &= others
        for thread in verdicts.threads.values():
            thread.notifying &= others
            thread.highlighted &= others
