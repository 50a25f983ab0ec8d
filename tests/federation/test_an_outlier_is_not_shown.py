"""A Synapse holds one of our messages outside its timeline. It refuses the exact questions while
it finishes a join, or its proxy does, and `/backfill` or `/event_auth` counts the message.
"""
# ruff: noqa: F811

import orjson
import pytest

from cairn.federation.errors import Refused
from cairn.federation.send.front import replay
from cairn.federation.send.shard import doubts, refusals
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.outbox import undelivered
from cairn.rooms.outbox.debts import DOUBTS
from tests.federation.pulling_peer import EXACT, PEER, QUESTIONS, peer  # noqa: F401
from tests.federation.test_long_catch_up import (  # noqa: F401
    BODIES,
    distinct_dates,
    say_live,
    short_silence,
    try_again,
)
from tests.federation.test_own_outages import (
    is_trimmed,
    rig,  # noqa: F401
)
from tests.federation.test_undelivered import is_caught_up, missed, uncut, write_off
from tests.rigs.time_passing import pass_time
from tests.rigs.waiting import eventually

STILL_JOINING = {"errcode": "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE"}


@pytest.mark.parametrize("cause", ["a join", "a proxy"])
async def test_a_replay_pushes_an_outlier(rig, peer, short_silence, cause):
    def while_joining(uri, body, answer=peer.answer):
        is_open = any(part in uri for part in ("/version", "/backfill/", "/get_missing_events/"))
        if not is_open and refusals:
            raise Refused(PEER, 403, refusals.pop())
        return answer(uri, body)

    refusals = [STILL_JOINING] * 40
    with distinct_dates():
        [entry] = await uncut(rig.local, ["a"])
    peer.has_joined(entry.event)
    peer.outliers = {entry.event.event_id: orjson.loads(entry.event.json)}
    if cause == "a join":
        peer.answer = while_joining
    else:
        peer.hidden = {"timestamp_to_event", "state_ids", "state"}
    await write_off(rig.local, entry)
    peer.start_sender()
    await eventually(lambda: is_caught_up(rig.local))
    await eventually(lambda: not peer.queue)
    assert peer.bodies() == ["a"]


async def test_an_outlier_whose_pushes_are_dropped_stays_owed_through_a_long_join(
    rig, peer, short_silence, try_again
):
    def while_joining(uri, body, answer=peer.answer):
        if any(part in uri for part in ("/version", "/backfill/", "/get_missing_events/")):
            return answer(uri, body)
        raise Refused(PEER, 403, STILL_JOINING)

    with distinct_dates():
        [entry] = await uncut(rig.local, ["a"])
    peer.has_joined(entry.event)
    peer.outliers = {entry.event.event_id: orjson.loads(entry.event.json)}
    peer.answer, peer.ignored = while_joining, ["a"]
    await write_off(rig.local, entry)
    peer.start_sender()
    await eventually(lambda: is_caught_up(rig.local))
    del peer.answer
    peer.ignored = ()
    assert await try_again(peer, ["a"]) == ["a"]


def hold_as_outliers(peer, entries):
    peer.has_joined(entries[0].event)
    peer.outliers = {each.event.event_id: orjson.loads(each.event.json) for each in entries}
    peer.hidden = set(EXACT)


def has_no_doubts(rig):
    return rig.local.on_shard(0, lambda shard: not any(DOUBTS.under(shard)))


async def doubt(rig, bodies):
    entries = await uncut(rig.local, bodies)
    room_id = entries[0].event.room_id
    await rig.local.call(doubts.note_doubts, room_id, PEER, [each.number for each in entries])
    return room_id, entries


async def test_a_hidden_outlier_survives_one_dropped_push(rig, peer, short_silence):
    async def drop_one_push(transaction):
        if orjson.loads(transaction.body)["pdus"]:
            del peer.when_sent
        return 200

    hold_as_outliers(peer, entries := await uncut(rig.local, ["a"]))
    peer.when_sent = drop_one_push
    await write_off(rig.local, entries[0])
    peer.start_sender()
    await eventually(lambda: is_caught_up(rig.local))
    await eventually(lambda: not peer.queue)
    assert peer.bodies() == ["a"]


@pytest.mark.parametrize("only", ["event_auth", "event", "backfill"])
@pytest.mark.parametrize("is_cut", [False, True])
async def test_it_stays_owed_until_an_exact_answer(
    rig, peer, monkeypatch, short_silence, try_again, only, is_cut
):
    async def after_a_try(condition):
        await rig.local.on_shard(0, refusals.try_again)
        return condition

    async def is_paid():
        return await after_a_try(await has_no_doubts(rig))

    monkeypatch.setattr(doubts, "FIRST_REST_MS", 1)
    hold_as_outliers(peer, entries := await uncut(rig.local, ["a"], others=20))
    peer.hidden, peer.ignored, peer.can_pull = set(QUESTIONS) - {only}, ["a"], False
    peer.needs_parents = False
    await write_off(rig.local, entries[0])
    first = peer.start_sender()
    await eventually(lambda: is_caught_up(rig.local))
    first.stop()
    await rig.local.reopen(0)
    if is_cut:
        await rig.local.on_shard(0, undelivered.RETURNS.delete_under)
        assert (await rig.local.call(compact_room, entries[0].event.room_id)).checkpoint
        await rig.local.on_shard(0, undelivered.drop_delivered)
    peer.start_sender()
    pushed = peer.pushed
    await eventually(lambda: after_a_try(peer.pushed > pushed))
    peer.ignored = ()
    await eventually(lambda: after_a_try(peer.bodies() == ["a"]))
    peer.hidden = set()
    await eventually(is_paid)


async def test_live_events_do_not_wait_for_repeats(rig, peer, monkeypatch, try_again):
    async def has_begun():
        await rig.local.on_shard(0, refusals.try_again)
        return peer.pushed

    monkeypatch.setattr(doubts, "FIRST_REST_MS", 0)
    monkeypatch.setattr(replay, "BLIND_S", 3600)
    room_id, entries = await doubt(rig, BODIES)
    hold_as_outliers(peer, entries)
    peer.ignored, peer.can_pull, peer.needs_parents = BODIES, False, False
    peer.start_sender()
    await eventually(has_begun)
    await say_live(rig.local, peer, ["live"], room_id)
    await eventually(lambda: peer.bodies() == ["live"])
    await eventually(lambda: is_trimmed(rig))


async def test_repeats_grow_rare_and_end_after_30_days(rig, monkeypatch):
    (room_id, [entry]), hours_pushed = await doubt(rig, ["a"]), []
    for hour in range(6, 31 * 24, 6):
        pass_time(monkeypatch, hour * 3600)
        if await rig.local.call(doubts.due_doubts, room_id, PEER, 0):
            await rig.local.call(doubts.note_doubts, room_id, PEER, [entry.number])
            hours_pushed.append(hour)
    assert len(hours_pushed) in (6, 7)
    assert await has_no_doubts(rig)


async def test_copies_in_doubt_give_way_to_unsent_ones(rig):
    def count(shard):
        return len(list(undelivered.COPIES.under(shard, room_id)))

    room_id, _ = await doubt(rig, BODIES[:20])
    await rig.local.call(compact_room, room_id)
    assert await rig.local.on_shard(0, count) >= 19
    await missed(rig.local, ["x" * 5000] * 100, "busy")
    assert await rig.local.on_shard(0, count) == 0
