"""Who may start when the log has no leader. Pure: no I/O and no clock.

Raft trusts each member's disk. A disk that was rolled back votes for a log that lacks writes which
it once acknowledged, and those writes are then lost. A node cannot tell that its own disk is old,
so every disk of a member that has stopped is suspect. Two things make a start safe:

1. The most advanced log that was heard of holds every acknowledged write. That is so if every node
   was heard, as at most a minority of disks is bad. It is also so if the members that never
   stopped overlap every quorum.
2. No member with a shorter log can win an election among those that run.

A node that was declared lost was not heard, so it may hold a longer log and a higher term than any
that was, and its member may still run. So the log leaps to a term that it cannot have reached,
and its copy ranks below every later one, in Raft and here. If a largest minority was declared
lost, one old disk can make the two logs differ, so the log is reseeded and their seats go too.

More than a minority of bad disks cannot always be seen. Where lost ones could have committed a
write by themselves, nothing starts. `tests/node/recovery_search.py` tries every small case.
"""

from collections.abc import Collection, Mapping, Sequence

import msgspec

from cairn.storage.vault.placement import spares

_BOOTSTRAP_TERM = 1
"""The term of the entries that a founding member writes before any election."""
_TERM_LEAP = 1_000_000
"""More elections than an old disk can have missed. Terms further apart have a leap between."""


class LogCopy(msgspec.Struct, frozen=True):
    member_id: int
    position: tuple[int, int]
    """The term and index of the last entry, by which Raft compares logs."""
    electorates: list[list[int]]
    """The voters as of the last entry known to be committed, then after each later change."""
    placeholders: list[int] = []
    """Seats that their members gave up. This copy holds all that they ever acknowledged."""


class Testimony(msgspec.Struct, frozen=True):
    copy: LogCopy | None
    is_unbroken: bool = False
    """The member has run without a stop since it was last known to be up to date."""
    has_remains: bool = False
    """The node has fragments or a log that it cannot read, or knows that the log has run."""
    trouble: str = ""
    """Why the copy that the node has cannot be used."""


class Wait(msgspec.Struct, frozen=True, tag=True):
    reason: str
    is_alarming: bool = False
    """Nodes testify at different moments, so a log that is just being founded can look like this.
    By the next round a quorum has copies, as they have elected a leader."""


class Found(msgspec.Struct, frozen=True, tag=True):
    """Every node starts a new, empty log."""


class Resume(msgspec.Struct, frozen=True, tag=True):
    """These nodes start from their disks. The rest join later, as learners."""

    nodes: list[str]
    leaps: bool = False
    """Each first raises its term with `term_after_leap`, as a seed always does."""


class Reseed(msgspec.Struct, frozen=True, tag=True):
    """Everyone stops, and this node's log starts a new membership."""

    node: str


Plan = Found | Resume | Reseed


def decide(
    nodes: Sequence[str], heard: Mapping[str, Testimony], lost: Collection[str] = ()
) -> Plan | Wait:
    """`nodes` are the storage nodes, and `lost` those that the operator says will not return."""
    copies = {name: each.copy for name, each in heard.items() if each.copy and name in nodes}
    unbroken = {name: copy for name, copy in copies.items() if heard[name].is_unbroken}
    silent = [name for name in nodes if name not in heard]
    missing = [name for name in silent if name not in lost]
    if any(_can_win(copy, unbroken.values(), copy.electorates[0]) for copy in unbroken.values()):
        return Wait("waiting for an election")
    if all(copy.position[0] <= _BOOTSTRAP_TERM for copy in copies.values()):
        if any(each.has_remains for each in heard.values()):
            advice = (
                "mount or put back their nodes/ directories, use cairn restore, "
                "or create the cluster anew if it never held data"
            )
            reason = f"no node that answers has a readable copy of the log, so {advice}"
            return Wait(_troubles(heard) or reason)
        return _wait_for(silent) if silent else Found()
    voters = [name for name, copy in copies.items() if copy.member_id in copy.electorates[-1]]
    best = max(voters, key=lambda name: (copies[name].position, name), default=None)
    if silent and best and (topped_up := _top_up(copies, unbroken, copies[best])):
        return topped_up
    if missing:
        return _wait_for(missing)
    if best is None or _has_lost_too_many(len(nodes), copies.values(), copies[best]):
        empty = ", ".join(name for name in nodes if name not in copies)
        reason = f"more than a minority of the disks is gone, so restore one of: {empty}"
        return Wait(_troubles(heard) or reason, is_alarming=True)
    # Not while another disk may still fail, as the seed's is for a moment the only copy.
    if silent and len(silent) >= spares(len(nodes)):
        return Reseed(best)
    resumed = _resume(copies, unbroken, copies[best])
    return Resume(resumed.nodes, leaps=bool(silent)) if resumed else Reseed(best)


def term_after_leap(last_term: int, now_ms: int) -> int:
    """A term above that of any copy which was not heard.

    The clock matters only if that copy took part in a leap which every disk here has forgotten.
    `last_term` includes the leaps that the witnesses were told of.
    """
    return max(last_term, now_ms) + 2 * _TERM_LEAP


def excuse(wait: Wait, previous: Plan | Wait | None) -> str:
    """What to tell the operator, given the outcome of the round before."""
    is_confirmed = isinstance(previous, Wait) and previous.is_alarming
    return "comparing the copies" if wait.is_alarming and not is_confirmed else wait.reason


def quorum(voter_count: int) -> int:
    return voter_count // 2 + 1


def _has_lost_too_many(node_count: int, copies: Collection[LogCopy], best: LogCopy) -> bool:
    """Whether a write may have been committed that none of the copies holds."""
    # One node may be between seats. Any more that have none add nothing to a write's safety.
    if node_count - len(copies) <= spares(min(node_count, len(best.electorates[-1]) + 1)):
        return False
    # A node that is between seats, or has never had one, has no copy and has lost nothing.
    known = {*best.placeholders, *(copy.member_id for copy in copies)}
    return any(len(set(each) - known) >= quorum(len(each)) for each in best.electorates)


def _troubles(heard: Mapping[str, Testimony]) -> str:
    """A copy that may yet be usable is better than any that could be restored."""
    found = [f"on {name}, {each.trouble}" for name, each in sorted(heard.items()) if each.trouble]
    return f"too few copies of the log can be used: {'; '.join(found)}" if found else ""


def _top_up(
    copies: Mapping[str, LogCopy], unbroken: Mapping[str, LogCopy], best: LogCopy
) -> Resume | None:
    """With half of the voters unbroken, add one suspect. It alone cannot outvote a write."""
    ids = {copy.member_id for copy in unbroken.values()}
    if any(len(ids & set(each)) <= len(each) - quorum(len(each)) for each in best.electorates):
        return None
    for name in _candidates(copies, unbroken, best):
        running = [*unbroken.values(), copies[name]]
        if _is_safe(running, best) and _can_lead(running, best):
            return Resume([name])
    return None


def _resume(
    copies: Mapping[str, LogCopy], unbroken: Mapping[str, LogCopy], best: LogCopy
) -> Resume | None:
    """Start as many as is safe, since each one that is left out must copy the log again."""
    # A lone voter may be a seed that was cut short before it barred writes.
    if len(best.electorates[-1]) == 1:
        return None
    running, chosen = list(unbroken.values()), []
    for name in _candidates(copies, unbroken, best):
        copy = copies[name]
        if copy.member_id in best.electorates[-1] and _is_safe([*running, copy], best):
            running.append(copy)
            chosen.append(name)
    return Resume(sorted(chosen)) if _can_lead(running, best) else None


def _candidates(
    copies: Mapping[str, LogCopy], running: Collection[str], best: LogCopy
) -> list[str]:
    """The most advanced first. A seat that was given up must never acknowledge anything again.

    Nor may a copy from before a leap, which may have committed other entries than the best one.
    """
    recent = [name for name in copies if best.position[0] - copies[name].position[0] < _TERM_LEAP]
    stopped = [name for name in recent if name not in running]
    names = [name for name in stopped if copies[name].member_id not in best.placeholders]
    return sorted(names, key=lambda name: (copies[name].position, name), reverse=True)


def _is_safe(running: Collection[LogCopy], best: LogCopy) -> bool:
    behind = [copy for copy in running if copy.position < best.position]
    return not any(_can_win(copy, running, each) for copy in behind for each in copy.electorates)


def _can_lead(running: Collection[LogCopy], best: LogCopy) -> bool:
    ahead = [copy for copy in running if copy.position >= best.position]
    return any(all(_can_win(copy, running, each) for each in copy.electorates) for copy in ahead)


def _can_win(candidate: LogCopy, running: Collection[LogCopy], voters: Collection[int]) -> bool:
    votes = {copy.member_id for copy in running if copy.position <= candidate.position}
    return candidate.member_id in voters and len(votes & set(voters)) >= quorum(len(voters))


def _wait_for(names: Sequence[str]) -> Wait:
    return Wait(f"waiting for {', '.join(names)}")
