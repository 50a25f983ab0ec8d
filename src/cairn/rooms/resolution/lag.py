"""States that only lag behind the current one, and so need no resolver.

In a busy room every sender is a little behind, and what it has missed is mostly joins and leaves.
Call a version of the trunk a *step* if it changes one key, and

- the new event is a plain join or leave, under a key that no other key cites,
- it cites just the room's present settings and the event that it replaces,
- and it is younger than that one.

Take states that are each some trunk version with some of the later steps, when only steps have
followed. Their full conflicted set is, for each key, a stretch of one chain of citations: nothing
else cites those events, and every state holds whatever else they cite. Only a stretch's first
event can be a power event, and it is the oldest, so each stretch is replayed in order. Each later
event then reads exactly its own auth events, which allow it. So the last of each stretch wins, and
the resolution is the union of the steps. That holds for resolution 2 and 2.1.
"""

from collections.abc import Iterable

from cairn.cluster.shard.shard import Shard
from cairn.protocol.events import Event
from cairn.protocol.names import CREATE_KEY, JOIN_RULES_KEY, POWER_LEVELS_KEY, StateKey
from cairn.protocol.versions import Resolution, RoomVersion
from cairn.rooms.model import StateVersion
from cairn.rooms.store.auth_graph import AuthGraph
from cairn.rooms.store.cache import new_owner
from cairn.rooms.store.history import LAST_TRUNK_VERSION, StateHistory
from cairn.runtime.cache import FixedCache, fixed_cache
from cairn.runtime.memory import MIB, MemoryClass

MAX_STEPS = 4096
"""A state that is further behind goes to a resolver."""
MAX_RECOGNISED_DISTANCE = 512

Lag = tuple[StateVersion, int]
"""A trunk version, and a bit for each later step that the state has too. The lowest bit is 0."""

_UNRECOGNISED: Lag = (-1, 0)
_LAG_BYTES = 200 + MAX_STEPS // 7
_lags: "FixedCache[int, Lag]" = fixed_cache(MemoryClass("lags", 12 * MIB), _LAG_BYTES)
_names: "FixedCache[tuple[int, Lag], StateVersion]" = fixed_cache(
    MemoryClass("names of lags", 3 * MIB), _LAG_BYTES
)


def has_step(lag: Lag, version: StateVersion) -> bool:
    return version <= lag[0] or bool(lag[1] >> (version - lag[0] - 1) & 1)


class Lags:
    """All but `get` need the room's lock. `get`, `may_step` and `after_step` never pause."""

    def __init__(
        self, shard: Shard, version: RoomVersion, graph: AuthGraph, history: StateHistory
    ) -> None:
        self._shard = shard
        self._applies = version.resolution is not Resolution.V1
        self._graph = graph
        self._history = history
        self._owner = new_owner()
        self._low = self._high = 0
        """Every trunk version after the first, up to the second, is known to be a step."""

    def get(self, state: StateVersion, key: StateKey) -> int:
        """As `StateHistory.get`, but a state that lags is mostly read without indexing its line."""
        if state > LAST_TRUNK_VERSION and (lag := _lags.get(self._owner + state)) and lag[0] >= 0:
            newest = self._history.newest(key)
            if has_step(lag, newest.since):
                return newest.number
            if has_step(lag, newest.previous_since):
                return newest.previous
        return self._history.get(state, key)

    def of(self, state: StateVersion) -> Lag | None:
        """Like `union`, for one state."""
        lag = _lags.get(self._owner + state) if state > LAST_TRUNK_VERSION else (state, 0)
        is_known = lag and self._high == self._history.current and self._low <= lag[0]
        if (
            lag
            and is_known
            and self._applies
            and not lag[1] & 1
            and self._high - lag[0] <= MAX_STEPS
        ):
            return lag
        return self.union((state,))

    def union(self, states: Iterable[StateVersion], start: Lag | None = None) -> Lag | None:
        """The resolution of the states and `start`, or None if one of them does not just lag."""
        floor, steps = start or (0, 0)
        lowest = floor if start else LAST_TRUNK_VERSION
        for state in states:
            other, more = state, 0
            if state > LAST_TRUNK_VERSION:
                other, more = _lags.get(self._owner + state) or self._recognise(state)
                if other < 0:
                    return None
            if other < lowest:
                lowest = other
            if other > floor:
                floor, steps = other, steps >> (other - floor) | more
            else:
                steps |= more >> (floor - other)
        if not self._has_only_steps_after(lowest):
            return None
        filled = (~steps & (steps + 1)).bit_length() - 1
        return floor + filled, steps >> filled

    def name(self, lag: Lag) -> StateVersion:
        """A version that holds this state, written from whichever end of its gaps is nearer."""
        floor, steps = lag
        if not steps:
            return floor
        if version := _names.get((self._owner, lag)):
            return version
        top, bits = floor + steps.bit_length(), f"{steps:b}"
        is_undone = 2 * steps.bit_count() > len(bits)
        numbers: list[int] = []
        for at, pair in self._history.changes(floor, top):
            if bits[top - at] == ("0" if is_undone else "1"):
                numbers += pair
        # Reversed, each pair swaps its old and new events, and the last step is undone first.
        parent, numbers = (top, numbers[::-1]) if is_undone else (floor, numbers)
        version = self._history.extend(parent, numbers)
        _names[self._owner, lag] = version
        _lags[self._owner + version] = lag
        return version

    def may_step(self, lag: Lag, event: Event) -> bool:
        """Whether a plain event that cites just the current state can be the trunk's next step."""
        old = self._history.newest(key := event.key)
        return (
            self._applies
            and has_step(lag, old.since)
            and self._follows_alone(key, old.number, event.origin_server_ts)
        )

    def after_step(
        self, before: StateVersion, lag: Lag, key: StateKey, number: int
    ) -> StateVersion:
        """The state after an event that `may_step`. The caller makes it the trunk's next step."""
        history, (floor, steps) = self._history, lag
        old, current = history.newest(key), history.current
        if self._high == current:
            self._high += 1
        if floor == current:
            return current + 1
        if not history.can_extend(before):
            _names[self._owner, lag] = 0
            before = self.name(lag)
        version = history.extend(before, [old.number, number])
        _lags[self._owner + version] = (floor, steps | 1 << (current - floor))
        return version

    def _has_only_steps_after(self, floor: StateVersion) -> bool:
        current = self._history.current
        if floor == current:
            return True
        if not self._applies or current - floor > MAX_STEPS:
            return False
        if self._high != current:
            reached = self._walk_back(current, max(self._high, floor))
            if reached != self._high:
                self._low = reached
            self._high = current
        if floor < self._low:
            self._low = self._walk_back(self._low, floor)
        return floor >= self._low

    def _walk_back(self, version: StateVersion, floor: StateVersion) -> StateVersion:
        """As far as steps reach. Over them, the settings are the present ones."""
        while version > floor:
            self._shard.pause()
            numbers = self._history.change_at(version)
            if len(numbers) != 2 or not self._is_step(*numbers):
                break
            version -= 1
        return version

    def _is_step(self, old: int, new: int) -> bool:
        graph, newest = self._graph, self._history.newest
        if not new or not self._applies or not (node := graph.node(new)).is_plain:
            return False
        rules = newest(JOIN_RULES_KEY).number if node.membership == "join" else 0
        wanted = {0, newest(CREATE_KEY).number, newest(POWER_LEVELS_KEY).number, rules, old}
        is_cited = wanted == {0, *node.auth}
        return is_cited and self._follows_alone(node.key, old, node.origin_server_ts)

    def _follows_alone(self, key: StateKey, old: int, origin_server_ts: int) -> bool:
        graph = self._graph
        is_younger = not old or graph.is_before(old, origin_server_ts)
        return is_younger and not graph.is_cited_across(key)

    def _recognise(self, state: StateVersion) -> Lag:
        """For a state made elsewhere. A miss costs only time, so it is remembered for good."""
        history, lag = self._history, _UNRECOGNISED
        if self._applies and history.distance(history.current, state) <= MAX_RECOGNISED_DISTANCE:
            lag = self._undo(dict(history.difference(history.current, state).values()))
        _lags[self._owner + state] = lag
        return lag

    def _undo(self, wanted: dict[int, int]) -> Lag:
        """Go back along the trunk until each of these current events has become the one wanted."""
        floor, steps = self._history.current, 0
        if any(theirs > ours for ours, theirs in wanted.items()):
            return _UNRECOGNISED
        while wanted:
            if not floor or not self._has_only_steps_after(floor - 1):
                return _UNRECOGNISED
            old, new = self._history.change_at(floor)
            floor, steps = floor - 1, steps << 1 | (new not in wanted)
            if new in wanted and (theirs := wanted.pop(new)) != old:
                if theirs > old:
                    return _UNRECOGNISED
                wanted[old] = theirs
        return floor, steps
