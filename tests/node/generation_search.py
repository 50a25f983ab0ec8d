"""Every order of foundings, crashes, rollbacks and joins around one write, on a few nodes.

The real `decide`, `next_generation` and `covering` make each choice. The steps of `founder.py` and
`member.py` are modelled, and Raft is trusted within a generation. A node that takes no step is
paused or cut off, and a founding may stop after any step. In every state, a generation that could
serve must have the write, and so must any that could be founded next, unless a forced start gave
the write up when no node that answered had it.
`python -m tests.node.generation_search` runs larger cases than the tests do.
"""

from collections import deque
from dataclasses import dataclass
from functools import cache
from itertools import combinations
from typing import NamedTuple

from cairn.node.etcd import recovery
from cairn.node.etcd.recovery import Generation, LogCopy, Wait, quorum
from cairn.storage.vault.placement import spares

FIRST, SLOW_NAME = Generation(1, name="9"), "8"
"""Names count down and serve as terms, so that a later generation never wins by its term."""
UNWRITTEN, OWED, GIVEN_UP = range(3)


class Violation(Exception):
    pass


@dataclass(frozen=True)
class Scenario:
    nodes: int
    foundings: int
    crashes: int
    """Each keeps its disk or, on a fixed minority of the nodes, has any earlier one."""
    may_force: bool = False
    is_all_suspect: bool = False
    """Every node counts as restarted at every founding, which spares the steps of a power cut."""
    has_slow_founder: bool = False
    """One more founding, whose calls to single nodes interleave with everything else."""


class Disk(NamedTuple):
    known: Generation = FIRST
    generation: Generation = FIRST
    has_write: bool = False


class Node(NamedTuple):
    disk: Disk = Disk()
    member: Generation | None = FIRST
    is_unbroken: bool = True
    has_slow_ticket: bool = False
    past: frozenset = frozenset()


class Founding(NamedTuple):
    heard: frozenset = frozenset()
    """Each witness, with its disk and whether it was unbroken."""
    plan: Disk | None = None
    begun: frozenset = frozenset()


class World(NamedTuple):
    nodes: tuple
    foundings: int
    crashes: int
    slow: Founding | None
    write: int = UNWRITTEN


def subsets(items, least):
    return [each for size in range(least, len(items) + 1) for each in combinations(items, size)]


def may_load(founding):
    return len(founding.begun) == len(founding.heard)


def stored_at_begin(known, generation):
    return recovery.covering([known, generation])


class Search:
    def __init__(self, scenario):
        self.scenario, self.everyone = scenario, range(scenario.nodes)
        self.quorum, self.seen = quorum(scenario.nodes), set()
        self._plan = cache(self._plan)

    def run(self):
        """Visit every state, and return their number."""
        given = self.scenario
        slow = Founding() if given.has_slow_founder else None
        first = World((Node(),) * given.nodes, given.foundings, given.crashes, slow)
        sources, queue = {first: None}, deque([first])
        while queue:
            world = queue.popleft()
            if world.write == OWED and not self._is_safe(world):
                steps = []
                while sources[world]:
                    world, step = sources[world]
                    steps.append(step)
                raise Violation(f"The write is lost after {steps[::-1]}")
            for step, reached in self._steps(world):
                if reached not in sources:
                    sources[reached] = world, step
                    queue.append(reached)
        return len(sources)

    def _is_safe(self, world):
        for witnesses in subsets(self.everyone, self.quorum):
            heard = frozenset(self._word(world, at) for at in witnesses)
            plan = self._plan(heard, "0")
            if plan and not (plan.has_write or self._gives_up(Founding(heard, plan))):
                return False
        return all(disk.has_write for disk, _ in self._serving(world))

    def _gives_up(self, founding):
        generation = founding.plan.generation
        is_heard = any(disk.has_write for _, disk, _ in founding.heard)
        return generation.name in generation.marks and not is_heard

    def _steps(self, world):
        for disk, members in self._serving(world):
            for voters in subsets(members, self.quorum) if world.write == UNWRITTEN else ():
                after = self._given(world, voters, disk._replace(has_write=True))
                yield ("write", voters), after._replace(write=OWED)
            for joiner in set(self.everyone) - set(members):
                # Its change of seat is committed by a quorum of the others.
                for voters in combinations(members, self.quorum):
                    after = self._begun(world, [joiner], disk.generation)
                    yield ("join", joiner), self._given(after, [joiner, *voters], disk)
        for at, node in enumerate(world.nodes if world.crashes else ()):
            for disk in {node.disk, *node.past}:
                after = self._changed(world, at, Node(disk, None, False, past=node.past))
                yield ("crash", at, disk), after._replace(crashes=world.crashes - 1)
        for witnesses in subsets(self.everyone, self.quorum) if world.foundings else ():
            yield from self._found_at_once(world, witnesses)
        if world.slow is not None:
            yield from self._found_slowly(world, world.slow)

    def _found_at_once(self, world, witnesses):
        heard = frozenset(self._word(world, at) for at in witnesses)
        for at in witnesses:
            world = self._ended(world, at, has_slow_ticket=False)
        if plan := self._plan(heard, str(world.foundings)):
            world = world._replace(foundings=world.foundings - 1)
            for begun in subsets(witnesses, 0):
                after = self._begun(world, begun, plan.generation)
                yield ("found", witnesses, begun), after
                for step, loaded in self._load(after, Founding(heard, plan, frozenset(begun))):
                    yield ("found", witnesses, *step), loaded

    def _found_slowly(self, world, slow):
        witnesses = {at for at, *_ in slow.heard}
        if slow.plan is None:
            for at in set(self.everyone) - witnesses:
                heard = slow.heard | {self._word(world, at)}
                after = self._ended(world, at, has_slow_ticket=True)
                yield ("ticket", at), after._replace(slow=Founding(heard))
            if len(witnesses) >= self.quorum and (plan := self._plan(slow.heard, SLOW_NAME)):
                yield "decide", world._replace(slow=slow._replace(plan=plan))
            return
        for at in [at for at in witnesses if world.nodes[at].has_slow_ticket]:
            after = self._begun(world, [at], slow.plan.generation)
            yield ("begin", at), after._replace(slow=slow._replace(begun=slow.begun | {at}))
        yield from self._load(world._replace(slow=None), slow)

    def _load(self, world, founding):
        """The row that opens the generation may reach any of its members."""
        generation = founding.plan.generation
        members = [at for at in self.everyone if world.nodes[at].member == generation]
        if not may_load(founding) or len(members) < self.quorum:
            return
        if self._gives_up(founding) and world.write == OWED:
            self.seen.add("given up")
            world = world._replace(write=GIVEN_UP)
        for reached in subsets(members, 1):
            yield ("open", reached), self._given(world, reached, founding.plan)

    def _plan(self, heard, name):
        words = {
            str(at): recovery.Testimony(
                LogCopy(
                    disk.generation,
                    (int(disk.generation.name), disk.has_write),
                    [list(self.everyone)],
                ),
                [at],
                disk.known,
                is_unbroken=is_unbroken,
            )
            for at, disk, is_unbroken in heard
        }
        names = list(map(str, self.everyone))
        found = recovery.decide(names, words, names if self.scenario.may_force else ())
        if isinstance(found, Wait):
            self.seen.add("two ways" if "two ways" in found.reason else "waits")
            if len(words) == len(names) and "two ways" not in found.reason:
                raise Violation(f"Every node answers, but: {found.reason}")
            return None
        self.seen.add("forced" if found.is_forced else f"{len(names) - len(words)} silent")
        generation = recovery.next_generation(words.values(), name, found.is_forced)
        return Disk(generation, generation, bool(words[found.node].copy.position[1]))

    def _serving(self, world):
        """The best disk and the members of each generation that is open and has a quorum."""
        for generation in {node.member for node in world.nodes} - {None}:
            members = [at for at in self.everyone if world.nodes[at].member == generation]
            disks = [d for at in members if (d := world.nodes[at].disk).generation == generation]
            if disks and len(members) >= self.quorum:
                yield max(disks, key=lambda disk: disk.has_write), members

    def _word(self, world, at):
        node = world.nodes[at]
        return at, node.disk, node.is_unbroken and not self.scenario.is_all_suspect

    def _ended(self, world, at, has_slow_ticket):
        node = world.nodes[at]._replace(member=None, has_slow_ticket=has_slow_ticket)
        return self._changed(world, at, node)

    def _begun(self, world, places, generation):
        for at in places:
            node = world.nodes[at]._replace(member=generation, has_slow_ticket=False)
            disk = node.disk._replace(known=stored_at_begin(node.disk.known, generation))
            world = self._changed(world, at, node._replace(disk=disk))
        return world

    def _given(self, world, places, disk):
        for at in places:
            node = world.nodes[at]
            own = disk._replace(known=node.disk.known)
            world = self._changed(world, at, node._replace(disk=own, is_unbroken=True))
        return world

    def _changed(self, world, at, node):
        may_roll_back = at < spares(len(world.nodes)) and world.crashes
        past = (node.past | {world.nodes[at].disk}) - {node.disk} if may_roll_back else frozenset()
        nodes = (*world.nodes[:at], node._replace(past=past), *world.nodes[at + 1 :])
        return world._replace(nodes=nodes)


if __name__ == "__main__":
    for large in [
        Scenario(3, foundings=2, crashes=2, may_force=True),
        Scenario(3, foundings=3, crashes=1, may_force=True, is_all_suspect=True),
        Scenario(3, foundings=1, crashes=1, may_force=True, has_slow_founder=True),
        Scenario(4, foundings=2, crashes=1, is_all_suspect=True),
    ]:
        search = Search(large)
        print(large, search.run(), "states", sorted(search.seen), flush=True)
