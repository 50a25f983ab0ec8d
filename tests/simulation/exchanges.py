"""A model of the nodes' exchanges, behind the real lines and paths of the simulated processes.

It does all that real ones may, and more often: it starts and stops ticking, loses links and lines
with what they hold, and freezes without a word.
"""

import asyncio
from collections import Counter, deque

from cairn.net.rpc.exchange_line import FRAME, HEAD, HELLO, LINK, PACE, STATE, Line
from cairn.net.rpc.exchange_pace import Wish
from tests.simulation.world import Process, rng

ADDRESS, TICK_S = "exchanges", 0.008


def node_of(name):
    """A worker shares a node with its ledger, and a front has its own."""
    return 1 + int(name[1]) + 10 * name.startswith("f")


def join(process):
    process.call_soon(lambda: Line(node_of(process.name), Wish(0.0)).join(ADDRESS))


class _FarEnd(asyncio.Protocol):
    def __init__(self, exchanges):
        self._exchanges = exchanges
        self.process = 0

    def connection_made(self, transport):
        self.pipe, self.name = transport, transport.other.process.name
        self.node = node_of(self.name)

    def connection_lost(self, _):
        if self._exchanges.lines.get(self.process) is self:
            del self._exchanges.lines[self.process]

    def data_received(self, data):
        while data:
            size, kind, node, process, number = HEAD.unpack_from(data)
            body, data = data[HEAD.size : HEAD.size + size], data[HEAD.size + size :]
            if kind == HELLO:
                self.process, self._exchanges.lines[process] = process, self
            elif kind == FRAME:
                self._exchanges.queued.append((self, node, process, number, body))


class Exchanges:
    def __init__(self, world):
        self.lines, self.queued, self.counts = {}, deque(), Counter()
        self._world, self._is_ticking, self._frozen = world, True, set()
        self._generations = Counter()
        process = Process(world, ADDRESS)
        world.listeners[ADDRESS] = process, lambda: _FarEnd(self)
        world.on_every_side.add(ADDRESS)
        self._tasks = process.create_task(self._tick()), process.create_task(self._misbehave())

    async def _tick(self):
        for turn in range(1 << 60):
            await asyncio.sleep(TICK_S)
            queued, self.queued = self.queued, deque()
            for sender, node, process, number, body in queued:
                far = self.lines.get(process)
                if self._frozen & {sender.node, node}:
                    self.queued.append((sender, node, process, number, body))
                elif far and self._world.can_reach(sender.name, far.name):
                    self.counts["exchanged"] += 1
                    far.pipe.write(HEAD.pack(len(body), FRAME, sender.node, process, number) + body)
            if turn % 12 == 0:
                self._tell_states()

    def _tell_states(self):
        nodes = {node_of(name) for name in self._world.processes if name[1].isdigit()}
        for line in self.lines.values():
            links = [
                LINK.pack(
                    node, 1 + self._generations[frozenset({node, line.node})], self._is_ticking
                )
                for node in sorted(nodes - {line.node})
            ]
            body = PACE.pack(0, round(TICK_S * 1e9) * self._is_ticking) + b"".join(links)
            if line.node not in self._frozen:
                line.pipe.write(HEAD.pack(len(body), STATE, line.node, 0, 0) + body)

    async def _misbehave(self):
        while True:
            await asyncio.sleep(rng.uniform(0.2, 1.5))
            self._is_ticking, self._frozen = rng.random() < 0.9, set()
            if len(self.lines) < 2:
                continue
            one, other = rng.sample(list(self.lines.values()), 2)
            fault = rng.choice(["link", "link", "line", "freeze", "none"])
            if fault == "link":
                self._generations[pair := frozenset({one.node, other.node})] += 1
                self.queued = deque(each for each in self.queued if {each[0].node, each[1]} != pair)
            elif fault == "line":
                one.pipe.abort()
                one.connection_lost(None)
            elif fault == "freeze":
                self._frozen = {one.node}
            self._tell_states()
