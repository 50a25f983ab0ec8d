"""The real `cut_over` and `settle` in every interleaving, against a model of the two servers.

Three commands run in all, of any kinds. Each may die or hang at any step, lose either connection,
or get an error from a step whether or not that took effect. Synapse writes whenever it can, and an
operator may abort. `test_one_signer.py` checks the model's fence against PostgreSQL.
"""

from functools import cache
from typing import NamedTuple

import pytest

from cairn.importing.cutover import cut_over, settle

COMMANDS = 3
PROGRAMS = {
    "cutover": lambda steps: cut_over(steps, False),
    "rehearsal": lambda steps: cut_over(steps, True),
    "settling": settle,
}
FAILED = "failed"


class Asking:
    def __getattr__(self, name):
        class Step:
            def __await__(self):
                if (answer := (yield name)) == FAILED:
                    raise OSError
                return answer

        return Step


@cache
def next_step(kind, answers):
    """None once the program has ended."""
    program = PROGRAMS[kind](Asking())
    try:
        return [program.send(answer) for answer in (None, *answers)][-1]
    except (StopIteration, OSError):
        return None
    finally:
        program.close()


@cache
def future_of(kind, answers):
    """The step, and what follows each answer. Commands with equal futures are one state."""
    if (step := next_step(kind, answers)) is None:
        return None
    possible = (True, False, FAILED) if step.startswith("is_") else (None, FAILED)
    return step, frozenset((each, future_of(kind, (*answers, each))) for each in possible)


class World(NamedTuple):
    commands: frozenset = frozenset()
    """Each is a run's number and its future."""
    runs: int = 0
    lock: int = 0
    fence: int = 0
    is_decided: bool = False
    is_aborted: bool = False
    has_changes: bool = True
    """Synapse has acknowledged a write that the copy lacks."""
    shards_importing: int = 2
    is_holding: bool = False
    has_key: bool = False


def outcomes(world, run, step, flaw):
    """Each world that a step can leave, with its answer. The first is that of no fault."""
    is_connected = world.lock == run
    may_copy = is_connected and world.shards_importing == 2
    after, answer = world, None
    match step:
        case "is_decided":
            answer = world.is_decided if is_connected else FAILED
            if world.fence:  # It waits, which is as if the command had not yet asked.
                answer = FAILED
        case "catch_up" | "copy_last_changes" if may_copy:
            after = world._replace(has_changes=False)
        case "catch_up" if flaw == "takes an earlier run's writes" and world.shards_importing:
            after, answer = world._replace(has_changes=True), FAILED
        case "hold_writes" | "release_writes":
            after = world._replace(is_holding=step == "hold_writes")
        case "put_up_fence" if not (world.fence or world.is_aborted):
            after = world._replace(fence=run)
        case "decide" | "lift_fence":
            if world.fence == run or (step == "decide" and flaw == "decides without the fence"):
                after = world._replace(fence=0, is_decided=world.is_decided or step == "decide")
        case "end_import":
            after = world._replace(shards_importing=0)
        case "install_key":
            after = world._replace(has_key=True)
        case _:
            answer = FAILED
    yield from ((after, answer), (after, FAILED), (world, FAILED))
    if step == "end_import" and world.shards_importing == 2:
        yield world._replace(shards_importing=1), FAILED


def successors(world, flaw):
    if not (world.fence or world.is_decided):
        yield world._replace(has_changes=True)
        if not world.lock:
            yield world._replace(is_aborted=True)
    yield from (world._replace(lock=0), world._replace(fence=0))
    if not (world.lock or world.is_aborted) and (run := world.runs + 1) <= COMMANDS:
        for kind in PROGRAMS:
            commands = world.commands | {(run, future_of(kind, ()))}
            yield world._replace(commands=commands, runs=run, lock=run)
    for command in world.commands:
        run, (step, futures) = command
        for after, answer in outcomes(world, run, step, flaw):
            future = dict(futures)[answer]
            rest = world.commands - {command}
            yield after._replace(commands=rest | {(run, future)} if future else rest)


def settled(world):
    """Once every command has died, and a node has run `settle` with no fault."""
    world, future = world._replace(lock=-1, fence=0), future_of("settling", ())
    while future:
        world, answer = next(outcomes(world, -1, future[0], None))
        future = dict(future[1])[answer]
    return world


def search(flaw=None):
    seen, waiting = {World()}, [World()]
    while waiting:
        world = waiting.pop()
        if world.has_key or world.shards_importing < 2:
            assert world.is_decided, world
        if world.is_decided:
            assert not (world.has_changes or world.is_aborted), world
        assert not (world.has_key and world.shards_importing), world
        end = settled(world)
        assert end.has_key if world.is_decided else not (end.has_key or end.is_holding), world
        waiting += (new := set(successors(world, flaw)) - seen)
        seen |= new
    return seen


def test_one_server_signs_and_it_has_every_acknowledged_write():
    seen = search()
    assert any(world.has_key and len(world.commands) == 2 for world in seen)
    assert any(world.is_aborted and world.commands for world in seen)


@pytest.mark.parametrize("flaw", ["decides without the fence", "takes an earlier run's writes"])
def test_the_search_notices_a_missing_safeguard(flaw):
    with pytest.raises(AssertionError):
        search(flaw)
