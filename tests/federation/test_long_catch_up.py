"""A backlog reaches a server that answers first, and prunes its queue as Synapse does."""
# ruff: noqa: F811

import asyncio
from contextlib import contextmanager
from functools import partial, wraps
from itertools import count, cycle

import orjson
import pytest

from cairn.federation.client import REQUESTS_AT_ONCE, FederationClient
from cairn.federation.send.front import destination, window
from cairn.federation.send.front.questions import Questions
from cairn.federation.send.front.sender import Sender
from cairn.federation.send.shard import absences, catch_up, refusals
from cairn.federation.send.shard.catch_up import PAGE_EVENTS
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.outbox import debts
from cairn.rooms.outbox.debts import DEBTS
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.outbox.outbound_rows import Pdu
from cairn.rooms.registry import require_room
from cairn.runtime import clock
from cairn.runtime.clock import now_ms
from tests.federation.pulling_peer import EXACT, PEER, QUESTIONS, peer  # noqa: F401
from tests.federation.test_own_outages import is_trimmed, rig  # noqa: F401
from tests.federation.test_undelivered import is_caught_up, uncut, write_off
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say

BODIES = [str(number) for number in range(120)]
LIVE = [f"live {number}" for number in range(300)]


async def miss(local, peer, bodies=BODIES, others=0):
    first = (await uncut(local, bodies, others))[0]
    peer.has_joined(first.event)
    await write_off(local, first)
    return first.event.room_id


async def say_live(local, peer, bodies, room_id=None):
    def talk(shard):
        if room_id:
            return [say(require_room(shard, room_id), body) for body in bodies]
        room = new_room(shard, name="live")
        receive(room, Branch(room).member(f"@bob:{PEER}"))
        peer.has_joined(say(room, bodies[0]).event)
        return [say(room, body) for body in bodies[1:]]

    await local.on_shard(0, talk)


async def has_stored(rig, peer, bodies):
    await eventually(lambda: len(peer.bodies()) >= len(bodies))
    await eventually(lambda: is_caught_up(rig.local))
    assert await rig.local.on_shard(0, lambda shard: list(DEBTS.under(shard))) == []
    return peer.bodies()


@contextmanager
def distinct_dates():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(clock, "wall_s", count(clock.wall_s() - 60, 0.002).__next__)
        yield


def queue_of(front):
    return front.service(Sender)._assignments[0]._destinations[PEER]


@pytest.fixture
def short_silence(monkeypatch):
    monkeypatch.setattr(window, "RESEND_S", 0.05)


@pytest.fixture
def try_again(rig, monkeypatch):
    """Has the shard hand back what was set aside, until these are stored and nothing is owed."""

    async def until_stored(peer, bodies):
        async def has_all():
            is_idle = await is_trimmed(rig) and await is_caught_up(rig.local)
            is_owed = await rig.local.on_shard(0, lambda shard: any(DEBTS.under(shard)))
            if is_owed or len(peer.bodies()) < len(bodies):
                await rig.local.on_shard(0, refusals.try_again)
                return False
            return is_idle

        await eventually(has_all)
        return await has_stored(rig, peer, bodies)

    monkeypatch.setattr(refusals, "LONGEST_REST_MS", 0)
    return until_stored


@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize("software", ["Synapse", "Other"])
async def test_a_debt_is_pushed_once_and_in_order(rig, peer, is_cut, software):
    """This server would take a child before its parent, and fetches nothing."""
    room_id, peer.software = await miss(rig.local, peer, BODIES[:90]), software
    peer.can_pull = peer.needs_parents = False
    if is_cut:
        await rig.local.call(compact_room, room_id)
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES[:90]) == BODIES[:90]
    assert peer.pushed == 90


@pytest.mark.parametrize("others", [1, 3, 12])
async def test_other_servers_events_between_ours_hide_none(rig, peer, others):
    await miss(rig.local, peer, BODIES[:70], others)
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES[:70]) == BODIES[:70]


async def test_live_events_follow_their_rooms_debt_and_other_rooms_do_not_wait(rig, peer):
    room_id = await miss(rig.local, peer)
    peer.is_working.clear()
    peer.start_sender()
    await eventually(lambda: peer.queue)
    await say_live(rig.local, peer, LIVE, room_id)
    await say_live(rig.local, peer, ["elsewhere"])
    await eventually(lambda: any(p["room_id"] != room_id for p in peer.queue.values()))
    assert len(peer.queue) <= PAGE_EVENTS + 1
    peer.is_working.set()
    stored = await has_stored(rig, peer, [*BODIES, *LIVE, "elsewhere"])
    assert [body for body in stored if body != "elsewhere"] == BODIES + LIVE


async def test_a_short_debt_does_not_wait_for_a_turn_among_long_ones(rig, peer, monkeypatch):
    def talk(shard):
        receive(room := new_room(shard, name="quiet"), Branch(room).member(f"@bob:{PEER}"))
        return say(room, "elsewhere")

    monkeypatch.setattr(destination, "LONG_REPLAYS", 1)
    monkeypatch.setattr(OutboundLog, "add_pdu", lambda *_: True)
    await miss(rig.local, peer)
    peer.is_working.clear()
    peer.start_sender()
    await eventually(lambda: peer.queue)
    await write_off(rig.local, quiet := await rig.local.on_shard(0, talk))
    await eventually(lambda: quiet.event.event_id in peer.queue)


@pytest.mark.parametrize("hidden", [set(), {"event", "timestamp_to_event"}])
async def test_of_what_other_senders_gave_it_only_the_outliers_are_pushed(
    rig, peer, short_silence, hidden
):
    """Even one that it drops the first time."""

    async def drop_once(transaction):
        del peer.when_sent
        return 200

    entries = await uncut(rig.local, BODIES[:1])
    room_id = entries[0].event.room_id
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(OutboundLog, "add_pdu", lambda *_: True)
        for body in BODIES[1:50]:
            await eventually(lambda: now_ms() > entries[-1].event.origin_server_ts)
            talk = partial(lambda body, shard: say(require_room(shard, room_id), body), body)
            entries.append(await rig.local.on_shard(0, talk))
    peer.has_joined(entries[0].event)
    peer.stored |= {each.event.event_id: orjson.loads(each.event.json) for each in entries}
    outlier = entries[5].event.event_id
    peer.outliers, peer.when_sent = {outlier: peer.stored.pop(outlier)}, drop_once
    peer.hidden = hidden
    await write_off(rig.local, entries[0])
    peer.start_sender()
    assert sorted(await has_stored(rig, peer, BODIES[:50])) == sorted(BODIES[:50])
    assert peer.pushed == 1


async def test_no_event_falls_between_the_last_page_and_the_live_queue(rig, peer):
    async def talk_on():
        said.append(f"live {len(said)}")
        await say_live(rig.local, peer, said[-1:], room_id)
        return await is_caught_up(rig.local)

    room_id, said = await miss(rig.local, peer), []
    peer.start_sender()
    await eventually(talk_on)
    assert await has_stored(rig, peer, BODIES + said) == BODIES + said


@pytest.mark.parametrize("lost", [1, 4])
async def test_a_pull_whose_answer_is_lost_pays_for_nothing(rig, peer, short_silence, lost):
    await miss(rig.local, peer, others=1)
    peer.lost_answers = {lost}
    peer.start_sender()
    assert sorted(await has_stored(rig, peer, BODIES)) == sorted(BODIES)


@pytest.mark.parametrize("others", [0, 1, 3])
async def test_a_server_that_cannot_reach_us_is_pushed_everything(rig, peer, short_silence, others):
    """That includes the parents from other servers, without which it drops our events."""
    await miss(rig.local, peer, BODIES[:40], others)
    peer.can_pull = False
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES[:40]) == BODIES[:40]


async def test_so_it_is_for_one_live_event(rig, peer, monkeypatch, short_silence):
    """However many ancestors it lacks."""
    monkeypatch.setattr(window, "MAX_ANCESTORS", 40)
    monkeypatch.setattr(window, "TRIES", 2)
    [first] = await uncut(rig.local, ["first"], others=100)
    peer.stored[first.event.event_id], peer.can_pull = {"content": {}}, False
    peer.start_sender()
    await say_live(rig.local, peer, ["live"], first.event.room_id)
    assert await has_stored(rig, peer, ["live"]) == ["live"]


async def test_no_ancestor_from_before_its_join_is_pushed(rig):
    """Its clients would take old messages for new ones."""
    first, second = await uncut(rig.local, ["first", "second"])
    names = first.event.room_id, PEER, [second.event.event_id]
    ancestors = await rig.local.call(catch_up.ancestors_of, *names)
    assert [pdu.number for pdu in ancestors] == [first.number]


@pytest.mark.parametrize("outages", [[502], [404, None]])
async def test_an_outage_of_its_answers_is_no_delivery(
    rig, peer, short_silence, try_again, outages
):
    async def change(transaction):
        peer.hidden_status = next(statuses)
        peer.hidden = set(QUESTIONS) if peer.hidden_status else set()

    statuses, peer.when_sent, peer.ignored = cycle(outages), change, ["a"]
    await say_live(rig.local, peer, ["a"])
    peer.start_sender()
    await eventually(lambda: is_trimmed(rig))
    statuses, peer.ignored = cycle([None]), ()
    assert await try_again(peer, ["a"]) == ["a"]


@pytest.mark.parametrize(("status", "also"), [(403, []), (404, []), (404, ["version"])])
async def test_a_synapse_that_refuses_all_questions_is_not_waited_for(
    rig, peer, monkeypatch, status, also
):
    monkeypatch.setattr(refusals, "FIRST_REST_MS", refusals.LONGEST_REST_MS)
    await miss(rig.local, peer)
    peer.can_pull = peer.needs_parents = False
    peer.hidden, peer.hidden_status = {*QUESTIONS, *also}, status
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES
    assert peer.pushed == len(BODIES)
    assert await rig.local.on_shard(0, lambda s: len(list(debts.DOUBTS.under(s)))) == len(BODIES)


async def test_a_nameless_server_whose_answers_are_not_synapses_gets_each_event_once(rig, peer):
    await miss(rig.local, peer)
    peer.can_pull = peer.needs_parents = False
    peer.hidden, peer.software = {"version", *QUESTIONS}, "Other"
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES
    assert peer.pushed == len(BODIES)


async def test_one_that_falls_silent_before_giving_its_name_stays_owed(
    rig, peer, short_silence, try_again
):
    peer.is_silent, peer.ignored = True, ["a"]
    peer.start_sender()
    await say_live(rig.local, peer, ["a"])
    await eventually(lambda: peer.pushed > window.FEW_TRIES + 1)
    assert not peer.asked
    peer.is_silent, peer.ignored = False, ()
    assert await try_again(peer, ["a"]) == ["a"]


@pytest.mark.parametrize("status", [404, 502])
async def test_a_queue_that_keeps_filling_does_not_start_the_waits_again(
    rig, peer, short_silence, status
):
    def fill_the_queue():
        queue_of(front).write_off_soon("too much is waiting for it")
        return is_caught_up(rig.local)

    await miss(rig.local, peer)
    peer.is_working.clear()
    peer.hidden, peer.hidden_status, front = set(QUESTIONS), status, peer.start_sender()
    await eventually(lambda: peer.queue)
    queue_of(front)._transmitter.conduct.is_excused = lambda waiting: False
    await eventually(fill_the_queue)


@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize("sender_dies", [False, True])
async def test_a_server_that_is_stuck_loses_nothing(
    rig, peer, monkeypatch, short_silence, sender_dies, is_cut
):
    def talk(shard):
        with (room := require_room(shard, room_id)).writing():
            room.send(ADA, "m.room.redaction", {"redacts": "$secret"})
        for body in LIVE[:40]:
            say(room, body)

    monkeypatch.setattr(window, "TRIES", 1000)
    monkeypatch.setattr(OutboundLog, "add_pdu", lambda *_: True)
    room_id = await miss(rig.local, peer)
    await rig.local.on_shard(0, talk)
    if is_cut:
        await rig.local.call(compact_room, room_id)
    peer.is_working.clear()
    first = peer.start_sender()
    await eventually(lambda: peer.pushed > 120)
    if sender_dies:
        first.stop()
        await rig.local.reopen(0)
        peer.start_sender()
    peer.is_working.set()
    assert await has_stored(rig, peer, BODIES + LIVE[:40]) == BODIES + LIVE[:40]
    assert {"redacts": "$secret"} in peer.contents()


@pytest.mark.parametrize("only", [None, *QUESTIONS])
async def test_a_burst_goes_no_faster_than_it_is_stored(rig, peer, monkeypatch, only):
    """Whichever one question its proxy lets through. It fetches nothing, so gives no other sign."""
    monkeypatch.setattr(refusals, "FIRST_REST_MS", refusals.LONGEST_REST_MS)
    peer.can_pull = peer.needs_parents = False
    peer.hidden = {"version", *QUESTIONS} - {only} if only else set()
    peer.is_working.clear()
    with distinct_dates():
        await say_live(rig.local, peer, BODIES)
    peer.start_sender()
    await eventually(lambda: peer.asked > 8 or peer.pushed == len(BODIES))
    peer.is_working.set()
    await eventually(lambda: is_trimmed(rig))
    in_doubt = 0 if only in (None, *EXACT) else 1 if only == "backfill" else len(BODIES)
    assert (peer.bodies(), peer.pushed) == (BODIES, len(BODIES) + in_doubt)


async def test_a_burst_goes_to_other_software_with_no_question(rig, peer):
    peer.most_queued, peer.software = 10_000, "Other"
    peer.start_sender()
    await say_live(rig.local, peer, LIVE)
    assert await has_stored(rig, peer, LIVE) == LIVE
    assert (peer.asked, peer.pulls, peer.pushed) == (0, 0, len(LIVE))


@pytest.mark.parametrize("fault", [None, "a dead sender", "a cut", "a write-off"])
async def test_what_others_bursts_make_it_drop_is_sent_again(
    rig, peer, monkeypatch, short_silence, fault
):
    """It stores the newest, so that one's presence proves nothing about the others."""
    monkeypatch.setattr(window, "TRIES", 10_000)
    peer.most_queued, peer.can_pull, peer.needs_parents = 0, False, False
    peer.is_working.clear()
    front = peer.start_sender()
    await say_live(rig.local, peer, bodies := LIVE[:10])
    await eventually(lambda: peer.asked and len(peer.queue) == len(bodies))
    if fault == "a dead sender":
        front.stop()
        await rig.local.reopen(0)
        peer.start_sender()
    elif fault == "a cut":
        await rig.local.call(compact_room, next(iter(peer.queue.values()))["room_id"])
    elif fault:
        await eventually(queue_of(front)._transmitter.conduct.is_the_slower)
        queue_of(front).write_off_soon("the outbound log is full")
        await eventually(lambda: is_trimmed(rig))
    peer.is_working.set()
    assert sorted(await has_stored(rig, peer, bodies)) == bodies


@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize("is_live", [False, True])
async def test_so_is_what_it_drops_after_being_stuck_for_all_our_tries(
    rig, peer, monkeypatch, try_again, is_live, is_cut
):
    peer.can_pull = peer.needs_parents = False
    peer.is_working.clear()
    with monkeypatch.context() as patch:
        patch.setattr(window, "RESEND_S", 0)
        await (say_live if is_live else miss)(rig.local, peer, BODIES)
        first = peer.start_sender()
        await eventually(lambda: is_trimmed(rig))
        await eventually(lambda: is_caught_up(rig.local))
    first.stop()
    await rig.local.reopen(0)
    if is_cut:
        await rig.local.call(compact_room, next(iter(peer.queue.values()))["room_id"])
    peer.is_working.set()
    await eventually(lambda: not peer.queue)
    assert peer.bodies() == BODIES[-1:]
    peer.start_sender()
    assert await try_again(peer, BODIES) == BODIES[-1:] + BODIES[:-1]


async def test_an_event_that_it_will_not_store_holds_up_no_other(
    rig, peer, short_silence, try_again
):
    """Its next try falls due while the replay still runs."""

    async def hand_back(transaction):
        await rig.local.on_shard(0, refusals.try_again)

    await miss(rig.local, peer)
    peer.can_pull = peer.needs_parents = False
    peer.ignored, peer.when_sent = BODIES[:1], hand_back
    peer.start_sender()
    await eventually(lambda: peer.bodies() == BODIES[1:])
    del peer.when_sent
    await eventually(lambda: is_caught_up(rig.local))
    peer.ignored = ()
    assert await try_again(peer, BODIES) == BODIES[1:] + BODIES[:1]


@pytest.mark.parametrize("just_before", [debts.end_replay, absences.caught_up])
async def test_the_end_of_a_replay_erases_no_newer_debt(rig, peer, monkeypatch, just_before):
    """While lanes change hands, a second sender can write the server off."""

    def cross(shard, *arguments, real=just_before.function):
        monkeypatch.setattr(just_before, "function", real)
        debts.owe(shard, 0, PEER, {room_id: say(require_room(shard, room_id), "b").number})
        absences.write_off(shard, PEER, {room_id: None}, [])
        return real(shard, *arguments)

    monkeypatch.setattr(OutboundLog, "add_pdu", lambda *_: True)
    room_id = await miss(rig.local, peer, ["a"])
    monkeypatch.setattr(just_before, "function", wraps(just_before.function)(cross))
    peer.start_sender()
    await eventually(lambda: is_caught_up(rig.local))
    await eventually(lambda: not peer.queue)
    assert peer.bodies() == ["a", "b"]


async def test_a_rooms_tip_does_not_overtake_the_log(rig, peer, monkeypatch):
    room_id = (await uncut(rig.local, ["first"]))[0].event.room_id
    await say_live(rig.local, peer, ["a", "b"], room_id)
    assert (await rig.local.call(catch_up.missed_events, room_id, PEER, 0, 0)).tips == []


async def test_another_event_of_the_same_date_is_no_proof(rig, peer, monkeypatch, short_silence):
    with monkeypatch.context() as patch:
        patch.setattr(clock, "wall_s", partial(float, clock.wall_s()))
        await miss(rig.local, peer, BODIES[:10])
    peer.most_queued, peer.can_pull, peer.needs_parents = 5, False, False
    peer.start_sender()
    assert sorted(await has_stored(rig, peer, BODIES[:10])) == BODIES[:10]


async def test_events_that_it_rejects_are_not_sent_again(rig, peer, short_silence):
    with distinct_dates():
        await miss(rig.local, peer)
    peer.rejected = BODIES[::3]
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES
    assert peer.pushed == len(BODIES)


async def test_an_outlier_is_noticed_though_questions_queue(rig, peer):
    entries = await uncut(rig.local, BODIES[:9])
    peer.stored |= {each.event.event_id: orjson.loads(each.event.json) for each in entries}
    peer.has_joined(entries[0].event)
    outlier = entries[4].event.event_id
    peer.outliers = {outlier: peer.stored.pop(outlier)}
    del peer.stored[entries[6].event.event_id]
    pdus = [Pdu(each.event, "12", number=each.number) for each in entries[1:]]
    questions = Questions(peer.start_sender(), PEER)
    questions.turns.locked = partial(next, iter([True]), False)
    assert await questions.lacking(pdus) == [pdus[3], pdus[5]]


async def test_an_event_costs_one_question(rig, peer, monkeypatch):
    async def until_stored(pause_s):
        await eventually(lambda: not peer.queue)

    monkeypatch.setattr(window, "_pause", until_stored)
    with distinct_dates():
        await say_live(rig.local, peer, ["a"])
    peer.start_sender()
    await eventually(lambda: is_trimmed(rig))
    assert (peer.bodies(), peer.asked) == (["a"], 1)


async def test_questions_leave_room_for_members_requests(rig, peer, monkeypatch, short_silence):
    """A claim of keys that waited behind them would time out, and its device get no room key."""

    async def slowly(*args, answer=FederationClient.call_raw, **options):
        open_requests.append(open_requests[-1] + 1)
        await asyncio.sleep(0.001)
        open_requests.append(open_requests[-1] - 1)
        return await answer(*args, **options)

    await miss(rig.local, peer)
    open_requests, peer.can_pull, peer.hidden = [0], False, {"backfill"}
    monkeypatch.setattr(FederationClient, "call_raw", slowly)
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES
    assert 1 < max(open_requests) < REQUESTS_AT_ONCE
