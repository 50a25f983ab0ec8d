"""Every small case of lost, old, empty and joining disks, put to the real `decide`.

A history is a run of the real steps of `seats.py`, each followed by an acknowledged write. Then
every node stops. Each sound disk may lag as far as Raft allows, and each bad one is empty, declared
lost, or as it was at any earlier time. Besides those, any node may be silent.
`python -m tests.node.recovery_search` prints the tally.
"""

import itertools
from collections import Counter
from dataclasses import dataclass, replace

from cairn.node.etcd import recovery
from cairn.node.etcd.recovery import Generation, LogCopy, Wait, decide, quorum
from cairn.node.etcd.seats import Add, Readdress, Remove, Seat, admission_step, tidying_step
from cairn.storage.vault.placement import spares

TERM, MOST_NODES = 2, 5
EMPTY, DECLARED, SILENT = "empty", "declared lost", "silent"


@dataclass(frozen=True)
class Life:
    """One member on one node's disk, and the positions at which its log has ended."""

    node: str
    member_id: int
    first: int
    last: int | None = None
    """None while it runs."""
    is_erased: bool = False


@dataclass(frozen=True)
class History:
    """Step k is the entry at 2k, and the write that follows it is at 2k + 1."""

    nodes: str
    seats: tuple[tuple[Seat, ...], ...]
    placeholders: tuple[tuple[int, ...], ...]
    lives: tuple[Life, ...]
    story: tuple[str, ...] = ()

    @property
    def end(self):
        return 2 * len(self.seats) - 1

    def voters(self, step):
        return [seat.member_id for seat in self.seats[step] if not seat.is_learner]

    def copy(self, position):
        """A member does not yet know that the last entry in its log is committed."""
        known, last = max(position - 1, 0) // 2, position // 2
        electorates = [self.voters(step) for step in range(known, last + 1)]
        return LogCopy(Generation(), (TERM, position), electorates, list(self.placeholders[known]))

    def could_commit(self, ends):
        """Whether a quorum took each entry, given where the members' logs end."""
        for position in range(1, self.end + 1):
            voters = self.voters((position - 1) // 2)
            if sum(ends.get(each, 0) >= position for each in voters) < quorum(len(voters)):
                return False
        return True

    def after(self, words, seats, lives, placeholder=None):
        moved = (*self.placeholders[-1], *filter(None, [placeholder]))
        story, steps = (*self.story, words), (*self.seats, tuple(seats))
        return History(self.nodes, steps, (*self.placeholders, moved), tuple(lives), story)


def founded(count):
    nodes = "abcde"[:count]
    seats = tuple(Seat(number, name, False) for number, name in enumerate(nodes, 1))
    return History(nodes, (seats,), ((),), tuple(Life(s.address, s.member_id, 1) for s in seats))


def addresses_of(nodes):
    return {name: name.upper() for name in nodes}


def successors(history):
    seats, end = history.seats[-1], history.end
    if len(history.nodes) < MOST_NODES:
        grown = history.nodes + "abcde"[len(history.nodes)]
        yield replace(history, nodes=grown, story=(*history.story, f"add {grown[-1]}"))
    running = {life.member_id for life in history.lives if life.last is None}
    for seat in seats:
        if seat.is_learner and seat.member_id in running:
            promoted = [replace(each, is_learner=False) for each in seats]
            yield history.after(f"promote {seat.address}", promoted, history.lives)
    if isinstance(step := tidying_step(seats, addresses_of(history.nodes)), Remove):
        kept = [seat for seat in seats if seat.member_id != step.member_id]
        yield history.after("remove the spare of a", kept, history.lives)
    # Nodes that nothing has happened to are alike, so only the first of them need restart.
    touched = {words[-1] for words in history.story}
    for node in sorted({*touched, *[name for name in history.nodes if name not in touched][:1]}):
        lives = [
            replace(life, last=end) if life.node == node and life.last is None else life
            for life in history.lives
        ]
        match admission_step(seats, addresses_of(history.nodes), node):
            case Remove(member_id):
                lives = [
                    replace(life, last=life.last or end) if life.member_id == member_id else life
                    for life in lives
                ]
                kept = [seat for seat in seats if seat.member_id != member_id]
                yield history.after(f"remove a seat for {node}", kept, lives)
            case Readdress(member_id, address):
                moved = [
                    replace(s, address=address) if s.member_id == member_id else s for s in seats
                ]
                yield history.after(f"move the seat of {node}", moved, lives, member_id)
            case Add():
                lives = [replace(x, is_erased=True) if x.node == node else x for x in lives]
                new = Life(node, len(lives) + 1, end + 1)
                seated = [*seats, Seat(new.member_id, node, True)]
                yield history.after(f"admit {node}", seated, [*lives, new])


def histories(count, depth):
    level = [founded(count)]
    for _ in range(depth + 1):
        yield from level
        level = [
            after
            for history in level
            for after in successors(history)
            if after.could_commit({life.member_id: life.last or after.end for life in after.lives})
        ]


def sound_disks(history):
    """Each way in which the disks can stand: by node, a member and a position, or `EMPTY`."""
    choices = []
    for node in history.nodes:
        life = next((x for x in history.lives if x.node == node and not x.is_erased), None)
        if life is None:
            choices.append([EMPTY])
            continue
        disks = [(life.member_id, at) for at in range(life.first, (life.last or history.end) + 1)]
        is_voter = any(life.member_id in history.voters(k) for k in range(len(history.seats)))
        choices.append(disks if is_voter else [*disks, EMPTY])
    erased = {life.member_id: life.last for life in history.lives if life.is_erased}
    for disks in itertools.product(*choices):
        if history.could_commit(erased | dict(disk for disk in disks if disk != EMPTY)):
            yield dict(zip(history.nodes, disks, strict=True))


def bad_disks(history, node, disk):
    old = [
        (life.member_id, at)
        for life in history.lives
        for at in range(life.first, (life.last or history.end) + 1)
        if life.node == node and (life.is_erased or (disk != EMPTY and at < disk[1]))
    ]
    return [DECLARED, *([] if disk == EMPTY else [EMPTY]), *old]


def cases(history, most_faults):
    """The disks as they are found, with the fewest faults that explain them: all, and old ones."""
    found = {}
    for sound in sound_disks(history):
        options = {node: bad_disks(history, node, disk) for node, disk in sound.items()}
        for count in range(most_faults + 1):
            for nodes in itertools.combinations(history.nodes, count):
                for bad in itertools.product(*map(options.get, nodes)):
                    disks = tuple((sound | dict(zip(nodes, bad, strict=True))).values())
                    faults = count, sum(disk not in (EMPTY, DECLARED) for disk in bad)
                    found[disks] = min(faults, found.get(disks, faults))
    return [(dict(zip(history.nodes, disks, strict=True)), *f) for disks, f in found.items()]


def outcome(history, disks):
    heard = {
        node: recovery.Testimony(None, has_remains=True)
        if disk == EMPTY
        else recovery.Testimony(history.copy(disk[1]), [disk[0]])
        for node, disk in disks.items()
        if disk not in (DECLARED, SILENT)
    }
    plan = decide(history.nodes, heard, [node for node in disks if disks[node] == DECLARED])
    if isinstance(plan, Wait):
        return "waits"
    return "starts whole" if heard[plan.node].copy.position[1] == history.end else "loses a write"


def search(count, depth, extra_faults):
    """A tally, and the first example of each line, by faults, missing copies and outcome.

    A minority is one of the nodes that have ever voted, as one that never ran adds no safety.
    """
    tally, examples = Counter(), {}
    for history in histories(count, depth):
        voters = {each for step in range(len(history.seats)) for each in history.voters(step)}
        minority = spares(len({life.node for life in history.lives if life.member_id in voters}))
        for disks, faults, old in cases(history, minority + extra_faults):
            kind = "a minority" if faults <= minority else "more, some old" if old else "more, lost"
            absent = sum(disk in (EMPTY, DECLARED) for disk in disks.values())
            missing = "few copies missing" if absent <= spares(len(disks)) else "many missing"
            trials = [(kind, disks)]
            if faults <= minority:
                trials += [("a minority, and one silent", disks | {n: SILENT}) for n in disks]
            for words, found in trials:
                line = words, missing, outcome(history, found)
                tally[line] += 1
                examples.setdefault(line, (history.story, found))
    return tally, examples


if __name__ == "__main__":
    for size in [(1, 6, 1), (2, 5, 2), (3, 4, 2), (3, 6, 0), (4, 4, 1), (5, 3, 1), (5, 4, 0)]:
        print("{} nodes, {} steps, {} faults over a minority".format(*size))
        counts, firsts = search(*size)
        for key in sorted(counts):
            example = firsts[key] if key[-1] != "starts whole" else ""
            print(f"{counts[key]:9} {', '.join(key)}", example, flush=True)
