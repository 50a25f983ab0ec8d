"""Which of several members' answers is believed."""

import asyncio
import itertools
import operator

import pytest

from cairn.runtime.errors import Unavailable
from cairn.storage.logs.corroboration import Reading, corroborate

SOUND = ["old", "new"]
HISTORIES = {
    "flipped": ["old", "wrong"],
    "skipped a write": ["old"],
    "applied one more": ["old", "new", "wrong"],
}


def asker(members):
    """Each member is the value at each of its revisions, or says how it fails."""

    async def ask(name, revision):
        history = members[name]
        if history == "frozen":
            await asyncio.Event().wait()
        if history == "dead" or revision > len(history):
            raise Unavailable("no answer")
        revision = revision or len(history)
        return Reading(name, revision, history[revision - 1])

    return ask


@pytest.mark.parametrize("damage", HISTORIES)
async def test_one_damaged_member_is_never_believed(damage):
    members = {"a": SOUND, "b": SOUND, "c": "dead", "x": HISTORIES[damage]}
    for first, *witnesses in itertools.permutations(members):
        if first != "c":
            poll = await corroborate(asker(members), first, witnesses, operator.eq)
            assert {each.rows for each in poll.agreeing} <= {"new"}
            assert poll.agreeing or damage == "applied one more"


async def test_a_write_between_two_reads_is_no_dispute():
    reads = itertools.count()

    async def ask(name, revision):
        revision = revision or next(reads) + 1
        return Reading(name, revision, SOUND[revision - 1])

    poll = await corroborate(ask, "a", ["b", "c"], operator.eq)
    assert ([each.rows for each in poll.agreeing], poll.others) == (["new", "new"], [])


async def test_frozen_and_dead_witnesses_are_passed_over():
    members = {"a": SOUND, "b": "frozen", "c": "dead", "d": SOUND}
    poll = await corroborate(asker(members), "a", "bcd", operator.eq)
    assert [each.member for each in poll.agreeing] == ["a", "d"]
    assert not (await corroborate(asker(members), "a", "c", operator.eq)).agreeing
