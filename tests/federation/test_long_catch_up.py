"""A backlog reaches a server that answers first, and prunes its queue as Synapse does."""
# ruff: noqa: F811

import asyncio
from functools import partial
from itertools import count

import orjson
import pytest

from cairn.federation.client import REQUESTS_AT_ONCE, FederationClient
from cairn.federation.send.front import blame, destination, replay
from cairn.federation.send.front.sender import Sender
from cairn.federation.send.shard import catch_up, refusals
from cairn.federation.send.shard.catch_up import PAGE_EVENTS
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.outbox.debts import DEBTS
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.registry import require_room
from cairn.runtime import clock
from cairn.runtime.clock import now_ms
from tests.federation.pulling_peer import PEER, peer  # noqa: F401
from tests.federation.test_own_outages import rig, skip  # noqa: F401
from tests.federation.test_undelivered import is_caught_up, uncut, write_off
from tests.rigs.time_passing import pass_time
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


def queue_of(front):
    return front.service(Sender)._assignment._destinations[PEER]


@pytest.fixture
def short_silence(monkeypatch):
    monkeypatch.setattr(replay, "SILENCE_S", 0.1)
    monkeypatch.setattr(replay, "PROMPT_S", 0.1)


@pytest.mark.parametrize("event_status", [None, 502])
@pytest.mark.parametrize("is_cut", [False, True])
async def test_it_pulls_most_of_a_debt_and_stores_all_in_order(rig, peer, is_cut, event_status):
    """Other senders keep its queue full, so it would drop any event that another cites."""
    room_id, peer.most_queued, peer.event_status = await miss(rig.local, peer), 0, event_status
    if is_cut:
        await rig.local.call(compact_room, room_id)
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES
    assert peer.pushed < len(BODIES) / 4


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

    monkeypatch.setattr(replay, "ROOMS_AT_ONCE", 1)
    monkeypatch.setattr(replay, "SILENCE_S", 3600)
    monkeypatch.setattr(OutboundLog, "add_pdu", lambda *_: True)
    await miss(rig.local, peer)
    peer.is_working.clear()
    peer.start_sender()
    await eventually(lambda: peer.queue)
    await write_off(rig.local, quiet := await rig.local.on_shard(0, talk))
    await eventually(lambda: quiet.event.event_id in peer.queue)


async def test_of_what_other_senders_gave_it_only_the_outliers_are_pushed(rig, peer, short_silence):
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
    peer.knows_dates, peer.outliers, peer.when_sent = True, {entries[5].event.event_id}, drop_once
    del peer.stored[entries[5].event.event_id]
    await write_off(rig.local, entries[0])
    peer.start_sender()
    assert sorted(await has_stored(rig, peer, BODIES[:50])) == sorted(BODIES[:50])
    assert peer.pushed == 2  # With the room's tip.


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
    await miss(rig.local, peer)
    peer.lost_answers = {lost}
    peer.start_sender()
    assert sorted(await has_stored(rig, peer, BODIES)) == sorted(BODIES)


async def test_a_server_that_cannot_reach_us_is_pushed_everything(rig, peer, short_silence):
    await miss(rig.local, peer)
    peer.can_pull = False
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES


@pytest.mark.parametrize("event_status", [None, 404, 502])
async def test_so_is_one_that_never_pulls(rig, peer, short_silence, event_status):
    await miss(rig.local, peer)
    peer.can_pull = peer.needs_parents = False
    peer.event_status = event_status
    peer.start_sender()
    assert sorted(await has_stored(rig, peer, BODIES)) == sorted(BODIES)


async def test_a_queue_that_keeps_filling_does_not_start_the_waits_again(rig, peer, short_silence):
    def fill_the_queue():
        queue_of(front).write_off_soon("too much is waiting for it")
        return is_caught_up(rig.local)

    await miss(rig.local, peer)
    peer.is_working.clear()
    peer.event_status, front = 502, peer.start_sender()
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

    monkeypatch.setattr(replay, "TRIES", 1000)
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


@pytest.mark.parametrize("cause", ["a refusal", "a hang", "a dead sender"])
async def test_a_long_queue_becomes_a_debt(rig, peer, monkeypatch, skip, cause):
    async def hold_until_all_is_queued(transaction):
        del peer.when_sent
        await eventually(lambda: len(queue_of(front).pdus) == len(LIVE))
        if cause == "a hang":
            skip(3, is_running=True)
        if cause == "a dead sender":
            monkeypatch.setattr(destination, "now_ms", lambda: now_ms() + 11_000)
        return 503 if cause == "a refusal" else None

    peer.when_sent, front = hold_until_all_is_queued, peer.start_sender()
    peer.is_working.clear()
    await say_live(rig.local, peer, LIVE)
    await eventually(lambda: peer.asked or peer.pushed == len(LIVE))
    peer.is_working.set()
    assert await has_stored(rig, peer, LIVE) == LIVE


@pytest.fixture
def nothing_is_late(monkeypatch):
    """However slow the machine."""
    monkeypatch.setattr(blame, "PROMPT_S", 3600)
    monkeypatch.setattr(destination, "SILENCE_S", 3600)


async def test_a_burst_goes_to_a_prompt_server_with_no_question(rig, peer, nothing_is_late):
    peer.most_queued, peer.event_status = 10_000, 404
    peer.start_sender()
    await say_live(rig.local, peer, LIVE)
    assert await has_stored(rig, peer, LIVE) == LIVE
    assert (peer.asked, peer.pulls, peer.pushed) == (0, 0, len(LIVE))


async def test_what_it_drops_of_a_burst_is_sent_again(rig, peer, monkeypatch, nothing_is_late):
    peer.is_working.clear()
    peer.start_sender()
    await say_live(rig.local, peer, LIVE)
    await eventually(lambda: peer.pushed == len(LIVE))
    peer.is_working.set()
    await eventually(lambda: LIVE[-1] in peer.bodies())
    assert peer.bodies() == LIVE[-11:]
    pass_time(monkeypatch, refusals.FIRST_REST_MS / 1000)
    await rig.local.on_shard(0, refusals.try_again)
    assert await has_stored(rig, peer, LIVE) == LIVE[-11:] + LIVE[:-11]


async def test_so_is_what_it_drops_just_before_a_replay(rig, peer, nothing_is_late):
    async def fail_halfway(transaction):
        if peer.pushed >= len(LIVE) / 2:
            del peer.when_sent
            await eventually(lambda: peer.pushed + len(queue_of(front).pdus) == len(LIVE))
            return 503
        return None

    peer.when_sent, front = fail_halfway, peer.start_sender()
    peer.is_working.clear()
    await say_live(rig.local, peer, LIVE)
    await eventually(lambda: peer.asked)
    peer.is_working.set()
    assert sorted(await has_stored(rig, peer, LIVE)) == sorted(LIVE)


@pytest.mark.parametrize("gap", ["short", "long", "compacted"])
async def test_so_is_what_it_drops_after_being_stuck_for_all_our_tries(
    rig, peer, monkeypatch, short_silence, gap
):
    room_id = await miss(rig.local, peer)
    peer.is_working.clear()
    peer.start_sender()
    await eventually(lambda: is_caught_up(rig.local))
    if gap == "long":
        monkeypatch.setattr(catch_up, "MAX_SCANNED", 50)
    if gap == "compacted":
        await rig.local.call(compact_room, room_id)
    peer.is_working.set()
    await eventually(lambda: not peer.queue)
    pass_time(monkeypatch, refusals.FIRST_REST_MS / 1000)
    await rig.local.on_shard(0, refusals.try_again)
    assert sorted(await has_stored(rig, peer, BODIES)) == sorted(BODIES)


async def test_another_event_of_the_same_date_is_no_proof(rig, peer, monkeypatch, short_silence):
    with monkeypatch.context() as patch:
        patch.setattr(clock, "wall_s", partial(float, clock.wall_s()))
        await miss(rig.local, peer)
    peer.knows_dates, peer.lost_answers = True, {4}
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES


async def test_events_that_it_rejects_do_not_end_the_pacing(
    rig, peer, monkeypatch, short_silence, caplog
):
    with monkeypatch.context() as patch:
        patch.setattr(clock, "wall_s", count(clock.wall_s() - 60, 0.002).__next__)
        await miss(rig.local, peer)
    peer.knows_dates, peer.rejected = True, BODIES[::3]
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES
    assert "shows nothing" not in caplog.text


async def test_questions_leave_room_for_members_requests(rig, peer, monkeypatch, short_silence):
    """A claim of keys that waited behind them would time out, and its device get no room key."""

    async def slowly(*args, answer=FederationClient.call_raw, **options):
        open_requests.append(open_requests[-1] + 1)
        await asyncio.sleep(0.001)
        open_requests.append(open_requests[-1] - 1)
        return await answer(*args, **options)

    await miss(rig.local, peer)
    open_requests, peer.can_pull = [0], False
    monkeypatch.setattr(FederationClient, "call_raw", slowly)
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES
    assert 1 < max(open_requests) < REQUESTS_AT_ONCE
