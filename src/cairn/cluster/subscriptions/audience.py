"""Who follows what in a shard, and the committed updates that are waiting to be sent to them.

A front may answer from what it was pushed only while it holds a lease from that worker. So an
urgent update has reached every front that could answer once each has acknowledged it or seen its
lease run out. A renewal travels behind earlier pushes, so it cannot revive a stale view.

Other updates wait for the process's next beat, which is at once while it has CPU to spare. All of
a worker's shards then leave together, in one frame for each front.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from typing import Any
from weakref import WeakKeyDictionary

import msgspec
from msgspec import Raw

from cairn.cluster.shard.position_tags import PositionTags
from cairn.cluster.shard.shard import Batch, Shard
from cairn.net.rpc.connection import Connection, pack
from cairn.runtime.batcher import gatherer
from cairn.runtime.clock import elapsed_s

PUSH, LOST = "push", "lost"

Subject = tuple[str, str]
"""A topic's name and a key."""
Fronts = frozenset[Connection]
Merge = Callable[[Shard, list[Any]], object]
Update = tuple[str, str, bool, Raw]
"""As it is sent: topic, key, whether it is the first, and the value."""

_ARRAY_32 = b"\xdd"
_encode = msgspec.msgpack.Encoder().encode
_lease_ends: WeakKeyDictionary[Connection, float] = WeakKeyDictionary()


class _Run:
    """Updates to one subject for the same fronts, which travel as one value."""

    __slots__ = ("fronts", "merge", "subject", "values")

    def __init__(self, subject: Subject, fronts: Fronts, merge: Merge | None, value: Any) -> None:
        self.subject = subject
        self.fronts = fronts
        self.merge = merge
        self.values = [value]
        """With no `merge`, one encoded `Update`."""


class _Round:
    """The updates of one commit."""

    def __init__(self, batch: Batch) -> None:
        self.batch = batch
        self.updates: list[tuple[Subject, Fronts, Merge | None, Any]] = []
        self.urgent: dict[Connection, asyncio.Future[None]] = {}
        self.is_prompt = False


class Beat:
    """The audiences of one event loop that have something to send."""

    def __init__(self) -> None:
        self._due: list[Audience] = []

    def add(self, audience: "Audience") -> None:
        if not self._due:
            gatherer(asyncio.get_running_loop()).schedule(self._send)
        self._due.append(audience)

    def queue_all(self) -> None:
        """Put every committed update on its connection, ahead of whatever is sent there next."""
        for audience in self._due:
            audience.queue_committed()

    def _send(self) -> None:
        due, self._due = self._due, []
        for audience in due:
            audience.is_due = False
            audience.queue_committed()


_beats: WeakKeyDictionary[asyncio.AbstractEventLoop, Beat] = WeakKeyDictionary()


def current_beat() -> Beat:
    return _beats.setdefault(asyncio.get_running_loop(), Beat())


class Audience:
    def __init__(self, shard: Shard) -> None:
        self.followers: dict[Subject, Fronts] = {}
        self.followed: dict[Connection, set[Subject]] = {}
        self.is_due = False
        self._shard = shard
        self._beat = current_beat()
        self._round: _Round | None = None
        self._committed: list[_Run] = []
        self._latest: dict[Subject, _Run] = {}

    def add(self, front: Connection, subject: Subject) -> None:
        self.followers[subject] = self.followers.get(subject, frozenset()) | {front}
        self.followed.setdefault(front, set()).add(subject)

    def remove(self, front: Connection, subject: Subject) -> None:
        if subject in self.followed.get(front, ()):
            self.followed[front].remove(subject)
            if rest := self.followers.pop(subject) - {front}:
                self.followers[subject] = rest

    def publish(
        self, subject: Subject, fronts: Fronts, value: object, merge: Merge | None, urgent: bool
    ) -> None:
        """A value that is to be merged must not change afterwards."""
        current = self._round
        if current is None or current.batch is not self._shard.batch:
            current = self._open_round()
        if merge is None:
            value = _encode((*subject, False, value))
        current.updates.append((subject, fronts, merge, value))
        for front in fronts if urgent else ():
            if front not in current.urgent:
                current.urgent[front] = asyncio.get_running_loop().create_future()
                self._shard.add_effect(current.urgent[front])
            self._shard.call.effects.append(current.urgent[front])

    def greet(self, subject: Subject, front: Connection, value: object, is_first: bool) -> None:
        """Add a follower. The value reaches it ahead of this operation's reply."""
        current = self._round
        if current is None or current.batch is not self._shard.batch:
            current = self._open_round()
        self.add(front, subject)
        update = _encode((*subject, is_first, value))
        current.updates.append((subject, frozenset([front]), None, update))
        current.is_prompt = True

    def dismiss(self) -> asyncio.Future[list[None]]:
        """Done once no front can still answer from what this closed shard told it."""
        self.queue_committed()
        body = pack((self._shard.index, self._shard.epoch))
        return asyncio.gather(*[_make_known(front, LOST, body) for front in self.followed])

    def queue_committed(self, urgent: dict[Connection, asyncio.Future[None]] | None = None) -> None:
        """Each update is encoded once."""
        shard, shares = self._shard, defaultdict[Connection, list[bytes]](list)
        runs, self._committed, self._latest = self._committed, [], {}
        for run in runs:
            if run.merge is None:
                update = run.values[0]
            else:
                update = _encode((*run.subject, False, run.merge(shard, run.values)))
            for front in run.fronts:
                shares[front].append(update)
        # Without the empty array at its end, in whose place the updates go.
        opening = _encode((shard.index, shard.epoch, ()))[:-1] + _ARRAY_32
        for front, updates in shares.items():
            body = Raw(b"".join([opening, len(updates).to_bytes(4), *updates]))
            shard.local(PositionTags).tell(front)
            if urgent and front in urgent:
                _make_known(front, PUSH, body, urgent[front])
            else:
                front.notify(PUSH, body)

    def _open_round(self) -> _Round:
        fresh = self._round = _Round(self._shard.batch)
        self._shard.after_commit(lambda: self._on_commit(fresh))
        return fresh

    def _on_commit(self, landed: _Round) -> None:
        latest = self._latest
        for subject, fronts, merge, value in landed.updates:
            if merge is not None and (run := latest.get(subject)) and run.fronts is fronts:
                run.values.append(value)
            else:
                latest[subject] = run = _Run(subject, fronts, merge, value)
                self._committed.append(run)
        if landed.urgent or landed.is_prompt:
            self.queue_committed(landed.urgent)
        elif not self.is_due:
            self.is_due = True
            self._beat.add(self)


def grant_lease(front: Connection, seconds: float) -> None:
    is_new = front not in _lease_ends
    _lease_ends[front] = max(_lease_ends.get(front, 0.0), elapsed_s() + seconds)
    if is_new:
        gatherer(asyncio.get_running_loop()).fit_to(sum(each.is_open for each in _lease_ends))


def end_lease(front: Connection) -> None:
    _lease_ends.pop(front, None)


def lease_left_s(front: Connection) -> float:
    return _lease_ends.get(front, 0.0) - elapsed_s()


def _make_known(
    front: Connection, name: str, body: Raw, effect: asyncio.Future[None] | None = None
) -> asyncio.Future[None]:
    loop = asyncio.get_running_loop()
    known = effect or loop.create_future()

    def settle() -> None:
        expiry.cancel()
        if not known.done():
            known.set_result(None)

    def on_answer(answer: asyncio.Future[Raw]) -> None:
        if answer.exception() is None:
            settle()

    expiry = loop.call_later(max(0.0, lease_left_s(front)), settle)
    front.call(name, body).add_done_callback(on_answer)
    return known
