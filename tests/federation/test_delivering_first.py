"""Live events go at once, and those that only await their question hold nothing up."""
# ruff: noqa: F811

import asyncio

import orjson
import pytest

from cairn.federation.client import FederationClient
from cairn.federation.send.front import blame, questions, window
from cairn.federation.send.front.sender import Sender
from cairn.federation.send.shard import refusals
from cairn.federation.send.shard.pulls import answer_pull
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.outbox import undelivered
from cairn.rooms.outbox.debts import DOUBTS
from cairn.rooms.outbox.outbound_log import CURSORS, OutboundLog
from cairn.rooms.registry import require_room
from cairn.services.membership.shard.joining import is_unsent
from tests.federation.pulling_peer import PEER, QUESTIONS, peer  # noqa: F401
from tests.federation.test_events_never_shown import we_leave
from tests.federation.test_long_catch_up import (  # noqa: F401
    BODIES,
    has_stored,
    miss,
    queue_of,
    say_live,
    short_silence,
)
from tests.federation.test_one_question_for_many_events import THIRD, talk
from tests.federation.test_own_outages import (  # noqa: F401
    OVER_THE_SHARE,
    is_absent,
    is_trimmed,
    log,
    rig,
)
from tests.rigs.waiting import eventually


@pytest.fixture
def distant_audit(peer, monkeypatch):
    monkeypatch.setattr(window, "AUDIT_S", 3600)


async def unconfirmed(rig, peer, bodies=BODIES[:20]):
    """Until the server has stored them, and the shard knows that it has acknowledged them."""

    async def is_sent():
        return not await rig.local.call(is_unsent, room_id, PEER)

    room_id = (await talk(rig, peer, bodies, other=THIRD))[0].event.room_id
    front = peer.start_sender()
    await eventually(lambda: peer.bodies() == bodies)
    await eventually(is_sent)
    assert not await is_trimmed(rig)
    return room_id, front


async def test_events_in_turns_with_a_third_servers_wait_for_no_question(rig, peer, distant_audit):
    _, front = await unconfirmed(rig, peer)
    assert (peer.asked, front.service(Sender).backlogs()) == (0, [])


async def test_a_server_that_stores_nothing_is_sent_only_so_many_and_shows_as_behind(
    rig, peer, monkeypatch
):
    def behind():
        return [each.events for each in front.service(Sender).backlogs()]

    monkeypatch.setattr(window, "MOST_OWED_S", 0)
    peer.is_working.clear()
    await say_live(rig.local, peer, BODIES)
    front = peer.start_sender()
    await eventually(lambda: peer.asked > 3 and behind() == [len(BODIES)])
    assert peer.pushed == window.LEAD_EVENTS


async def test_a_rejoin_waits_until_our_leave_is_shown(rig, peer, distant_audit):
    room_id, _ = await unconfirmed(rig, peer)
    peer.is_working.clear()
    await rig.local.on_shard(0, lambda shard: we_leave(require_room(shard, room_id)))
    await eventually(lambda: peer.asked > 8)
    assert await rig.local.call(is_unsent, room_id, PEER)
    peer.is_working.set()
    await eventually(lambda: is_trimmed(rig))


@pytest.mark.parametrize("lost", [[], [BODIES[7]]])
async def test_a_new_sender_asks_and_repeats_only_what_was_dropped(
    rig, peer, monkeypatch, short_silence, lost
):
    async def note(transaction):
        body = orjson.loads(transaction.body)
        edus.extend(body["edus"])
        pushed.extend(text for pdu in body["pdus"] if (text := pdu["content"]["body"]) != "theirs")

    def is_taken(shard):
        return all(each.taken_by(PEER) == log_of(shard).head for each in CURSORS.get(shard))

    def log_of(shard):
        return shard.local(OutboundLog)

    edus, pushed, peer.when_sent = [], [], note
    peer.can_pull = peer.needs_parents = False
    with monkeypatch.context() as patch:
        patch.setattr(window, "AUDIT_S", 3600)
        _, first = await unconfirmed(rig, peer)
        await log(rig, [b"{}"])
        await eventually(lambda: rig.local.on_shard(0, is_taken))
        first.stop()
    peer.stored = {k: v for k, v in peer.stored.items() if v["content"].get("body") not in lost}
    await rig.local.reopen(0)
    peer.start_sender()
    await eventually(lambda: is_trimmed(rig))
    assert sorted(peer.bodies()) == sorted(BODIES[:20])
    assert (pushed, edus) == (BODIES[:20] + lost, [{}])


async def test_a_full_log_hastens_the_question_and_writes_nobody_off(
    rig, peer, monkeypatch, distant_audit, caplog
):
    monkeypatch.setattr(blame.Conduct, "is_excused", lambda self, waiting: self._server != PEER)
    await unconfirmed(rig, peer)
    await log(rig, OVER_THE_SHARE, ["d.test"])
    await eventually(lambda: peer.asked)
    await eventually(lambda: is_trimmed(rig))
    assert f"{PEER} is written off" not in caplog.text


async def test_after_a_drop_few_are_outstanding(rig, peer, short_silence):
    room_id = (await talk(rig, peer, ["first"]))[0].event.room_id
    peer.ignored = ["first"]
    peer.start_sender()
    await eventually(lambda: peer.pushed > 1)
    peer.ignored = ()
    await eventually(lambda: is_trimmed(rig))
    peer.is_working.clear()
    asked = peer.asked
    await say_live(rig.local, peer, BODIES, room_id)
    await eventually(lambda: peer.asked > asked + 3)
    assert len(peer.queue) == window.WARY_EVENTS


async def test_a_full_queue_keeps_the_order_of_all_that_is_unconfirmed(rig, peer, short_silence):
    await talk(rig, peer, BODIES)
    peer.most_queued = 0
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES


@pytest.mark.parametrize(
    ("limit", "unknown", "first"), [(10, [], 1), (10, ["$theirs"], 39), (20, [], 29)]
)
async def test_which_pulls_begin_with_our_oldest(rig, peer, limit, unknown, first):
    events = [each.event for each in await talk(rig, peer, BODIES[:50])]
    room_id, ids = events[0].room_id, [each.event_id for each in events]
    asked = room_id, PEER, [ids[0], *unknown], ids[-1:], limit, 0
    given = (await rig.local.call(answer_pull, *asked)).events
    assert [each.event_id for each in given] == ids[first : first + limit]


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize("software", ["Newcomer", "Synapse"])
async def test_a_server_that_serves_nothing_gets_all_and_only_a_synapse_keeps_copies(
    rig, peer, monkeypatch, software, is_live
):
    def kept(shard):
        undelivered.RETURNS.delete_under(shard)
        undelivered.drop_delivered(shard)
        return len([*undelivered.COPIES.under(shard), *DOUBTS.under(shard)])

    monkeypatch.setattr(refusals, "FIRST_REST_MS", refusals.LONGEST_REST_MS)
    peer.software, peer.names_events, peer.hidden = software, True, set(QUESTIONS)
    await (say_live if is_live else miss)(rig.local, peer, BODIES)
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES
    await eventually(lambda: is_trimmed(rig))
    assert await rig.local.on_shard(0, kept) == (len(BODIES) if software == "Synapse" else 0)
    await rig.local.call(compact_room, next(iter(peer.tips)))
    assert await rig.local.on_shard(0, kept) == (2 * len(BODIES) if software == "Synapse" else 0)
    assert peer.pushed == len(BODIES)


@pytest.mark.parametrize(
    ("software", "reply"),
    [("Newcomer", 403), ("Newcomer", 500), ("Newcomer", "empty"), ("Synapse", "empty")],
)
async def test_so_does_one_that_fails_or_gives_empty_lists(rig, peer, software, reply):
    def serve_nothing(uri, body, answer=peer.answer):
        if reply == "empty" and ("/backfill/" in uri or "/get_missing_events/" in uri):
            return {"pdus": [], "events": []}
        return answer(uri, body)

    peer.software, peer.names_events, peer.hidden = software, True, set(QUESTIONS)
    peer.answer, peer.hidden_status = serve_nothing, 404 if reply == "empty" else reply
    await miss(rig.local, peer)
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES


async def test_a_fork_that_is_down_behind_its_proxy_is_not_taken_for_mute(rig, peer, short_silence):
    async def go_down(transaction):
        peer.hidden = {*QUESTIONS, "version"} if peer.asked else set()

    peer.software, peer.names_events, peer.hidden_status = "Fork", True, 502
    peer.when_sent, peer.ignored = go_down, ["a"]
    await say_live(rig.local, peer, ["a"])
    peer.start_sender()
    await eventually(lambda: peer.pushed > 3)
    peer.ignored = ()
    await eventually(lambda: peer.bodies() == ["a"])


async def test_one_that_answers_again_is_asked_again(rig, peer, monkeypatch, short_silence):
    monkeypatch.setattr(questions, "MUTE_S", 0.2)
    peer.software, peer.names_events, peer.hidden = "Fork", True, set(QUESTIONS)
    room_id = (await talk(rig, peer, ["first"]))[0].event.room_id
    front = peer.start_sender()
    await eventually(lambda: is_trimmed(rig))
    peer.hidden, peer.ignored = set(), ["a"]
    await eventually(lambda: not queue_of(front)._questions.is_mute)
    pushed = peer.pushed
    await say_live(rig.local, peer, ["a"], room_id)
    await eventually(lambda: peer.pushed > pushed)
    peer.ignored = ()
    await eventually(lambda: peer.bodies() == ["first", "a"])


@pytest.mark.parametrize("rig", [{"level": 7}], indirect=True)
async def test_at_level_7_it_is_asked_soon_and_one_cursor_is_kept(rig, peer, distant_audit):
    """The shards of 0.7.0 would make a rejoin wait for every unconfirmed event."""

    async def is_behind():
        cursors = await rig.local.on_shard(0, CURSORS.get)
        return [each for each in cursors or () if each.behind]

    peer.is_working.clear()
    await say_live(rig.local, peer, BODIES[:20])
    peer.start_sender()
    assert [each.unsent for each in await eventually(is_behind)] == [None]
    peer.is_working.set()
    await eventually(lambda: is_trimmed(rig))


async def test_a_fork_is_not_trusted_after_its_proxy_gave_404s_while_it_was_down(
    rig, peer, monkeypatch, short_silence
):
    monkeypatch.setattr(questions, "BRIEF_S", 0.2)
    peer.software, peer.names_events = "Fork", True
    room_id = (await talk(rig, peer, ["first"]))[0].event.room_id
    front = peer.start_sender()
    await eventually(lambda: is_trimmed(rig))
    peer.hidden, peer.ignored = {*QUESTIONS, "version"}, ["a"]
    await say_live(rig.local, peer, ["a"], room_id)
    await eventually(lambda: queue_of(front)._questions.is_mute)
    await eventually(lambda: is_trimmed(rig))
    peer.hidden, peer.ignored = set(), ()
    await rig.local.call(compact_room, room_id)
    await rig.local.call(refusals.try_now, PEER, room_id)
    await eventually(lambda: peer.bodies() == ["first", "a"])


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize("hangs", [False, True])
async def test_other_software_that_puts_off_every_question_gets_all_and_they_stay_in_doubt(
    rig, peer, monkeypatch, hangs, is_live
):
    async def hang(self, server, method, uri, body=None, call=FederationClient.call_raw, **more):
        if hangs and not uri.endswith("/version"):
            await is_relieved.wait()
        return await call(self, server, method, uri, body, **more)

    def doubts(shard):
        return len([*DOUBTS.under(shard)])

    is_relieved = asyncio.Event()
    monkeypatch.setattr(FederationClient, "call_raw", hang)
    monkeypatch.setattr(questions, "BRIEF_S", 0.05)
    monkeypatch.setattr(questions, "MUTE_S", 3600)
    monkeypatch.setattr(refusals, "FIRST_REST_MS", refusals.LONGEST_REST_MS)
    peer.software, peer.names_events = "Newcomer", True
    peer.hidden, peer.hidden_status = set(QUESTIONS), 429
    await (say_live if is_live else miss)(rig.local, peer, BODIES)
    front = peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES
    await eventually(lambda: is_trimmed(rig))
    assert await rig.local.on_shard(0, doubts) == len(BODIES)
    if hangs:  # It was only slow.
        peer.hidden = set()
        is_relieved.set()
        await eventually(lambda: not queue_of(front)._questions.is_mute)


async def test_a_cut_keeps_copies_for_a_mute_synapse_whose_pull_shows_that_it_drops(
    rig, peer, monkeypatch
):
    monkeypatch.setattr(refusals, "FIRST_REST_MS", refusals.LONGEST_REST_MS)
    peer.hidden, peer.ignored = set(QUESTIONS), BODIES[5:]
    room_id = (await talk(rig, peer, BODIES))[0].event.room_id
    peer.start_sender()
    await eventually(lambda: is_trimmed(rig))
    peer.ignored = ()
    await say_live(rig.local, peer, ["last"], room_id)
    await eventually(lambda: peer.pulls and not peer.queue)
    await eventually(lambda: is_trimmed(rig))
    assert len(peer.bodies()) < len(BODIES)
    await rig.local.call(compact_room, room_id)
    doubts = await rig.local.on_shard(0, lambda shard: [*DOUBTS.under(shard)])
    copies = await rig.local.on_shard(0, lambda shard: [*undelivered.COPIES.under(shard)])
    assert len(doubts) == len(copies) == len(BODIES) + 1
