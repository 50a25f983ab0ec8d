"""The real commit path, as machines that a search can step: an input in, a new state out.

A coroutine cannot be copied, so a state is reached again by replaying its inputs on a loop with no
clock and no sockets. Each state is numbered, and each step is worked out only once.
"""

import asyncio
import shutil
import struct
import tempfile
from collections import defaultdict
from contextlib import contextmanager
from functools import partial
from itertools import count
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

import msgspec

from cairn.cluster import directory
from cairn.cluster.commit import (
    archiver,
    committer,
    ensembles,
    ledger_links,
    ledger_service,
    ledger_writer,
    round_sender,
)
from cairn.cluster.commit.owned_shard import OwnedShard
from cairn.cluster.directory import Head, Tenure, View
from cairn.native.ledger import Intake
from cairn.net.rpc.connection import pack
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.ledger import Entry, Ledger
from cairn.storage.log import read_keys

SHARD = 0
LOG = "log"
MOST_EPOCHS = 5
EXCHANGED, APPEND, SYNCED = "exchanged", 17, 18
"""In place of a call's name, for a round's copy: it keeps no order, and may never arrive."""
PARENTS = {}
"""For the digest of every record that any worker has made, that of the record before it."""


class Violation(Exception):
    pass


class Call(NamedTuple):
    to: str
    name: str
    body: bytes


class Loop(asyncio.BaseEventLoop):
    """Time stands still, so a timeout is a call that the search fails."""

    def __init__(self):
        super().__init__()
        self._retries, self._silences = [], []

    def time(self):
        return 0.0

    def call_later(self, delay, callback, *args, context=None):
        handle = asyncio.Handle(callback, args, self, context)
        if delay <= directory.RETRY_S:
            self._retries.append(handle)
        elif delay == round_sender.SILENCE_S:
            self._silences.append(handle)
        return handle

    def run_in_executor(self, _, work, *args):
        (done := self.create_future()).set_result(work(*args))
        return done

    def settle(self):
        while self._ready:
            if not (handle := self._ready.popleft()).cancelled():
                handle._run()

    def end_silences(self):
        self._ready.extend(self._silences)
        self._silences.clear()

    def retry(self):
        self._ready.extend(self._retries)
        self._retries.clear()
        self.settle()


@contextmanager
def running_loop():
    loop, tasks = Loop(), []

    def make_task(loop, work, **options):
        tasks.append(asyncio.Task(work, loop=loop, **options))
        return tasks[-1]

    loop.set_task_factory(make_task)
    asyncio._set_running_loop(loop)
    try:
        yield loop
        for task in tasks:
            error = task.done() and not task.cancelled() and task.exception()
            if error and not isinstance(error, Unavailable):
                raise error
    finally:
        for task in tasks:
            task.cancel()
        loop.settle()
        asyncio._set_running_loop(None)
        loop.close()


def run_at_once(work):
    with running_loop() as loop:
        task = loop.create_task(work)
        loop.settle()
        return task.result()


class Machine:
    """`replay` takes inputs, and gives the state that they lead to and the last one's output."""

    def __init__(self, replay):
        self._replay = replay
        self.states, self._inputs = [replay(())[0]], [()]
        self._numbers, self._steps = {self.states[0]: 0}, {}

    def step(self, number, given):
        if (known := self._steps.get((number, given))) is None:
            inputs = (*self._inputs[number], given)
            state, output = self._replay(inputs)
            if state not in self._numbers:
                self._numbers[state] = len(self.states)
                self.states.append(state)
                self._inputs.append(inputs)
            known = self._steps[number, given] = self._numbers[state], output
        return known


class LedgerState(NamedTuple):
    boot: int
    fences: tuple
    held: tuple
    past: tuple
    """What its disk has held, oldest first. A restart may go back to any."""


def replay_ledger(inputs):
    """An input is a call, `("release", head)`, or `("restart", place in the past or None)`."""
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch) / "ledger"
        ledger, reply = Ledger(path, 1 << 20), None
        # Boots are random, and the search knows them by their order.
        boots, past = [ledger.boot], {(): {}}
        for given in inputs:
            if isinstance(given, Call):
                reply = _answer(ledger, boots, given)
            elif given[0] == "release":
                run_at_once(ledger.release({SHARD: given[1]}))
            else:
                ledger.files.close()
                if given[1] is not None:
                    shutil.rmtree(path)
                    path.mkdir()
                    for name, data in list(past.values())[given[1]].items():
                        (path / name).write_bytes(data)
                ledger = Ledger(path, 1 << 20)
                boots.append(ledger.boot)
            past.setdefault(_held(ledger), {f.name: f.read_bytes() for f in path.iterdir()})
        ledger.files.close()
        return LedgerState(len(boots), _fenced_epochs(ledger), _held(ledger), tuple(past)), reply


def _fenced_epochs(ledger):
    """Asking spoils the ledger."""
    boot = ledger.intake.boot()
    probes = {epoch: bytes(pack([Entry(SHARD, epoch, 1, 0, b"")])) for epoch in range(MOST_EPOCHS)}
    return tuple(epoch for epoch, probe in probes.items() if ledger.intake.append(boot, probe))


def _held(ledger):
    return tuple(sorted({key for file in ledger.files._files for key in file.live.get(SHARD, ())}))


def _answer(ledger, boots, call):
    """The encoded reply, or None for a refusal."""
    if call.name == EXCHANGED:
        return _answer_exchange(ledger, boots, call.body)
    function = getattr(ledger_service, call.name.removeprefix("cluster."))
    arguments = function.decode_arguments(call.body)
    if function is ledger_service.append:
        arguments = boots[int(arguments[0]) - 1], *arguments[1:]
    try:
        result = run_at_once(function.function(ledger, *arguments))
    except Unavailable:
        return None
    if function is ledger_service.boot_of:
        result = str(boots.index(result) + 1)
    elif function is ledger_service.fence:
        result = msgspec.structs.replace(result, boot=str(boots.index(result.boot) + 1))
    return bytes(pack(result))


def _answer_exchange(ledger, boots, body):
    """It starts with the round's name and a boot, which the answer repeats."""
    boot = int(boots[int.from_bytes(body[8:16], "little") - 1], 16)
    ledger.intake.step(APPEND, 0, 0, 0, body[:8] + struct.pack("<Q", boot) + body[16:])
    ledger.sync()
    return next((body[:16] + answer[-1][16:] for answer in ledger.intake.step()), None)


class Line:
    """A worker's line, and behind it the native code that copies its rounds and counts answers."""

    node = 0

    def __init__(self, wire, nodes):
        self.tick_s, self.fit, self.handlers = 0.0, set(map(ord, nodes)), {}
        self._wire, self._counter = wire, Intake(0)

    def send(self, kind, node, number, body):
        for _, target, _, slot, copy in self._counter.step(kind, node, 0, number, body):
            reply = self._wire.ask(chr(target), EXCHANGED, copy)
            reply.add_done_callback(partial(self._count, target, slot))

    def flush(self):
        pass

    def _count(self, node, slot, reply):
        if not reply.exception():
            for kind, *_, news in self._counter.step(SYNCED, node, 0, slot, reply.result()):
                self.handlers[kind](0, 0, news)


class Wire:
    """A worker's log and dialer. Every call waits in `pending` until the search answers it."""

    def __init__(self):
        self.pending = []

    def ask(self, to, name, body):
        reply = asyncio.get_running_loop().create_future()
        self.pending.append((Call(to, name, bytes(body)), reply))
        return reply

    def answer(self, call, result):
        reply = self.pending.pop([each for each, _ in self.pending].index(call))[1]
        if reply.done():
            return
        if result is None:
            reply.set_exception(Unavailable("No answer"))
        else:
            reply.set_result(result)

    async def commit(self, changes):
        return list(await self.ask(LOG, "commit", pack(changes)))

    async def read(self, spans):
        return [list(rows) for rows in await self.ask(LOG, "read", pack(spans))]

    def is_crowded(self):
        return False

    async def connect(self, node):
        def call_at_once(name, body, listener):
            def tell(reply):
                error = reply.exception()
                listener.set_exception(error) if error else listener.set_result(reply.result())

            call(name, body).add_done_callback(tell)

        call = partial(self.ask, node)
        return SimpleNamespace(
            is_open=True, far_node=ord(node), call=call, call_at_once=call_at_once
        )

    async def call(self, node, function, *args):
        return function.decode_result(await self.ask(node, function.name, pack(args)))


def tenure_of(epoch):
    return directory.encode(Tenure(epoch, f"worker {epoch}"))


class WorkerState(NamedTuple):
    pending: tuple
    next_action: str | None
    acknowledged: tuple
    """The digests of the records that it has told clients are saved."""
    memory: tuple


class Worker:
    """Takes over as `ShardController` does, then follows a script. It is its own `Shard`."""

    index = SHARD

    def __init__(self, epoch, nodes, script, clock):
        self.epoch, self.is_open, self.host, self.vault = epoch, False, self, None
        self.wire, self.tasks, self.owned = Wire(), Tasks(), None
        self.batch, self.store = SimpleNamespace(replies=[1]), SimpleNamespace(pending=False)
        self.local = defaultdict(lambda: SimpleNamespace(names=[])).__getitem__
        self.acknowledged, self.script = [], list(script)
        self._clock, self._written, self._chore = clock, 0, None
        workers = {node: SimpleNamespace(node=node) for node in nodes}
        self._cluster = SimpleNamespace(
            node=nodes[0], dialer=self.wire, view=View(workers, level=round_sender.FROM_LEVEL)
        )
        self._line = asyncio.get_running_loop().line = Line(self.wire, nodes)
        self.writer = ledger_writer.LedgerWriter(
            self.wire,
            self._cluster,
            lambda: {node: node for node in nodes},
            lambda: [self.owned] if self.is_open else [],
        )
        self.writer.sender._names = count()
        self._committer = committer.Committer(self.wire, self.wire, self.writer)
        self._committer._cadence.spacing_s = lambda *_: 0.0
        self.tasks.spawn(self._open())

    async def _open(self):
        tenure = tenure_of(self.epoch)
        await ensembles.recover(self.wire, ensembles.Ledgers(self.wire, str), SHARD, tenure)
        if not self.script:
            return
        keys = directory.head_key(SHARD), directory.manifest_key(SHARD)
        stored, manifest = await read_keys(self.wire, *keys)
        head = directory.decode(stored, type=Head) if stored else Head()
        self.digest = head.digest
        self.owned = OwnedShard(self, self, tenure, stored, head.sequence)
        self._archiver = archiver.Archiver(self.owned, self.wire, manifest)
        self._archiver._put = self._put_in_vault
        self.local(archiver.Staging).names = set()
        self.is_open = True

    @property
    def next_action(self):
        if not (self.is_open and self.script):
            return None
        if (action := self.script[0]) in ("write", "tick"):
            return None if self.store.pending else action
        if action == "silence":
            return action
        if action == "leave":  # The plan can take a shard away in the middle of anything.
            return action
        return action if self._chore is None or self._chore.done() else None

    def act(self):
        action = self.script.pop(0)
        if action == "silence":
            asyncio.get_running_loop().end_silences()
        elif action in ("write", "tick"):
            self.store.pending, self._line.tick_s = True, 0.008 if action == "tick" else 0.0
            self._committer.add(self.owned)
        elif action == "trim":
            if self.owned.sequence > self._archiver.manifest.trimmed:
                self._chore = self.tasks.spawn(self._archiver._trim(self.owned.sequence))
        elif action == "prepare":
            self._chore = self.tasks.spawn(ledger_writer.copy_to_log(self.wire, self.owned))
        elif action == "leave":
            self.is_open = False
            self.tasks.cancel()
            self.tasks.spawn(ledger_writer.leave_ledgers(self.wire, self.owned))
        else:
            self._clock.now += 2 * ledger_writer.COPYING_S
            changes = {
                "copy": {"copying": b"%d" % len(self.script)},
                "drain": {"drained": {"b": ""}},
            }
            self._cluster.view = msgspec.structs.replace(
                self._cluster.view, **changes.get(action, {})
            )
            self._chore = self.tasks.spawn(self.writer.review())

    def state(self, answers):
        """Workers are taken as equal if these agree, in whatever order the answers came."""
        memory = [len(self.script), self.is_open, self.store.pending, frozenset(answers)]
        if owned := self.owned:
            for attempt in owned.in_flight:
                previous = attempt.previous_head
                parent = directory.decode(previous, type=Head).digest if previous else 0
                PARENTS[attempt.entry.digest] = parent
            crews = owned.crew, self.writer.crew, self.writer._offered
            memory += [owned.ensemble, owned.logged_head, owned.logged_sequence]
            memory += [
                len(owned.in_flight),
                *self.writer.sender._open,
                self.writer.sender._avoid_until,
            ]
            memory += [
                crew and tuple((k.node, k.boot, k._has_failed, k.may_have_gaps) for k in crew.links)
                for crew in crews
            ]
        pending = tuple(call for call, _ in self.wire.pending)
        return WorkerState(pending, self.next_action, tuple(self.acknowledged), tuple(memory))

    def take_batch(self):
        if not self.store.pending:
            return None
        self.store.pending, self._written = False, self._written + 1
        return SimpleNamespace(writes={b"row": b"%d.%d" % (self.epoch, self._written)})

    def apply(self, sequence, digest, writes):
        self.digest = digest

    def committed(self, batch):
        self.acknowledged.append(self.digest)

    def give_up(self, shard, error):
        self.is_open = False
        if not isinstance(error, Unavailable):
            self.tasks.spawn(_fail(error))

    async def _put_in_vault(self, names, data):
        names.append(f"segment {self.epoch}.{len(self.script)}")
        return len(data)


async def _fail(error):
    raise Violation(f"A worker broke: {error!r}") from error


def stop_time(monkeypatch):
    """Each review is minutes after the last. A failed ledger may be called on again at once."""
    clock = SimpleNamespace(now=0.0)
    for module in (committer, ledger_links, ledger_writer, round_sender):
        monkeypatch.setattr(module, "monotonic_s", lambda: clock.now)
    for module in (committer, round_sender):
        monkeypatch.setattr(module, "beat_clock_s", lambda: 0.0)
    monkeypatch.setattr(round_sender, "line_of", lambda loop: loop.line)
    monkeypatch.setattr("cairn.storage.ledger.SYNC_SPACING_S", 0.0)
    monkeypatch.setattr(ledger_links, "AVOID_S", -1.0)
    monkeypatch.setattr(ledger_links, "QUIET_S", float("inf"))
    return clock


def replay_worker(epoch, nodes, script, clock, inputs):
    """An input is None, for the script's next action, or a call and its answer."""
    clock.now = 0.0
    with running_loop() as loop:
        worker = Worker(epoch, nodes, script, clock)
        loop.settle()
        for given in inputs:
            if given is None:
                worker.act()
            else:
                worker.wire.answer(*given)
            loop.settle()
            # Not while a ledger owes an answer, or retries would pile up without end.
            calls = [call for call, _ in worker.wire.pending if call.name != EXCHANGED]
            if given is None or all(call.to == LOG for call in calls):
                loop.retry()
        return worker.state(given for given in inputs if given), None
