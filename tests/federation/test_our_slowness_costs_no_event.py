"""A server that takes what we send promptly loses nothing to our lag. A slow one stops no cut."""
# ruff: noqa: F811

import asyncio
import time
from itertools import count

import pytest

from cairn.cluster.budget.reservations import charge, held
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.federation.client import FederationClient
from cairn.federation.send.front import blame, sender, window
from cairn.federation.send.front.destination import Destination
from cairn.federation.send.front.lateness import STEP_S, TURNS_FOR_AN_ANSWER, Lateness
from cairn.federation.send.front.questions import Questions
from cairn.federation.send.front.replay import Replay
from cairn.federation.send.shard import absences
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.compaction.undecided import undecided_since
from cairn.rooms.outbox import undelivered
from cairn.rooms.outbox.kept_waiting import KeptWaiting
from cairn.rooms.registry import require_room
from cairn.runtime.backoff import Backoff
from tests.federation.pulling_peer import PEER, peer  # noqa: F401
from tests.federation.test_long_catch_up import has_stored, miss, queue_of
from tests.federation.test_own_outages import OVER_THE_SHARE, is_trimmed, log, rig, skip  # noqa: F401
from tests.federation.test_undelivered import missed
from tests.rigs.waiting import eventually

BODIES = [f"{number} {'x' * 5000}" for number in range(120)]
"""Their copies would take more than the share has for them."""


@pytest.fixture(autouse=True)
def strict(monkeypatch):
    """A server is soon judged, and neither a recent start nor a busy process excuses it."""
    monkeypatch.setattr(blame, "RECOVERY_S", 0.0)
    monkeypatch.setattr(blame, "PROMPT_S", 0.05)
    monkeypatch.setattr(blame, "MOST_OWED_S", 0.5)
    monkeypatch.setattr(sender, "OVERLOADED_SHARE", 1.0)


@pytest.fixture
def stall(monkeypatch):
    """Holds up a method of ours, as a slow shard would, until the event that it gives is set."""

    def stall(owner, name):
        async def held_up(*arguments, **options):
            await may_go_on.wait()
            return await method(*arguments, **options)

        method, may_go_on = getattr(owner, name), asyncio.Event()
        monkeypatch.setattr(owner, name, held_up)
        return may_go_on

    return stall


@pytest.fixture
def reports(monkeypatch):
    """Waits until the shard has answered some more of the sender's reports."""

    async def counted(self):
        await report(self)
        rounds.append(None)

    async def more():
        before = len(rounds)
        await eventually(lambda: len(rounds) > before + 20)

    report, rounds = sender._Assignment._report_progress, []
    monkeypatch.setattr(sender._Assignment, "_report_progress", counted)
    return more


async def test_a_full_log_writes_off_no_server_that_is_waiting_for_us(rig, stall, reports, caplog):
    may_go_on = stall(Destination, "_send_queued")
    await log(rig, OVER_THE_SHARE)
    rig.start()
    await reports()
    assert "written off" not in caplog.text
    may_go_on.set()
    await eventually(lambda: is_trimmed(rig))
    assert rig.taken[PEER] == OVER_THE_SHARE


async def test_nor_one_whose_answers_a_starved_loop_sees_late(rig, caplog):
    async def seen_late(server):
        await asyncio.sleep(0.02)
        time.sleep(0.2)
        return 200

    rig.answer = seen_late
    await log(rig, OVER_THE_SHARE)
    rig.start()
    await eventually(lambda: is_trimmed(rig))
    assert "written off" not in caplog.text
    assert rig.taken[PEER] == OVER_THE_SHARE


async def test_a_long_turn_between_two_reports_is_seen_too():
    lateness = Lateness()
    await lateness.sleep(0.01)
    time.sleep(3 * STEP_S)
    assert lateness.unseen_s() >= TURNS_FOR_AN_ANSWER * 2 * STEP_S


@pytest.mark.parametrize("is_connected", [False, True])
def test_a_handshake_takes_more_of_our_turns(skip, monkeypatch, is_connected):
    conduct = blame.Conduct(PEER, faults := blame.OwnFaults())
    monkeypatch.setattr(faults.lateness, "unseen_s", lambda: 100.0)
    conduct.begin(is_present=True, is_connected=is_connected)
    skip(250, is_running=True)
    assert conduct.is_the_slower() == is_connected


async def test_a_server_that_sets_the_pace_is_written_off_though_each_answer_is_prompt(
    rig, monkeypatch, caplog
):
    async def just_in_time(server):
        await asyncio.sleep(0.4)
        return 200

    monkeypatch.setattr(blame, "PROMPT_S", 60.0)
    rig.answer = just_in_time
    await log(rig, OVER_THE_SHARE)
    rig.start()
    await eventually(lambda: "is written off: the outbound log is full" in caplog.text)


@pytest.fixture
async def stalled_replay(rig, peer, stall, reports):
    """Starts a sender, which is held up before its first page."""

    async def start():
        may_go_on, peer.software = stall(Replay, "_take_turn"), "Cairn"
        front = peer.start_sender()
        await reports()
        return front, may_go_on

    return start


@pytest.mark.parametrize("fails_over", [False, True])
async def test_a_cut_stops_short_of_a_replay_that_we_hold_up(rig, peer, stalled_replay, fails_over):
    room_id = await miss(rig.local, peer, BODIES)
    front, may_go_on = await stalled_replay()
    assert room_id in await rig.local.call(undecided_since, 0, [room_id])
    if fails_over:
        front.stop()
        await rig.local.reopen(0)
    await rig.local.call(compact_room, room_id)
    may_go_on.set()
    if fails_over:
        peer.start_sender()
    await eventually(lambda: BODIES[-1] in peer.bodies())
    assert len(peer.bodies()) == len(BODIES)
    assert await has_stored(rig, peer, BODIES) == BODIES
    await eventually(lambda: is_cut_whole(rig, room_id))


async def test_a_cut_stops_short_of_a_replay_whose_check_we_hold_up(rig, peer, stall, reports):
    """The server has stored all that it was sent, and we are slow to ask."""
    room_id, may_go_on = await miss(rig.local, peer, BODIES), stall(Questions, "listed")
    peer.start_sender()
    await eventually(peer.bodies)
    for _ in range(8):
        await reports()
    await rig.local.call(compact_room, room_id)
    may_go_on.set()
    assert await has_all(peer)


async def test_our_pauses_between_questions_do_not_pace_a_prompt_server(rig, peer, monkeypatch):
    """They count as its delay, so that no server can make them hold up our members."""

    async def note(seconds):
        pauses.append(seconds)

    pauses = []
    monkeypatch.setattr(window, "POLL", Backoff(1.0, 1.0))
    monkeypatch.setattr(window, "_pause", note)
    await miss(rig.local, peer, bodies := [str(number) for number in range(300)])
    peer.start_sender()
    assert await has_stored(rig, peer, bodies) == bodies
    assert len(pauses) > 25
    assert sum(pauses) < window.PROOFS_OF_HASTE + 3


async def test_a_server_that_was_away_is_waited_for_from_its_first_transaction(
    rig, peer, monkeypatch
):
    async def answer(transaction):
        if next(tries) < 3:
            await asyncio.sleep(1.5 * blame.MOST_OWED_S)
            return 503
        return None

    async def take_turn(self):
        if peer.pushed:
            await may_go_on.wait()
        await real(self)

    tries, may_go_on, real = count(), asyncio.Event(), Replay._take_turn
    monkeypatch.setattr(Replay, "_take_turn", take_turn)
    monkeypatch.setattr(absences, "LONGEST_REST_MS", 1)
    peer.software, peer.when_sent = "Cairn", answer
    await miss(rig.local, peer, BODIES)
    front = peer.start_sender()
    await eventually(lambda: peer.pushed)
    assert queue_of(front).is_kept_waiting


async def test_copies_that_it_awaits_do_not_give_way_to_another_rooms(rig, peer, stalled_replay):
    _, entries = await missed(rig.local, BODIES[:12])
    peer.has_joined(entries[0].event)
    _, may_go_on = await stalled_replay()
    await rig.local.on_shard(0, lambda shard: crowd(shard, entries[0]))
    may_go_on.set()
    await eventually(lambda: BODIES[11] in peer.bodies())
    assert len(peer.bodies()) == 12


@pytest.mark.parametrize("conduct", ["hangs", "shows nothing", "lets questions hang"])
async def test_a_server_that_holds_up_its_own_replay_holds_up_no_cut(
    rig, peer, stall, reports, conduct
):
    async def answer(transaction):
        is_tried.set()
        if conduct == "hangs":
            await asyncio.Event().wait()

    room_id, is_tried, peer.when_sent = await miss(rig.local, peer, BODIES), asyncio.Event(), answer
    peer.is_working.clear()
    if conduct == "lets questions hang":
        stall(FederationClient, "call_raw")
        is_tried.set()
    peer.start_sender()
    await is_tried.wait()
    await reports()
    await eventually(lambda: is_cut_whole(rig, room_id))


async def test_nor_does_one_that_promptly_makes_us_repeat_our_work(rig, peer, stall, reports):
    """It shows each batch's last event at once, and drops an earlier one."""
    room_id, peer.ignored = await miss(rig.local, peer, BODIES), BODIES[::11]
    peer.can_pull = peer.needs_parents = False
    stall(window.Window, "_ancestors")
    peer.start_sender()
    await eventually(peer.bodies)
    await reports()
    await eventually(lambda: is_cut_whole(rig, room_id), 15)


async def test_nor_does_one_that_fails(rig, peer):
    async def fail(transaction):
        return 503

    room_id, peer.software = await miss(rig.local, peer, BODIES), "Cairn"
    await rig.local.on_shard(0, lambda shard: shard.local(KeptWaiting).note(-1, [PEER]))
    assert not await is_cut_whole(rig, room_id)
    peer.when_sent = fail
    peer.start_sender()
    await eventually(lambda: is_cut_whole(rig, room_id))


async def test_a_try_that_a_front_out_of_touch_could_not_make_is_not_counted(
    rig, peer, monkeypatch, caplog
):
    async def lose_touch(transaction):
        if "lost touch" in caplog.text:
            is_in_touch.set()
            return None
        is_in_touch.clear()
        return 503

    (is_in_touch := asyncio.Event()).set()
    monkeypatch.setattr(blame.OwnFaults, "is_in_touch", lambda self: is_in_touch.is_set())
    monkeypatch.setattr(absences, "FIRST_REST_MS", 3_600_000)
    await miss(rig.local, peer, BODIES[:3])
    peer.when_sent = lose_touch
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES[:3]) == BODIES[:3]


async def has_all(peer):
    await eventually(lambda: BODIES[-1] in peer.bodies())
    return peer.bodies() == BODIES


async def is_cut_whole(rig, room_id):
    await rig.local.call(compact_room, room_id)
    head = await rig.local.on_shard(0, lambda shard: require_room(shard, room_id).head)
    return head.cut >= head.last - 1


def crowd(shard, entry):
    """Another room takes nearly as much, and together they are over the limit."""
    charge(shard, OUTBOUND, "!other", held(shard, OUTBOUND, entry.event.room_id) - 1)
    undelivered.drop_delivered(shard)
