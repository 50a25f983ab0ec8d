"""What a gap may cost when it closes slowly. The chain is that of `test_walks_that_end_early`."""
# ruff: noqa: F811

import pytest

from cairn.federation.fetch.front import long_walk
from cairn.federation.fetch.shard import fetch_requests, long_gaps, stranding
from cairn.federation.fetch.shard.fetch_plans import Answer
from cairn.federation.fetch.shard.gaps import Step, stash
from cairn.federation.fetch.shard.long_gaps import Page, take_page
from cairn.net.rpc.connection import pack
from cairn.rooms.inbox.inbox import Inbox
from tests.federation.test_links_that_wait import version  # noqa: F401
from tests.federation.test_stranded_messages import (  # noqa: F401
    in_room,
    is_shown,
    last_events,
    scene,
)
from tests.federation.test_walks_that_end_early import HELD, chain, walk  # noqa: F401
from tests.rigs.waiting import eventually

WAYS = pytest.mark.parametrize("how", ["passed", "stored", "pushed"])


def backlog_of(room):
    return room.shard.local(Inbox).backlogs[room.room_id]


def answer_checks(scene, *answers):
    """The last answer is repeated. Gives the checks so far. No other errand is answered."""
    checks, call = [], scene.call

    def answer(name, body):
        reply = call(name, body)
        if scene.sent[-1].walked_to:
            reply.set_result(pack(answers[min(len(checks), len(answers) - 1)]))
            checks.append(scene.sent[-1])
        return reply

    scene.call = answer
    return checks


async def give(scene, chain, event, how, after_s):
    def age(room):
        for hole in backlog_of(room).holes.values():
            hole.since -= after_s
            hole.walk.checked_at -= after_s

    def take(shard):
        place, wanted = (shard, scene.room_id, "a.test"), event.event_id
        if how == "stored":
            return stash(*place, [event], [wanted], Step(20, False))
        return take_page(*place, chain[-2].event_id, wanted, [event], False)

    await in_room(scene, age)
    await (scene.push("a.test", event) if how == "pushed" else scene.run(take))


def is_overdue(scene):
    return in_room(scene, lambda room: bool(backlog_of(room).overdue()))


async def finish(scene, chain, how):
    if how == "passed":
        assert await walk(scene, chain) is Page.TAKEN
    else:
        await scene.push("a.test", *chain[:-1])
    await scene.reaches(chain[-1])
    assert await last_events(scene, len(chain)) == (chain, [])
    assert await in_room(scene, lambda room: room.head.moves) == 0


@WAYS
async def test_a_message_waits_for_hours_if_its_servers_have_the_gap(scene, chain, how):
    checks = answer_checks(scene, Answer.HELPED)
    await scene.push("b.test", chain[-1])
    for count, event in enumerate(chain[-2:1:-1], 1):
        await give(scene, chain, event, how, 3600)
        await eventually(lambda count=count: len(checks) == count)
        assert checks[-1].walked_to == event.event_id
        assert sorted(checks[-1].others) == ["a.test", "b.test"]
        assert not await is_overdue(scene)
    await scene.push("c.test", chain[0])
    await is_shown(scene, chain[0])
    await finish(scene, chain, how)


@WAYS
@pytest.mark.parametrize("answer", [Answer.REFUSED, Answer.UNHEARD])
async def test_it_waits_for_ten_minutes_if_one_of_them_has_not(scene, chain, how, answer):
    checks = answer_checks(scene, answer)
    for event in chain[-2:-12:-1]:
        await give(scene, chain, event, how, 50)
    assert not checks and not await is_overdue(scene)
    await give(scene, chain, chain[2], how, 100)
    await is_shown(scene, chain[-1])
    await give(scene, chain, chain[1], how, 0)
    assert await is_overdue(scene)
    await finish(scene, chain, how)


async def test_a_passing_fault_does_not_end_the_waiting(scene, chain, monkeypatch):
    monkeypatch.setattr(stranding, "AFTER_SILENCE_S", 3600)
    monkeypatch.setattr(fetch_requests, "LONGEST_BYPASS_REST_S", 0)
    checks = answer_checks(scene, Answer.INTERRUPTED, Answer.UNHEARD, Answer.HELPED)
    await give(scene, chain, chain[-2], "passed", 600)
    await eventually(lambda: len(checks) == 3)
    assert not await is_overdue(scene)


@pytest.mark.parametrize("pages", [1, 2, 3])
async def test_a_walk_may_be_longer_than_what_is_remembered_of_it(scene, chain, monkeypatch, pages):
    monkeypatch.setattr(long_walk, "REMEMBERED_PAGES", pages)
    monkeypatch.setattr(long_gaps, "MAX_PAGES", pages)
    assert await walk(scene, chain, size=1) is Page.TAKEN
    await scene.reaches(chain[-1])
    assert await last_events(scene, len(chain)) == (chain, [])


async def test_the_memory_of_a_long_walk_is_small_and_its_fetches_are_few(monkeypatch):
    monkeypatch.setattr(long_walk, "REMEMBERED_PAGES", 50)
    trail, taken, sizes = [], [], []

    async def fetch(wanted):
        sizes.append(len(trail))
        return [wanted]

    async def take(wanted, *_):
        if int(wanted) > len(taken):
            return Page.LACKS_PARENTS, {str(int(wanted) - 1): wanted}
        taken.append(int(wanted))
        return Page.TAKEN, {}

    assert await long_walk.walk("2000", "2001", fetch, take, trail) is Page.TAKEN
    assert taken == list(range(2001))
    assert max(sizes) <= 100 and len(sizes) <= 3 * len(taken)


async def test_a_walk_that_waits_for_space_goes_on_where_it_stopped(scene, chain, monkeypatch):
    monkeypatch.setattr(long_gaps, "AFTER_SILENCE_S", 3600)
    trail, asked = [], []
    assert await walk(scene, chain[1:], trail) is Page.MUST_WAIT
    assert await walk(scene, chain[1:], trail, asked) is Page.MUST_WAIT
    assert set(asked) <= {event.event_id for event in chain[: HELD + 2]}
    await scene.push("a.test", chain[0])
    await is_shown(scene, chain[HELD])
    assert await walk(scene, chain[1:], trail) is Page.TAKEN
    await scene.reaches(chain[-1])
    assert await last_events(scene, len(chain)) == (chain, [])


async def test_an_event_that_came_during_the_wait_is_met_before_giving_up(
    scene, chain, monkeypatch
):
    trail = []
    with monkeypatch.context() as patch:
        patch.setattr(long_gaps, "AFTER_SILENCE_S", 3600)
        assert await walk(scene, chain[1:], trail) is Page.MUST_WAIT
    await scene.push("a.test", chain[7])
    backlog = await in_room(scene, backlog_of)
    backlog.note_overdue(backlog.holes[chain[0].event_id])
    assert await walk(scene, chain[1:], trail) is Page.DEAD_END
    assert backlog.waiters[chain[7].event_id].leads_to == (chain[-2].event_id,)
