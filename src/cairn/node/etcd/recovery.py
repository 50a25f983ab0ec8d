"""When a log that has no leader may start again, and from which copy. Pure: no I/O and no clock.

Raft trusts each member's disk, but a node cannot tell that its own disk was rolled back. So no
member is ever restarted. The log goes on as a new *generation*: a new cluster of etcd, loaded with
the rows of the most advanced copy. Members of different generations cannot talk to each other.

That copy holds every acknowledged write if the silent nodes and the possibly old disks are too few
to have committed one. At most a minority of the disks is old, and none whose node never stopped.

Any other start is *forced*, on the operator's word. A silent node may then have a generation with a
higher number than any that was heard. So a forced start draws a *mark*, which every later
generation inherits, and a copy ranks below any that has all its marks and more.

A log that is founded empty draws a mark too, its *origin*. Nodes without their disks can found a
second log by mistake, and neither ever takes the place of the other.

`tests/node/recovery_search.py` and `generation_search.py` try every small case.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence

import msgspec

from cairn.storage.vault.placement import spares

_ORIGIN = "origin-"
TWO_LOGS_ADVICE = (
    "One of them was founded while the disks were missing. Stop every node, mount or put back "
    "the nodes/ directories that have the data, empty any other, and start again"
)


class Generation(msgspec.Struct, frozen=True):
    """The defaults describe a log from before format 6."""

    number: int = 0
    marks: frozenset[str] = frozenset()
    name: str = ""
    """Random, and the mark of a forced start. etcd derives the cluster's ID from it."""

    @property
    def origin(self) -> str:
        """The same in all generations of a log. Empty if it was founded before 0.7.0."""
        return min((mark for mark in self.marks if mark.startswith(_ORIGIN)), default="")


class LogCopy(msgspec.Struct, frozen=True):
    generation: Generation
    position: tuple[int, int]
    """The term and index of the last entry, by which Raft compares logs."""
    electorates: list[list[int]]
    """The voters as of the last entry known to be committed, then after each later change."""
    placeholders: list[int] = []
    """Seats that their members gave up. This copy holds all that they ever acknowledged."""
    is_verified: bool = True
    """Otherwise its rows rest on etcd's database, which has no checksums."""


class Testimony(msgspec.Struct, frozen=True):
    copy: LogCopy | None
    seats: list[int] = []
    """Members that ran on this disk, and acknowledged no write that `copy` lacks."""
    known: Generation = Generation()
    """Covers every generation in which the node has started a member."""
    is_voting: bool = False
    is_unbroken: bool = False
    """The node has run without a stop since its copy was last known to be up to date."""
    has_remains: bool = False
    """The node has fragments or a log that it cannot read, or knows that the log has run."""
    trouble: str = ""
    """Why the copy that the node has cannot be used."""

    @property
    def origin(self) -> str | None:
        """Of the log to which the node's disk belongs, if to any."""
        if self.copy:
            return self.copy.generation.origin
        return self.known.origin if self.known.number else None


class Wait(msgspec.Struct, frozen=True):
    reason: str
    is_alarming: bool = False
    """Nodes testify at different moments, so a log that is just being founded can look like this.
    By the next round a quorum has copies, as they have elected a leader."""


class Found(msgspec.Struct, frozen=True):
    """This node founds the next generation from its own copy, which is empty in a new cluster."""

    node: str
    is_forced: bool = False


def decide(
    nodes: Sequence[str], heard: Mapping[str, Testimony], lost: Collection[str] = ()
) -> Found | Wait:
    """`nodes` are the storage nodes, and `lost` those that the operator says will not return."""
    copies = {name: each.copy for name, each in heard.items() if each.copy}
    silent = [name for name in nodes if name not in heard]
    if _can_elect([each for each in heard.values() if each.is_voting]):
        return Wait("waiting for an election")
    origins = {name: each.origin for name, each in sorted(heard.items()) if each.origin is not None}
    if others := [name for name in origins if origins[name] != origins[min(origins)]]:
        return Wait(
            f"{min(origins)} has one log, and {', '.join(others)} another. {TWO_LOGS_ADVICE}"
        )
    if not copies:
        if any(each.has_remains for each in heard.values()):
            advice = (
                "mount or put back their nodes/ directories, use cairn restore, "
                "or create the cluster anew if it never held data"
            )
            reason = f"no node that answers has a readable copy of the log, so {advice}"
            return Wait(_troubles(heard) or reason)
        return _wait_for(silent) if silent else Found(min(nodes))
    best = max(copies, key=lambda name: (_rank(copies[name]), name))
    is_forced = bool(silent) and not _holds_every_write(copies[best], len(nodes), heard.values())
    if len(heard) < quorum(len(nodes)) or (is_forced and not set(silent) <= set(lost)):
        return _wait_for([name for name in silent if name not in lost] or silent)
    if _has_lost_too_many(copies[best], len(nodes), heard.values()):
        empty = ", ".join(name for name in nodes if name not in copies)
        reason = f"more than a minority of the disks is gone, so restore one of: {empty}"
        return Wait(_troubles(heard) or reason, is_alarming=True)
    marks = copies[best].generation.marks
    if rivals := sorted(name for name, copy in copies.items() if copy.generation.marks - marks):
        return Wait(
            f"the log was forced to start in two ways, of which {best} has one and "
            f"{', '.join(rivals)} the other. Stop the nodes that have the unwanted one, and give "
            "them up with cairn node lost"
        )
    return Found(best, is_forced)


def never_seated(
    nodes: Sequence[str], heard: Mapping[str, Testimony], lost: Collection[str]
) -> list[str]:
    """Lost nodes that the log need not count, as it has too few voters for them to have had one.

    A node between seats never lowers the quorum (`seats`), so only newly added ones can.
    """
    sizes = [
        len(voters) for each in heard.values() if each.copy for voters in each.copy.electorates
    ]
    if not sizes or quorum(max(sizes)) >= quorum(len(nodes)):
        return []
    return [name for name in nodes[max(sizes) :] if name in lost and name not in heard]


def next_generation(heard: Collection[Testimony], name: str, is_forced: bool) -> Generation:
    last = covering([*(t.known for t in heard), *(t.copy.generation for t in heard if t.copy)])
    marks = last.marks | {name} if is_forced else last.marks
    if all(each.origin is None for each in heard):
        marks |= {_ORIGIN + name}
    return Generation(last.number + 1, marks, name)


def covering(generations: Collection[Generation]) -> Generation:
    """What a later generation must know of these, to rank above them all."""
    marks = frozenset(mark for each in generations for mark in each.marks)
    return Generation(max(each.number for each in generations), marks)


def excuse(wait: Wait, previous: Found | Wait | None) -> str:
    """What to tell the operator, given the outcome of the round before."""
    is_confirmed = isinstance(previous, Wait) and previous.is_alarming
    return "comparing the copies" if wait.is_alarming and not is_confirmed else wait.reason


def quorum(voter_count: int) -> int:
    return voter_count // 2 + 1


def _rank(copy: LogCopy) -> tuple[int, int, tuple[int, int], bool]:
    return len(copy.generation.marks), copy.generation.number, copy.position, copy.is_verified


def _holds_every_write(best: LogCopy, node_count: int, heard: Collection[Testimony]) -> bool:
    """Whether the first write that `best` lacks would be on a disk that was heard, and is good."""
    restarted = [each for each in heard if not each.is_unbroken]
    emptied = sum(each.copy is None for each in restarted)
    doubtful = node_count - len(heard) + max(emptied, min(len(restarted), spares(node_count)))
    seats = {seat for each in heard for seat in each.seats}
    for voters in best.electorates:
        # A node that has left the roster is not asked, but votes until its seat is removed.
        departed = max(0, len(set(voters) - set(best.placeholders)) - node_count)
        # A silent node that was just added can have voted only in a later generation.
        unseated = len(voters) == len(heard) == node_count - 1 and seats.issuperset(voters)
        if doubtful >= min(quorum(len(voters)) - departed + unseated, quorum(node_count)):
            return False
    return True


def _has_lost_too_many(best: LogCopy, node_count: int, heard: Collection[Testimony]) -> bool:
    """Whether the disks that are gone could have committed a write by themselves."""
    gone = node_count - sum(each.copy is not None for each in heard)
    # One node may be between seats. Any more that have none add nothing to a write's safety.
    if gone <= spares(min(node_count, len(best.electorates[-1]) + 1)):
        return False
    # A node that is between seats, or has never had one, has no copy and has lost nothing.
    known = {*best.placeholders, *(seat for each in heard for seat in each.seats)}
    return any(len(set(each) - known) >= quorum(len(each)) for each in best.electorates)


def _can_elect(voting: Iterable[Testimony]) -> bool:
    members = [(each.seats[-1], each.copy) for each in voting if each.copy]
    for seat, copy in members:
        voters = copy.electorates[0]
        votes = {other for other, its in members if its.position <= copy.position}
        if seat in voters and len(votes.intersection(voters)) >= quorum(len(voters)):
            return True
    return False


def _troubles(heard: Mapping[str, Testimony]) -> str:
    """A copy that may yet be usable is better than any that could be restored."""
    found = [f"on {name}, {each.trouble}" for name, each in sorted(heard.items()) if each.trouble]
    return f"too few copies of the log can be used: {'; '.join(found)}" if found else ""


def _wait_for(names: Sequence[str]) -> Wait:
    return Wait(f"waiting for {', '.join(names)}")
