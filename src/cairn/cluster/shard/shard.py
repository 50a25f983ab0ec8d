"""An owned shard, as the state machines that run on it see it.

An operation is a plain function that runs in a greenlet, against the shard's uncommitted writes.
Its reply and its other effects are held until everything it could have seen is committed. So a
state machine may cache freely in memory: if a commit fails, the whole `Shard` is thrown away.

An operation is alone, and atomic, from its first write until it ends or calls `pause` or `lock`.
Before its first write, `wait` (and so any read of the vault) lets other operations run. Raising
`MatrixError` keeps the writes made so far. Any other error after a write reopens the shard.
Writes that only make sense together go inside `atomically`, where every error reopens it.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Hashable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any, Protocol, TypeVar, TypeVarTuple, cast

from greenlet import getcurrent, greenlet
from msgspec import Struct, field

from cairn.cluster.settings import Settings
from cairn.cluster.shard.overlay import Overlay, Writes
from cairn.cluster.steady_clocks import SteadyClocks
from cairn.net.rpc.connection import Connection
from cairn.protocol.errors import MatrixError
from cairn.runtime.abandonment import Abandoned
from cairn.runtime.background import background_queue
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.scheduler import scheduler
from cairn.runtime.tasks import Tasks
from cairn.storage.vault import BlobMissing, Vault

T = TypeVar("T")
Ts = TypeVarTuple("Ts")

SLICE_S = 0.004
CROWDED_BYTES = 1 << 20
"""With this much uncommitted, operations queue until the next commit takes it."""
MAX_STEP_BYTES = 4 << 20
"""The most that an operation may write between two pauses."""
MAX_QUEUED = 20_000
MAX_IDLE_FIBERS = 64
PASSING_FAULTS = (Unavailable, BlobMissing, OSError, MemoryError)
"""They say nothing of the write that met them, so it is tried again in full."""
POSITION_KEY = b"\x01position"

Outcome = Callable[[Any, BaseException | None], None]


class Host(Protocol):
    """What a shard needs from the worker that owns it."""

    server_name: str
    shard_count: int
    settings: Settings
    vault: Vault

    @property
    def budget_bytes(self) -> int: ...

    @property
    def granted_shares(self) -> dict[str, float]: ...

    @property
    def storage_nodes(self) -> int: ...

    @property
    def level(self) -> int: ...

    def agreed_ms(self) -> int: ...

    def latest_ms(self) -> tuple[int, int]: ...
    @property
    def steady_clocks(self) -> SteadyClocks: ...

    def has_lease(self) -> bool: ...

    def wants_commit(self, shard: "Shard") -> None: ...

    def give_up(self, shard: "Shard", error: BaseException) -> None: ...


class Call(Struct, eq=False):
    """One running operation."""

    work: Callable[[], Any]
    done: Outcome
    caller: Connection | None = None
    number: int = 0
    effects: list[asyncio.Future[None]] = field(default_factory=list)
    """The reply waits for these."""
    cleanups: list[Callable[[], None]] = field(default_factory=list)
    """Run when the operation has ended and its writes are committed."""
    is_background: bool = False
    has_written: bool = False
    is_read: bool = False
    """It also stops at a pause, if its caller has given up."""
    is_waiting: bool = False
    """For I/O, a thread or a lock."""

    def check_caller(self) -> None:
        """One who has hung up repeats the call, and may since have made newer ones."""
        if self.caller and not self.has_written and not self.caller.is_awaited(self.number):
            raise Abandoned("The caller has given up")


class Batch(Struct, eq=False):
    """What one commit makes durable, and what is waiting for that."""

    writes: Writes = field(default_factory=dict)
    size: int = 0
    position: int = 0
    callbacks: list[Callable[[], None]] = field(default_factory=list)
    replies: list[tuple[Call, Any, BaseException | None]] = field(default_factory=list)


class _Local(Protocol):
    def __call__(self, factory: Callable[["Shard"], T], /) -> T: ...


class _Locals(dict[Callable[["Shard"], Any], Any]):
    """A dictionary, since an event looks in it a dozen times."""

    def __init__(self, shard: "Shard") -> None:
        self._shard = shard

    def __missing__(self, factory: Callable[["Shard"], T]) -> T:
        instance = self[factory] = factory(self._shard)
        return instance


class _Lock(Struct):
    """A context manager. Every command takes locks, so it is no generator."""

    shard: "Shard"
    key: Hashable
    is_taken: bool = False

    def __enter__(self) -> None:
        self.is_taken = self.shard.acquire(self.key)

    def __exit__(self, *_: object) -> None:
        if self.is_taken:
            self.shard.release(self.key)


class Shard:
    call: Call
    """The operation that is running now."""
    local: _Local
    """This shard's one instance of a class: the place for caches. Making it must not suspend."""

    def __init__(self, host: Host, index: int, epoch: int, store: Overlay) -> None:
        self.host = host
        self.index = index
        self.epoch = epoch
        self.store = store
        self.server_name = host.server_name
        self.settings = host.settings
        self.position = int.from_bytes(store.get(POSITION_KEY) or b"")
        self.local = _Locals(self).__getitem__
        self.batch = Batch()
        self.tasks = Tasks()
        """Cancelled when the shard closes."""
        self.is_open = True
        self.wants_snapshot = False
        """Set this after deleting much, to have the vault's copy shrink soon."""
        self.busy_s = 0.0
        """Time spent in its operations."""
        self.background_s = 0.0
        """The part of that which gave way to live work."""
        self.before_batch: Callable[[], None] | None = None
        """It may add writes to each batch."""
        self.awaiting_rows: dict[bytes, set[Hashable]] = {}
        """By the prefix of an empty table: the recurring work that sleeps until it has a row."""
        self._loop = asyncio.get_running_loop()
        self._in_flight: deque[Batch] = deque()
        self._alone: greenlet | None = None
        self._scheduler = scheduler(self._loop)
        self._queued: deque[Call] = deque()
        self._resuming: deque[greenlet] = deque()
        self._owed_s = 0.0
        """To operations under way. They share the time with new ones, however many those are."""
        self._locks: dict[Hashable, deque[tuple[greenlet, Call]]] = {}
        self._lock_holders: dict[Hashable, Call] = {}
        self._effects: set[asyncio.Future[None]] = set()
        self._step_writes = 0
        self._is_atomic = False
        self._slice_end = 0.0

    # For operations.

    def next_position(self) -> int:
        """The next number in the shard's one stream, from which sync tokens are made."""
        self.position += 1
        self.store.refresh(POSITION_KEY, self._position_row)
        return self.position

    def wait(self, work: Awaitable[T]) -> T:
        """Suspend for I/O or a thread. After a write, it must not depend on another operation."""
        if self._is_atomic or self.store.write_count != self._step_writes:
            self._alone = getcurrent()
        future = asyncio.ensure_future(work)
        fiber, self.call.is_waiting = getcurrent(), True
        future.add_done_callback(partial(self._end_wait, fiber, self.call))
        self._suspend()
        if self.call.is_background:
            self._slice_end = 0.0
        if future.cancelled():
            raise Unavailable("The shard is closing")
        result = future.result()
        if fiber is not self._alone:
            self.call.check_caller()
        return result

    def atomically(self, write: Callable[[*Ts], T], *args: *Ts) -> T:
        """Commit all that `write` does or none of it, in memory as on disk.

        Inside, `pause` does nothing and `wait` keeps the shard. Any error closes the shard, even
        a refusal, since caches may already show what will now never be committed.
        """
        was_atomic, self._is_atomic = self._is_atomic, True
        try:
            result = write(*args)
            self._check_step_size()  # Here, so that the caller learns which write was too large.
            return result
        except Exception as failure:
            self.host.give_up(self, failure)
            raise Unavailable("The shard closed in the middle of a write") from failure
        finally:
            self._is_atomic = was_atomic

    def pause(self) -> None:
        """Declare the writes so far consistent, and give way if this slice is used up."""
        if self._is_atomic:
            return
        self._end_step()
        if monotonic_s() > self._slice_end or self.store.pending_bytes > CROWDED_BYTES:
            if self.call.is_background and not self._is_holding_others_up():
                background_queue(self._loop).join(
                    partial(self._enter_from_background_queue, getcurrent())
                )
            else:
                self._loop.call_soon(self._enter, getcurrent())
            self._suspend()
            if self.call.is_read:
                self.call.check_caller()

    @contextmanager
    def in_background(self) -> Iterator[None]:
        """For a long read that live events outrank. Entering is a pause."""
        call, was_background = self.call, self.call.is_background
        call.is_background, self._slice_end = True, 0.0
        try:
            self.pause()
            yield
        finally:
            call.is_background = was_background

    def lock(self, key: Hashable) -> "_Lock":
        """Take turns with other operations, in order. Re-entrant. Waiting counts as a pause."""
        return _Lock(self, key)

    def acquire(self, key: Hashable) -> bool:
        """The first half of `lock`. False if this operation has it already, and must keep it."""
        if self._lock_holders.get(key) is self.call:
            return False
        if key in self._locks:
            if self._is_atomic:
                raise RuntimeError("An atomic write cannot wait for a lock")
            self._end_step()
            self._locks[key].append((getcurrent(), self.call))
            self.call.is_waiting = True
            self._suspend()
            if self.call.is_background:
                self._slice_end = 0.0
        else:
            self._locks[key], self._lock_holders[key] = deque(), self.call
        return True

    def release(self, key: Hashable) -> None:
        """Harmless for an operation that let go of the lock, and failed before taking it back.

        The next holder may run in this turn of the loop. If each had to wait for a turn of its
        own, a queue at a busy room would grow for as long as its calls outnumbered the turns.
        """
        if self._lock_holders.get(key) is not self.call:
            return
        if self._locks[key]:
            fiber, self._lock_holders[key] = self._locks[key].popleft()
            self._lock_holders[key].is_waiting = False
            self._resuming.append(fiber)
            self._wake_queued()
        else:
            del self._locks[key], self._lock_holders[key]

    def after_commit(self, callback: Callable[[], None]) -> None:
        """Call back, outside any operation, once all writes so far are committed."""
        self.batch.callbacks.append(callback)
        self.host.wants_commit(self)

    def add_effect(self, effect: asyncio.Future[None]) -> None:
        """Note an effect elsewhere that a reply may wait for. It fails if the shard closes."""
        self._effects.add(effect)
        effect.add_done_callback(self._effects.discard)

    def await_effects(self) -> None:
        """Hold this reply for every effect under way. For a retry that finds its work done."""
        self.call.effects.extend(self._effects)

    # For the worker and for background tasks.

    def start(self, call: Call) -> None:
        if len(self._queued) > MAX_QUEUED:
            raise Unavailable("The shard is overloaded")
        self._enter(call)

    def is_blocking(self, call: Call) -> bool:
        """Whether a call that has been started waits for anything but the processor."""
        return call.is_waiting or self._must_queue()

    def run(self, work: Callable[[], T]) -> asyncio.Future[T]:
        """Start `work` as an operation of its own. The result comes once it is committed."""
        result: asyncio.Future[T] = self._loop.create_future()

        def done(value: T, error: BaseException | None) -> None:
            if result.done():
                return
            if error is None:
                result.set_result(value)
            else:
                result.set_exception(error)
                if isinstance(error, Unavailable):
                    result.exception()  # Not worth logging, if nobody is left to read it.

        self._loop.call_soon(self._enter, Call(work, done))
        return result

    def take_batch(self) -> Batch | None:
        """Take everything that awaits a commit, unless an operation is halfway through a step."""
        if self._alone is not None or not self.is_open:
            return None
        if self.before_batch:
            self.before_batch()
        batch, self.batch = self.batch, Batch()
        batch.size, batch.position = self.store.pending_bytes, self.position
        batch.writes = self.store.take_writes()
        self._in_flight.append(batch)
        self._wake_queued()
        return batch

    def committed(self, batch: Batch) -> None:
        """Batches land in the order in which they were taken."""
        if not self.is_open:
            return
        if batch is not self._in_flight[0]:
            raise RuntimeError("A batch landed out of turn")
        self.store.landed()
        self._in_flight.popleft()
        # Emptied, as a callback may refer to its batch, and cycles are collected late.
        callbacks, batch.callbacks = batch.callbacks, []
        for callback in callbacks:
            callback()
        for reply in batch.replies:
            self._reply(*reply)

    def close(self) -> None:
        """Fail everything that is waiting. Callers retry at the next owner."""
        self.is_open = False
        self._alone = None
        self.tasks.cancel()
        for batch in (*self._in_flight, self.batch):
            for call, _, _ in batch.replies:
                call.done(None, Unavailable("The shard closed"))
            batch.replies.clear()
        for effect in list(self._effects):
            effect.cancel()
        for turns in self._locks.values():
            while turns:
                self._resuming.append(turns.popleft()[0])
        self._wake_queued()

    def _position_row(self) -> bytes:
        return self.position.to_bytes(8)

    # Scheduling.

    def _must_queue(self) -> bool:
        return self.is_open and (
            self._alone is not None or self.store.pending_bytes > CROWDED_BYTES
        )

    def _is_holding_others_up(self) -> bool:
        return any(self._locks[k] for k, call in self._lock_holders.items() if call is self.call)

    def _enter(self, entrant: greenlet | Call) -> None:
        is_in_line = self._queued or self._resuming or self._must_queue()
        if entrant is self._alone or (not is_in_line and self._scheduler.has_time()):
            self._switch_to(entrant)
            return
        if isinstance(entrant, Call):
            self._queued.append(entrant)
        else:
            self._resuming.append(entrant)
        if not is_in_line:
            self._wake_queued()

    def _end_wait(self, fiber: greenlet, call: Call, future: asyncio.Future[Any]) -> None:
        if not future.cancelled():
            future.exception()  # If the shard has closed, the operation ends before reading it.
        call.is_waiting = False
        self._enter(fiber)

    def _enter_from_background_queue(self, fiber: greenlet, slice_s: float) -> None:
        if self._must_queue():
            self._resuming.append(fiber)
        else:
            before_s = self.busy_s
            self._switch_to(fiber, slice_s)
            self.background_s += self.busy_s - before_s

    def _switch_to(self, entrant: greenlet | Call, slice_s: float = SLICE_S) -> None:
        if entrant is not self._alone:
            self._step_writes = self.store.write_count
        started = monotonic_s()
        self._slice_end = started + slice_s
        if not isinstance(entrant, Call):
            entrant.switch()
        elif self.is_open:
            (_idle_fibers.pop() if _idle_fibers else greenlet(_serve)).switch(self, entrant)
        else:
            entrant.done(None, Unavailable("The shard closed"))
        self.busy_s += monotonic_s() - started

    def _wake_queued(self) -> None:
        if self._queued or self._resuming:
            self._scheduler.join(self._run_queued)

    def _run_queued(self) -> None:
        while (self._queued or self._resuming) and not self._must_queue():
            if not self._scheduler.has_time():
                self._wake_queued()
                return
            started = monotonic_s()
            if self._resuming and (self._owed_s >= 0 or not self._queued):
                self._switch_to(self._resuming.popleft())
                self._owed_s = max(self._owed_s - (monotonic_s() - started), -SLICE_S)
            else:
                self._switch_to(self._queued.popleft())
                self._owed_s = min(self._owed_s + (monotonic_s() - started), SLICE_S)

    def _suspend(self) -> None:
        call = self.call
        if self.store.pending and self._alone is None:
            self.host.wants_commit(self)
        cast(greenlet, getcurrent().parent).switch()
        self.call = call
        if not self.is_open:
            raise Unavailable("The shard closed")

    def _check_step_size(self) -> None:
        if self.store.pending_bytes > CROWDED_BYTES + MAX_STEP_BYTES:
            raise RuntimeError("An operation wrote too much without a pause")

    def _end_step(self) -> None:
        if self.store.write_count != self._step_writes:
            self._check_step_size()
            self._step_writes, self.call.has_written = self.store.write_count, True
        if self._alone is not None:
            self._alone = None
            self._wake_queued()

    def _execute(self, call: Call) -> None:
        self.call = call
        value = None
        error: Exception | None = None
        try:
            try:
                value = call.work()
            except MatrixError as refusal:
                error = refusal
            self._end_step()
        except Exception as failure:
            error = failure
            if self.is_open and self.store.write_count != self._step_writes:
                self.host.give_up(self, failure)
        if not self.is_open:
            call.done(None, error or Unavailable("The shard closed"))
        elif self.store.pending or self.batch.callbacks:
            self.batch.replies.append((call, value, error))
            self.host.wants_commit(self)
        elif self._in_flight:
            self._in_flight[-1].replies.append((call, value, error))
        else:
            self._reply(call, value, error)
        del error  # It refers to this frame, and would keep the call's arguments in a cycle.

    def _reply(self, call: Call, value: object, error: BaseException | None) -> None:
        while call.cleanups:
            call.cleanups.pop()()
        while call.effects and self.is_open:
            if not (effect := call.effects.pop()).done():
                effect.add_done_callback(lambda _: self._reply(call, value, error))
                return
        if self.is_open and self.host.has_lease():
            call.done(value, error)
        else:
            call.done(None, Unavailable("The shard may have a new owner"))


_idle_fibers: list[greenlet] = []


def _serve(shard: Shard, call: Call) -> None:
    """A fiber's life. Fibers are reused, since making one costs more than a small operation."""
    fiber = getcurrent()
    while True:
        shard._execute(call)
        del shard, call
        if len(_idle_fibers) >= MAX_IDLE_FIBERS:
            return
        _idle_fibers.append(fiber)
        shard, call = cast(greenlet, fiber.parent).switch()
