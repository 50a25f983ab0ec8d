"""An exhaustive search of the cutover's own code, with one old cluster and two new ones.

The network is a set that only grows: every observation, request, reply and swap that anyone could
have produced stays available for ever, to anyone, in any order, any number of times. That covers
loss, repeats, reordering, stale reads, writes that land late, and any number of drivers and
operators. Drivers keep nothing, so a crash is a driver that does not act again. Every timeout may
fire at any moment, which covers any clock.
"""

from collections import defaultdict, deque
from contextlib import suppress
from typing import NamedTuple

from cairn.move import cutover
from cairn.move.cutover import Arrival, Departure, Keys, Phase, Sighting, Swap

FOREVER_S = 1e9


class World(NamedTuple):
    departure: Departure | None
    written: int
    """Writes that the old cluster has acknowledged."""
    is_owned: bool
    """An old owner is answering."""
    arrivals: tuple[Arrival, ...]
    copied: tuple[int, ...]


class Violation(Exception):
    pass


def keys_for(target):
    return Keys(b"locked for " + target.encode(), b"grant to " + target.encode())


def heads_of(count):
    return ((count, count),)


class Search:
    def __init__(self, targets, attempts, writes):
        self.targets, self.attempts, self.writes = targets, attempts, writes

    def run(self):
        """Visit every state, and return the worlds that were seen and the number of states."""
        arrivals = tuple(Arrival(target) for target in self.targets)
        world = World(None, 0, True, arrivals, (0,) * len(arrivals))
        first = (world, self._learn(world, frozenset()))
        sources, queue = defaultdict(list, {first: []}), deque([first])
        while queue:
            state = world, network = queue.popleft()
            check(world)
            for following in self._steps(world, network):
                reached = (following, self._learn(following, network))
                if reached not in sources:
                    queue.append(reached)
                sources[reached].append(state)
        check_service_can_resume(sources)
        return {world for world, _ in sources}, len(sources)

    def _steps(self, world, network):
        if not is_sealed(world):
            if not world.is_owned:
                yield world._replace(is_owned=True)
            elif world.written < self.writes:
                yield world._replace(written=world.written + 1)
        elif world.is_owned:
            yield world._replace(is_owned=False)
        for index, arrival in enumerate(world.arrivals):
            is_paired = world.departure and world.departure.target == arrival.target
            if is_paired and arrival.is_sealed and world.copied[index] < world.written:
                yield world._replace(copied=put(world.copied, index, world.copied[index] + 1))
        for swap in network:
            if isinstance(swap, Swap) and swap.new.attempt <= self.attempts:
                yield from self.apply(world, swap)

    def apply(self, world, swap):
        if isinstance(swap.new, Departure):
            if swap.old == world.departure:
                yield world._replace(departure=swap.new)
        elif swap.old in world.arrivals:
            index = world.arrivals.index(swap.old)
            yield world._replace(arrivals=put(world.arrivals, index, swap.new))

    def _learn(self, world, network):
        """Add all that anyone could now send. More in the network only allows more."""
        known = set(network) | set(self._operators(world.departure))
        if departure := world.departure:
            sighting = Sighting(departure, heads_of(world.written), not world.is_owned)
            known.add(sighting)
            known.update(cutover.next_request(sighting, keys_for(departure.target)))
            known.update(cutover.on_waiting(departure, FOREVER_S))
        for request in [each for each in known if isinstance(each, cutover.Request)]:
            for arrival, copied in zip(world.arrivals, world.copied, strict=True):
                known.update(cutover.on_request(arrival, request, heads_of(copied)))
        replies = [each for each in known if isinstance(each, cutover.Reply)]
        for sighting in [each for each in known if isinstance(each, Sighting)]:
            keys = keys_for(sighting.departure.target)
            for reply in replies:
                for backlog in "", "Late.":
                    known.update(cutover.on_reply(sighting, reply, keys, 0.0, backlog))
        return frozenset(each for each in known if self.matters(each, world))

    def matters(self, message, world):
        """Drop what can only lead to a swap from a value that the log has left behind for good."""
        if isinstance(message, Sighting):
            return message.departure.attempt >= world.departure.attempt
        if isinstance(message, Swap) and isinstance(message.old, Departure):
            return message.old.attempt >= world.departure.attempt
        return True

    def _operators(self, departure):
        commands = [(cutover.start, target) for target in self.targets]
        commands += [(cutover.begin, False), (cutover.begin, True), (cutover.abort,)]
        for command, *arguments in commands:
            with suppress(cutover.Refused):
                yield from command(departure, *arguments)


def put(values, index, value):
    return (*values[:index], value, *values[index + 1 :])


def is_sealed(world):
    return world.departure is not None and world.departure.is_sealed


def active_count(world):
    is_old_active = world.is_owned or not is_sealed(world)
    return is_old_active + sum(not arrival.is_sealed for arrival in world.arrivals)


def check(world):
    if active_count(world) > 1:
        raise Violation(f"Two clusters are active: {world}")
    for arrival, copied in zip(world.arrivals, world.copied, strict=True):
        is_heir = world.departure and (world.departure.phase, world.departure.target) == (
            Phase.HANDED_OVER,
            arrival.target,
        )
        if is_heir or not arrival.is_sealed:
            if copied != world.written:
                raise Violation(f"An acknowledged write was left behind: {world}")
            if arrival.locked_key != keys_for(arrival.target).locked_key:
                raise Violation(f"The key was left behind: {world}")


def check_service_can_resume(sources):
    """From every state, some order of events leads to a cluster that takes writes."""
    hopeful = {
        (world, network)
        for world, network in sources
        if not is_sealed(world) or any(not arrival.is_sealed for arrival in world.arrivals)
    }
    queue = deque(hopeful)
    while queue:
        fresh = set(sources[queue.popleft()]) - hopeful
        hopeful |= fresh
        queue.extend(fresh)
    for world, _ in sources.keys() - hopeful:
        raise Violation(f"No cluster can ever serve again: {world}")
