"""Processes, a clock and a network that a seed decides. Import this before any of Cairn.

Each process is an event loop of its own, which is stepped only while it is neither frozen nor dead.
"""

import asyncio
import itertools
import os
import random
import secrets
import selectors
import time
from collections import deque

rng = random.Random()
now = 1000.0
_numbers = itertools.count()


def begin(seed):
    rng.seed(seed)
    random.seed(seed)
    time.monotonic = time.clock_gettime = time.perf_counter = _read_clock
    time.thread_time = lambda: 0.3 * now
    time.time = lambda: 1.8e9 + _read_clock()
    time.time_ns = lambda: int(time.time() * 1e9)
    os.urandom = random._urandom = secrets.token_bytes = rng.randbytes


def _read_clock(*_):
    """Work takes time, so that a loop which waits for the clock ends."""
    global now
    now += 2e-6
    return now


def numbered(thing):
    """A hash that follows the order of creation. Sets of objects otherwise iterate by address."""
    if not hasattr(thing, "_number"):
        thing._number = next(_numbers)
    return thing._number


class _Future(asyncio.Future):
    __hash__ = numbered


class _Task(asyncio.Task):
    __hash__ = numbered


class _NoWaiting(selectors.SelectSelector):
    def select(self, timeout=None):
        return []


class Process(asyncio.SelectorEventLoop):
    def __init__(self, world, name):
        self.world, self.name = world, name
        self.is_frozen = False
        self.pipes, self._thread_free_at = [], 0.0
        super().__init__(_NoWaiting())
        world.processes[name] = self
        world.on_start(self)

    def time(self):
        return now

    def create_future(self):
        return _Future(loop=self)

    def create_task(self, coroutine, **options):
        return _Task(coroutine, loop=self, **options)

    def run_in_executor(self, _, work, *args):
        """In order, as on one thread."""
        result = self.create_future()
        self._thread_free_at = max(self._thread_free_at, now) + 1e-6 + rng.expovariate(200)
        self.call_at(self._thread_free_at, lambda: result.done() or result.set_result(work(*args)))
        return result

    async def create_unix_server(self, factory, path):
        self.world.listeners[path] = self, factory

    async def create_unix_connection(self, factory, path):
        await asyncio.sleep(rng.expovariate(1000))
        while not self.world.can_reach(self.name, path):
            if self.world.firewalls_refuse:
                raise ConnectionRefusedError
            await asyncio.sleep(0.2)
        if path not in self.world.listeners:
            raise ConnectionRefusedError
        peer, accept = self.world.listeners[path]
        near, far = _Pipe(self), _Pipe(peer)
        near.other, far.other = far, near
        near.open(factory)
        peer.call_soon(far.open, accept)

    def due(self):
        if self._ready:
            return now
        return self._scheduled[0].when() if self._scheduled else float("inf")

    def step(self):
        asyncio._set_running_loop(self)
        self._run_once()
        asyncio._set_running_loop(None)


class _Pipe(asyncio.Transport):
    """One end of a connection. Across a partition, bytes wait as they do in TCP."""

    def __init__(self, process):
        super().__init__()
        self.process, self.arriving, self.is_closed = process, deque(), False
        process.pipes.append(self)

    def open(self, factory):
        self.protocol = factory()
        self.protocol.connection_made(self)

    def write(self, data):
        self.other.arriving.append(data)
        if len(self.other.arriving) == 1:
            self.other.process.call_later(rng.expovariate(1000), self.other._receive)

    def abort(self):
        if not self.is_closed:
            self.is_closed = True
            self.write(None)

    def is_closing(self):
        return self.is_closed

    def get_write_buffer_size(self):
        return 0

    def _receive(self):
        if not self.process.world.can_reach(self.process.name, self.other.process.name):
            self.process.call_later(0.2, self._receive)
            return
        while self.arriving and not self.is_closed:
            if (data := self.arriving.popleft()) is None:
                self.is_closed = True
                self.protocol.connection_lost(None)
            else:
                self.protocol.data_received(data)


class World:
    firewalls_refuse = False
    """Then those who are cut off look, from outside, as if they had been killed."""

    def __init__(self):
        self.processes, self.listeners = {}, {}
        self.cut_off = set()
        """These reach only each other."""
        self.on_every_side = set()
        self.on_start = lambda process: None
        self._dead = []

    def can_reach(self, one, other):
        if one in self.on_every_side or other in self.on_every_side:
            return True
        return (one in self.cut_off) == (other in self.cut_off)

    def reset_crossing_connections(self):
        """If firewalls refuse. Those who are cut off notice nothing."""
        names = self.cut_off
        outside = [process for name, process in self.processes.items() if name not in names]
        outside = [process for process in outside if process.name not in self.on_every_side]
        for pipe in [pipe for process in outside for pipe in process.pipes]:
            if self.firewalls_refuse and pipe.other.process.name in names and not pipe.is_closed:
                pipe.abort()
                pipe.process.call_soon(lambda pipe=pipe: pipe.protocol.connection_lost(None))

    def kill(self, name):
        # Kept, as collecting its tasks would run their last steps.
        self._dead.append(process := self.processes.pop(name))
        self.listeners.pop(name, None)
        for pipe in process.pipes:
            pipe.abort()

    def run(self, main):
        global now
        task = Process(self, "main").create_task(main)
        while not task.done():
            process = min((p for p in self.processes.values() if not p.is_frozen), key=Process.due)
            now = max(now, process.due()) + 5e-6
            process.step()
        return task.result()
