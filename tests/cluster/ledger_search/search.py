"""Every order in which one shard's calls, takeovers and faults can happen, within a scenario.

A step is a worker's next action, an answer to one of its calls, or a fault. A call that fails may
still take effect at any later step, beside its own retry. A worker that is never stepped again has
died or is paused, so those need no step of their own. In every state, a new owner is also tried
with every set of ledgers that might answer it.
"""

from collections import deque
from dataclasses import dataclass
from functools import cache, partial
from itertools import combinations
from typing import NamedTuple

from cairn.cluster import directory
from cairn.cluster.commit import ensembles, ledger_service
from cairn.cluster.commit.replica import extend_digest
from cairn.cluster.directory import Head, Manifest
from cairn.cluster.roster import ROSTER_KEY, NodeEntry, Roster
from cairn.move import state as move_state
from cairn.move.cutover import Departure, Phase, Swap
from cairn.net.rpc.connection import pack
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Span
from cairn.storage.vault.placement import spares
from tests.cluster.ledger_search.actors import (
    EXCHANGED,
    LOG,
    PARENTS,
    SHARD,
    Call,
    Machine,
    Violation,
    replay_ledger,
    replay_worker,
    run_at_once,
    tenure_of,
)

TENURE, HEAD = directory.tenure_key(SHARD), directory.head_key(SHARD)
ENSEMBLE, MANIFEST = directory.ensemble_key(SHARD), directory.manifest_key(SHARD)


@dataclass(frozen=True)
class Scenario:
    nodes: int
    scripts: tuple[str, ...]
    """Each owner's actions in order: `review` its ledgers, `write`, `trim`, or see a `copy`.
    In a handover, it may `prepare` by copying its records to the log, and `leave` its ledgers.
    A `tick` is a write through the exchange, of which `silence` gives up waiting to hear. A `drain`
    is a review that replaces the ledger of node b."""
    failures: int = 0
    """Calls that get no answer."""
    restarts: int = 0
    """Each keeps its disk or, for a minority of nodes, has any earlier one, or an empty one."""
    losses: int = 0
    """Nodes declared lost, out of that same minority. They still answer the old owner."""
    releases: int = 0
    seals: int = 0
    settled: int = 1
    """How many of the first owner's actions go through undisturbed."""


class World(NamedTuple):
    log: frozenset
    ledgers: tuple
    workers: tuple
    late: frozenset
    damaged: frozenset
    lost: frozenset
    failures: int
    restarts: int
    releases: int
    seals: int


@cache
def answer_from_log(log, call):
    rows = dict(log)
    if call.name == "read":
        found = [
            [row for row in sorted(log) if span.start <= row[0] < span.end][: span.limit or None]
            for span in directory.decode(call.body, type=list[Span])
        ]
        return log, tuple(map(tuple, found))
    outcomes = []
    for change in directory.decode(call.body, type=list[Change]):
        outcomes.append(all(rows.get(key) == value for key, value in change.expect))
        if outcomes[-1]:
            gone = {key for key in rows for start, end in change.delete if start <= key < end}
            rows = {key: rows[key] for key in rows.keys() - gone} | dict(change.put)
    return frozenset(rows.items()), tuple(outcomes)


class PromptWire:
    """A log that answers at once, and ledgers whose answers to a fence are given."""

    def __init__(self, log, testimonies=()):
        self.log, self._testimonies = log, dict(testimonies)

    async def commit(self, changes):
        self.log, outcomes = answer_from_log(self.log, Call(LOG, "commit", bytes(pack(changes))))
        return outcomes

    async def read(self, spans):
        return answer_from_log(self.log, Call(LOG, "read", bytes(pack(spans))))[1]

    async def call(self, node, function, *_):
        if node not in self._testimonies:
            raise Unavailable("It is down")
        return function.decode_result(self._testimonies[node])


def _decoded(log, key, kind):
    return directory.decode(value, type=kind) if (value := dict(log).get(key)) else kind()


def _claimed(log, epoch):
    return frozenset((dict(log) | {TENURE: tenure_of(epoch)}).items())


@cache
def _written_off(log, nodes):
    run_at_once(ensembles.write_off(wire := PromptWire(log), nodes))
    return wire.log


@cache
def saved_in(log):
    """The digests of the records in the vault and the log, which must be one unbroken chain."""
    head, rows = _decoded(log, HEAD, Head), dict(log)
    trimmed, chain = _decoded(log, MANIFEST, Manifest).trimmed, [head.digest]
    for sequence in range(head.sequence, 0, -1):
        chain.append(PARENTS[chain[-1]])
        record = rows.get(directory.record_key(SHARD, sequence), b"")
        if sequence > trimmed and extend_digest(chain[-1], record) != chain[-2]:
            raise Violation(f"The log lacks record {sequence}")
    if chain[-1] or trimmed > head.sequence:
        raise Violation("The head does not follow from the records")
    return frozenset(chain)


class Search:
    def __init__(self, scenario, clock):
        self.scenario = scenario
        self.nodes = tuple("abcdefg"[: scenario.nodes])
        self.ledger = Machine(replay_ledger)
        self.workers = [
            Machine(partial(replay_worker, epoch, self.nodes, script.split(), clock))
            for epoch, script in enumerate(scenario.scripts, 1)
        ]
        self.seen = set()
        """What has happened in some state, so that a test can tell that a search was not idle."""
        # For each search, as a planted fault changes the answers.
        self._recover, self._seal = cache(self._recover), cache(self._seal)
        self._certain_in = cache(self._certain_in)

    def run(self):
        """Visit every state, and return their number."""
        first = self._start()
        sources, queue = {first: None}, deque([first])
        while queue:
            world = queue.popleft()
            try:
                self._check(world)
                for step, reached in self._steps(world):
                    if reached not in sources:
                        sources[reached] = world, step
                        queue.append(reached)
            except Violation as violation:
                steps = []
                while sources[world]:
                    world, step = sources[world]
                    steps.append(step)
                raise Violation("\n".join(map(str, [violation, *reversed(steps)]))) from violation
        return len(sources)

    def _start(self):
        given, none = self.scenario, frozenset()
        budgets = given.failures, given.restarts, given.releases, given.seals
        roster = Roster(1, [NodeEntry(name, name, 0, 0, 0) for name in self.nodes])
        log = _claimed(frozenset({(ROSTER_KEY, directory.encode(roster))}), 1)
        world = World(log, (0,) * given.nodes, (0,), none, none, none, *budgets)
        for actions in range(given.settled, -1, -1):
            while pending := self.workers[0].states[world.workers[0]].pending:
                world, reply = self._deliver(world, pending[0])
                world = self._tell(world, 0, (pending[0], reply))
            world = self._tell(world, 0, None) if actions else world
        return world

    def _steps(self, world):
        for who, number in enumerate(world.workers):
            state = self.workers[who].states[number]
            if state.next_action:
                yield (who, state.next_action), self._tell(world, who, None)
            busy = set()
            for call in state.pending:
                # A connection keeps its order. Calls to the log may overtake each other.
                if call.name == EXCHANGED:
                    self.seen.add(EXCHANGED)
                elif call.to in busy:
                    continue
                else:
                    busy |= {call.to} - {LOG}
                after, reply = self._deliver(world, call)
                yield (who, call, reply), self._tell(after, who, (call, reply))
                if world.failures and call.name != EXCHANGED:
                    late = world.late | {call} if call.name != "read" else world.late
                    after = world._replace(failures=world.failures - 1, late=late)
                    yield (who, call, "fails"), self._tell(after, who, (call, None))
        for call in world.late:
            yield ("late", call), self._deliver(world, call)[0]._replace(late=world.late - {call})
        yield from self._changes_of_owner(world)
        for place in range(len(self.nodes)):
            yield from self._faults_of_ledger(world, place)

    def _changes_of_owner(self, world):
        is_sealed = directory.SEAL_KEY in dict(world.log)
        if len(world.workers) < len(self.workers) and not is_sealed:
            log = _claimed(world.log, len(world.workers) + 1)
            yield "takeover", world._replace(log=log, workers=(*world.workers, 0))
        if world.seals and (log := self._seal(world.log)) != world.log:
            yield "seal", world._replace(log=log, seals=0)

    def _faults_of_ledger(self, world, place):
        node, number = self.nodes[place], world.ledgers[place]
        damaged = world.damaged | {node}
        may_damage = len(damaged) <= spares(len(self.nodes))
        if world.restarts:
            state, fewer = self.ledger.states[number], world.restarts - 1
            after = self._on_ledger(world, place, ("restart", None))[0]
            yield ("restart", node), after._replace(restarts=fewer)
            for age, held in enumerate(state.past if may_damage else ()):
                if held != state.held:
                    after = self._on_ledger(world, place, ("restart", age))[0]
                    yield ("old disk", node, held), after._replace(restarts=fewer, damaged=damaged)
        if may_damage and node not in world.lost and len(world.lost) < self.scenario.losses:
            lost = world.lost | {node}
            log = _written_off(world.log, lost)
            yield ("lost", node), world._replace(log=log, lost=lost, damaged=damaged)
        if world.releases:
            head = _decoded(world.log, HEAD, Head).sequence
            after = self._on_ledger(world, place, ("release", head))[0]
            if after != world:
                self.seen.add("release")
                yield ("release", node), after._replace(releases=world.releases - 1)

    def _deliver(self, world, call):
        if call.to != LOG:
            return self._on_ledger(world, self.nodes.index(call.to), call._replace(to=""))
        log, reply = answer_from_log(world.log, call)
        return world._replace(log=log), reply

    def _on_ledger(self, world, place, given):
        number, reply = self.ledger.step(world.ledgers[place], given)
        return world._replace(ledgers=_with(world.ledgers, place, number)), reply

    def _tell(self, world, who, given):
        number, _ = self.workers[who].step(world.workers[who], given)
        return world._replace(workers=_with(world.workers, who, number))

    def _seal(self, log):
        sealed = Departure("new", Phase.SEALED)
        run_at_once(move_state.carry_out(wire := PromptWire(log), Swap(None, sealed)))
        return wire.log

    def _check(self, world):
        certain = self._certain_in(world.log, world.ledgers, world.lost)
        for machine, number in zip(self.workers, world.workers, strict=False):
            acknowledged = machine.states[number].acknowledged
            self.seen.add(f"{len(acknowledged)} acknowledged")
            if not certain.issuperset(acknowledged):
                raise Violation("An acknowledged record can be lost")

    def _certain_in(self, log, ledgers, lost):
        """The records that every next owner would have, be it here or after a move."""
        rows = dict(log)
        self.seen.update({"seal"} if directory.SEAL_KEY in rows else ())
        if directory.SEAL_KEY in rows or ENSEMBLE not in rows:
            return saved_in(log)
        log = _written_off(_claimed(log, 99), lost)
        ensemble, head = _decoded(log, ENSEMBLE, ensembles.Ensemble), _decoded(log, HEAD, Head)
        self.seen.add(f"ensemble {ensemble.epoch}.{ensemble.serial}")
        body = bytes(pack((SHARD, ensemble.epoch, head.sequence)))
        testimonies = [
            (node, self.ledger.step(number, Call("", ledger_service.fence.name, body))[1])
            for node, number in zip(self.nodes, ledgers, strict=True)
            if node in ensemble.members and node not in lost
        ]
        outcomes = []
        for count in range(len(testimonies) + 1):
            for heard in combinations(testimonies, count):
                saved, is_due = self._recover(log, heard)
                if saved is not None:
                    outcomes.append(saved)
                elif is_due or count == len(testimonies):
                    raise Violation(f"The shard cannot open with {[node for node, _ in heard]}")
        return frozenset.intersection(*outcomes)

    def _recover(self, log, heard):
        """What a new owner gets, if it opens, and whether it should have opened."""
        members = _decoded(log, ENSEMBLE, ensembles.Ensemble).members
        well = [
            n for n, reply in heard if ledger_service.fence.decode_result(reply).boot == members[n]
        ]
        is_due = len(members) - len(well) <= spares(len(self.nodes))
        # An even cluster can do without one node, however many have restarted.
        is_due |= len(members) - len(heard) == 1 and len(self.nodes) % 2 == 0
        wire = PromptWire(log, heard)
        try:
            ledgers = ensembles.Ledgers(wire, str)
            run_at_once(ensembles.recover(wire, ledgers, SHARD, tenure_of(99)))
        except Unavailable:
            return None, is_due
        return saved_in(wire.log), is_due


def _with(values, place, value):
    return (*values[:place], value, *values[place + 1 :])
