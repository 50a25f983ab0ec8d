"""Rounds through the ledgers' native code, between exchanges that lose, repeat and reorder them."""

import asyncio
from functools import partial

from cairn.cluster.commit import ledger_links, round_sender
from cairn.cluster.commit.round_sender import LANDED
from tests.simulation import trial, world
from tests.simulation.world import rng

APPEND = 17


class Line:
    """Stands in for a worker's. Node N has the worker wN, and its exchange is in lN."""

    def __init__(self, exchanges, process):
        self.node, self.fit, self.handlers = int(process.name[1]), set(range(5)), {}
        self.send = partial(self._send, exchanges, process)

    @property
    def tick_s(self):
        return 0.008 if world.now % 20 < 17 else 0.0

    def _send(self, exchanges, process, kind, node, number, body):
        exchanges.carry(process, f"l{node}", exchanges.take, kind, node, node, number, body)

    def flush(self):
        pass


class Exchanges:
    def __init__(self):
        self.lines, self.ledgers, self.trial = {}, {}, None

    def install(self):
        def new_ledger(*args):
            ledger = self.ledgers[asyncio.get_running_loop()] = make_ledger(*args)
            return ledger

        def run(running):
            self.trial = running
            return original(running)

        make_ledger, trial.Ledger = trial.Ledger, new_ledger
        original, trial.Trial.run = trial.Trial.run, run
        round_sender.line_of, round_sender.FROM_LEVEL = self.line_of, 0
        ledger_links.Link.far_node = property(lambda link: int(link.node[1]))

    def line_of(self, process):
        return self.lines.get(process) or self.lines.setdefault(process, Line(self, process))

    def carry(self, sender, name, take, *message):
        """A late message reaches whichever process has that name by then."""

        def arrive():
            if receiver := sender.world.processes.get(name):
                receiver.call_soon(take, receiver, *message)

        if sender.world.can_reach(sender.name, name):
            for _ in range(rng.choices([0, 1, 2], [3, 92, 5])[0]):
                delay_s = rng.expovariate(rng.choices([300, 0.5], [98, 2])[0])
                sender.world.processes["main"].call_later(delay_s, arrive)

    def take(self, process, *message):
        if not (ledger := self.ledgers.get(process)):
            return
        for kind, node, worker, number, body in ledger.intake.step(*message):
            if kind == LANDED:
                self.carry(process, f"w{worker}", self.tell, body)
            else:
                own = int(process.name[1])
                self.carry(process, f"l{node}", self.take, kind, own, worker, number, body)
        if message[:1] == (APPEND,):
            process.run_in_executor(None, ledger.sync).add_done_callback(
                lambda _: self.take(process)
            )

    def tell(self, process, body):
        if handler := self.line_of(process).handlers.get(LANDED):
            self.trial.counts["exchanged round"] += 1
            handler(0, 0, body)
