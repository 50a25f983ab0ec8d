"""What a room's shard does with unsettled handshakes, including those that 0.5.0 left."""

import asyncio
import time
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock, patch

import msgspec
import pytest

from cairn.accounts.hidden_invites import list_unanswered, show_unanswered
from cairn.accounts.joins import begin_join
from cairn.accounts.memberships import (
    Membership,
    end_pending,
    membership_in,
    record_remote,
    reject_remote,
)
from cairn.cluster.shard.tables import key_of
from cairn.cluster.tasks.queue import (
    MAX_OPTIONAL,
    RETRY_HANDSHAKE,
    Task,
    finish_task,
    pending_tasks,
)
from cairn.federation.receive.shard.receiving import version_of
from cairn.federation.receive.shard.removals import is_withdrawal
from cairn.migrations import m40_handshakes as old
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.rooms.actions.members import change_other_membership
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.membership import intents, rows
from cairn.rooms.membership.expected_invites import expect
from cairn.rooms.membership.machine import Draft, Outcome, Remedy, Row, Signed, Wish, next_move
from cairn.runtime import clock
from cairn.services.membership.front import invites, requests
from cairn.services.membership.front.former_joins import FormerJoins
from cairn.services.membership.front.invites import prepare_invite, settle_invite, unsettled_invite
from cairn.services.membership.front.retries import look_for_watched, note_doubt
from cairn.services.membership.front.silent_ends import SilentEnds, last_known_servers
from cairn.services.membership.shard import overdue_invites
from cairn.services.membership.shard.admission import admit, make_template
from cairn.services.membership.shard.store import look
from tests.federation.test_crossed_handshakes import BOB, ROOM, about_ben, invited
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import migrate_again
from tests.rigs.time_passing import pass_time
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive, say

MEMBER, DAN = "m.room.member", "@dan:far.test"


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as cluster:
        yield cluster


def invite(room, invitee=DAN, **content):
    content["membership"] = "invite"
    return prepare_invite(room.shard, room.room_id, ADA, invitee, content).signed.event


def settle(room, event, outcome=Outcome.TAKEN):
    return settle_invite(room.shard, room.room_id, event, outcome)


def unsettled(room, invitee=DAN):
    invitation = unsettled_invite(room.shard, room.room_id, invitee)
    return invitation and invitation.signed.event


def kick(room):
    leave = b'{"membership":"leave"}'
    change_other_membership(room.shard, room.room_id, ADA, DAN, leave, ["join", "invite", "knock"])


@pytest.mark.parametrize(
    ("before", "meanwhile", "expected"),
    [
        ("knock", "kick knock", "knock"),
        ("", "knock kick knock", "knock"),
        ("", "ban kick knock leave", "leave"),
        ("", "knock", "invite"),
        ("knock kick", "knock", "invite"),
    ],
)
async def test_a_knock_hides_no_kick_from_a_slow_invite(local, before, meanwhile, expected):
    def check(shard):
        room = new_room(shard)
        with room.writing():
            room.send(ADA, "m.room.join_rules", {"join_rule": "knock"}, "")

        def run(steps):
            for step in steps.split():
                if step in ("knock", "leave"):
                    admit(shard, room.room_id, "far.test", Branch(room).member(DAN, step))
                else:
                    with room.writing():
                        room.send(ADA, MEMBER, {"membership": step.replace("kick", "leave")}, DAN)

        run(before)
        slow = invite(room)
        run(meanwhile)
        assert settle(room, slow) == (slow.event_id in room.extremities) == (expected == "invite")
        assert expected in ("invite", room.membership(DAN))

    await local.on_shard(0, check)


@pytest.mark.parametrize("outcome", [Outcome.UNSENT, Outcome.REFUSED])
async def test_a_failure_ends_an_invite_only_if_no_other_request_has_carried_it(local, outcome):
    def check(shard):
        settle(room := new_room(shard), invite(room), outcome)
        assert unsettled(room) is None
        first = invite(room, reason="First")
        assert invite(room, reason="Second") == first
        settle(room, first, outcome)
        assert unsettled(room).membership == ("invite" if outcome is Outcome.UNSENT else "leave")

    await local.on_shard(0, check)


async def test_each_kick_cancels_an_open_invite_and_its_withdrawal_goes_first(local):
    def check(shard):
        room = new_room(shard)
        for reason in "First", "Second":
            cancelled = invite(room, reason=reason)
            kick(room)
            assert not settle(room, cancelled)
            leave = invite(room)
            assert (leave.membership, leave.sender) == ("leave", ADA)
            assert cancelled.event_id in leave.auth_events
            assert room.state_event((MEMBER, ADA)).event_id not in leave.auth_events
            assert is_withdrawal(room, leave) and not is_withdrawal(
                room, room.state_event(leave.key)
            )
            settle(room, leave)
            assert not settle(room, cancelled) and room.membership(DAN) == "leave"
        assert settle(room, invite(room)) and not any(rows.HANDSHAKES.under(shard))

    await local.on_shard(0, check)


@pytest.mark.parametrize("has_joined", [False, True])
async def test_a_kick_is_repeated_if_another_server_adds_the_invite(local, has_joined):
    def undo(shard):
        receive(room := new_room(shard), Branch(room).member(BOB))
        far, cancelled = Branch(room), invite(room)
        far.parents, far.state[cancelled.key] = [cancelled.event_id], cancelled.event_id
        far.clock = cancelled.origin_server_ts
        kick(room)
        receive(room, cancelled, *([far.member(DAN)] if has_joined else []))
        return room

    room = await local.on_shard(0, undo)
    await eventually(lambda: local.on_shard(0, lambda _: room.membership(DAN) == "leave"), 10)
    assert await local.on_shard(0, lambda _: settle(room, invite(room)))
    assert await local.on_shard(0, lambda _: room.membership(DAN)) == "invite"


async def test_another_member_repeats_it_if_the_kicker_has_left(local):
    def undo(shard):
        receive(room := new_room(shard, "11"), Branch(room).member(BOB))
        with room.writing():
            room.send(BEN, MEMBER, {"membership": "join"}, BEN)
            room.send(ADA, "m.room.power_levels", {"users": {ADA: 100, BEN: 100}}, "")
        cancelled = invite(room)
        kick(room)
        with room.writing(), patch.object(clock, "wall_s", lambda: time.time() + 1):
            room.send(ADA, MEMBER, {"membership": "leave"}, ADA)
        receive(room, cancelled)
        far = Branch(room, room.lookup(cancelled.event_id).entry)
        receive(room, far.say(BOB))
        assert room.membership(DAN) == "invite"
        return room

    room = await local.on_shard(0, undo)
    await eventually(lambda: local.on_shard(0, lambda _: room.membership(DAN) == "leave"), 10)


@pytest.mark.parametrize("is_kicked", [False, True])
async def test_an_overdue_invite_is_not_added_after_a_kick(local, monkeypatch, is_kicked):
    monkeypatch.setattr(overdue_invites, "OVERDUE_MS", -1)

    def check(shard):
        room = new_room(shard, "11")
        with room.writing():
            room.send(ADA, "m.room.power_levels", {"users": {ADA: 100, BOB: 100}}, "")
        receive(room, Branch(room).member(BOB))
        signed = Branch(room).member(BEN, "invite", BOB)
        expect(room, signed, Membership("invite", signed.event_id, BOB, room_version="11"))
        if is_kicked:
            receive(room, Branch(room).member(BEN, "leave", BOB))
        overdue_invites.offer_overdue_invites(shard)
        overdue_invites.offer_invite(shard, room.room_id, signed.event_id)  # A server has it.
        assert room.membership(BEN) == ("leave" if is_kicked else "invite")

    await local.on_shard(0, check)


async def test_a_kick_cancels_an_invite_that_waits_behind_an_earlier_one(local, monkeypatch):
    room = await local.on_shard(0, new_room)
    await local.on_shard(0, lambda _: invite(room))

    async def send(front, invitation):
        if await local.on_shard(0, lambda _: room.membership(DAN)) is None:
            await local.on_shard(0, lambda _: kick(room))
        return await local.on_shard(0, lambda _: settle(room, invitation.signed.event))

    monkeypatch.setattr(invites, "_send", send)
    with pytest.raises(MatrixError, match="no longer allows"):
        await invites.invite_remote(SimpleNamespace(cluster=local), ADA, room.room_id, DAN, {})
    assert await local.on_shard(0, lambda _: room.membership(DAN)) == "leave"


async def test_a_server_in_the_room_gets_a_forbidden_invite_only_ahead_of_a_new_one(local):
    def check(shard):
        receive(room := new_room(shard), Branch(room).member(BOB))
        forbidden = invite(room)
        kick(room)
        assert unsettled(room) is None
        assert invite(room) == forbidden and not settle(room, forbidden)
        assert unsettled(room) is None and settle(room, invite(room))

    await local.on_shard(0, check)


async def test_an_invite_that_is_declined_before_the_room_has_it_is_not_finished(local):
    def check(shard):
        declined = invite(room := new_room(shard))
        assert unsettled(room) == declined  # The front first tries to finish it.
        for _ in range(2):
            with suppress(MatrixError):
                make_template(shard, room.room_id, "far.test", DAN, "leave", False)
        withdrawal = unsettled(room)  # The request may be a late one, for an earlier invite.
        assert withdrawal.membership == "leave" and declined.event_id in withdrawal.auth_events
        settle(room, withdrawal)
        assert unsettled(room) is None and not settle(room, declined)

    await local.on_shard(0, check)


async def test_a_question_that_came_before_an_invite_does_not_end_it(local):
    def check(shard):
        new = invite(room := new_room(shard))
        with suppress(MatrixError):
            make_template(shard, room.room_id, "far.test", DAN, "leave", False)
        assert settle(room, new)

    await local.on_shard(0, check)


async def test_an_open_invite_is_finished_after_a_cut(local):
    def check(shard):
        slow = invite(room := new_room(shard))
        for _ in range(10):
            say(room)
        compact_room(shard, room.room_id, 2)
        assert unsettled(room) == slow and settle(room, slow)
        assert room.head.cut and room.membership(DAN) == "invite"

    await local.on_shard(0, check)


async def test_a_new_owner_retries_every_row_and_drops_old_ones_when_crowded(local, monkeypatch):
    invitees, retried = {f"@{n}:far.test" for n in range(MAX_OPTIONAL + 10)}, set()

    def invite_all(shard):
        room = new_room(shard)
        for invitee in invitees:
            invite(room, invitee)

    def run_errands(shard):
        for task in pending_tasks(shard, 0, 0):
            finish_task(shard, task.subject, task.number)
            if task.kind == RETRY_HANDSHAKE:
                retried.add(task.details.decode())
        return retried == invitees

    await local.on_shard(0, invite_all)
    await local.reopen(0)
    await eventually(lambda: local.on_shard(0, run_errands))
    monkeypatch.setattr(rows, "OLD_MS", -1)
    monkeypatch.setattr(rows, "CROWDED_SHARE", 0)
    await eventually(lambda: local.on_shard(0, lambda shard: not any(rows.HANDSHAKES.under(shard))))


@pytest.mark.parametrize(("held", "signatures"), [("", 1), ("invite", 8)])
async def test_a_join_that_is_a_day_old_is_taken_back(local, monkeypatch, held, signatures):
    """Unless it can be tried again, and its member is still shown the invite."""

    def half_join(shard, user, held, signatures):
        wish = Wish("join", held=held)
        row = Row(1, wish, signatures=signatures, strays=("$join",), remedy=Remedy.JOIN)
        rows.save(shard, ROOM, user, row)

    def write(shard):
        half_join(shard, ADA, "invite", 1)
        half_join(shard, BEN, held, signatures)

    def moves(shard):
        return [next_move(rows.read(shard, ROOM, user), None) for user in (ADA, BEN)]

    monkeypatch.setattr(rows, "DAY_MS", -1)
    await local.on_shard(0, write)
    expected = [Draft("join", True), Draft("leave", True)]
    await eventually(lambda: local.on_shard(0, lambda shard: moves(shard) == expected))


async def test_one_members_open_invites_are_bounded(local):
    def check(shard):
        room, sent = new_room(shard), []
        try:
            for number in range(30):
                sent.append(invite(room, f"@{number}:far.test", reason="x" * 50_000))
        except MatrixError as refusal:
            assert refusal.status == 429
        assert len(sent) == 21
        assert settle(room, sent[0]) and invite(room)

    await local.on_shard(0, check)


def put_old(shard, records, key, *fields):
    records.table.put(shard, key_of(*key), msgspec.msgpack.encode(fields))


async def test_the_joins_and_invites_of_0_5_are_taken_over(local):
    def write(shard):
        room = new_room(shard)
        with room.writing():
            kept = room.build(ADA, MEMBER, {"membership": "invite"}, DAN)
        for user, event_id, event in (DAN, kept.event_id, kept), (BOB, "$" + "b" * 43, None):
            fields = room.room_id, event_id, user, 9, 1, ADA, event, 1, False, False
            put_old(shard, old.SENT, fields[:2], *fields)
        put_old(shard, old.UNFINISHED, (ROOM, BEN), "$join", "far.test", 1, 0)
        put_old(shard, old.INTENTS, (ROOM, "$leave"), "$leave", "11", 1, None, "")
        migrate_again(40)(shard)
        return room, kept

    def check(shard):
        assert not any(any(each.under(shard)) for each in (old.SENT, old.UNFINISHED, old.INTENTS))
        assert unsettled(room) == kept and settle(room, kept)
        assert [unsettled(room, user).membership for user in (BOB, "@eve:far.test")] == [
            "leave"
        ] * 2
        row = rows.read(shard, ROOM, BEN)
        assert (row.strays, row.servers) == (("$join",), ("far.test",))
        assert next_move(row, None) == Draft("leave", True)

    room, kept = await local.on_shard(0, write)
    details = msgspec.msgpack.encode([room.room_id, "$" + "e" * 43, "@eve:far.test", 9, 1])
    await old.hand_over_withdrawal(SimpleNamespace(cluster=local.cluster), Task("", ADA, details))
    await local.on_shard(0, check)


@pytest.mark.parametrize("order", [1, -1])
async def test_a_decline_of_0_5_is_taken_over(local, order):
    pending = about_ben("invite", BOB)
    leave = about_ben("leave", BEN, pending)

    def write(shard):
        reject_remote(shard, BEN, ROOM, invited(shard, pending).event_id, 1)
        put_old(shard, old.DECLINES, (ROOM, BEN), leave, "11", pending.event_id, 1)
        migrate_again(40)(shard)
        return pending_tasks(shard, 0, 0)[0]

    owed = Task("", BEN, msgspec.msgpack.encode([ROOM, pending.event_id, ["far.test"], 1]))
    tasks = [(old.hand_over_sent_decline, await local.on_shard(0, write))]
    for run, task in [*tasks, (old.hand_over_owed_decline, owed)][::order]:
        await run(SimpleNamespace(cluster=local.cluster), task)
    signed = await local.on_shard(0, lambda shard: rows.read(shard, ROOM, BEN).signed)
    assert (signed.event, signed.server) == (leave, "far.test")


@pytest.mark.parametrize(
    ("room_id", "is_invited", "remedy"),
    [(ROOM, True, "join"), (ROOM, False, "leave"), ("!" + "a" * 43, False, "leave")],
)
async def test_a_join_that_0_5_had_begun_is_looked_for(local, room_id, is_invited, remedy):
    def write(shard):
        if is_invited:
            invited(shard, about_ben("invite", BOB))
        begin_join(shard, BEN, room_id, [])
        migrate_again(40)(shard)
        return pending_tasks(shard, 0, 0)[0]

    def move(shard):
        version_of(shard, room_id, "far.test")
        row = rows.read(shard, room_id, BEN)
        assert row.servers == ("far.test",)
        return next_move(row, None)

    async def draft(*_):
        return Signed(about_ben("leave", BEN, standing), "11", "far.test")

    front = SimpleNamespace(cluster=local.cluster)
    await old.hand_over_unanswered(front, await local.on_shard(0, write))
    found = [(about_ben("invite", BOB), None)] * is_invited
    assert await local.on_shard(0, move) is None
    for standing, expected in [*found, (about_ben("join", BEN), Draft(remedy, True))]:  # noqa: B007
        row, _ = await local.cluster.call(look, room_id, BEN)
        with patch.object(requests, "draft", draft):
            await look_for_watched(front, room_id, BEN, row)
        assert await local.on_shard(0, move) == expected


async def test_one_members_watched_events_are_bounded(local):
    def check(shard):
        row = Row(1, Wish("join", b"x" * 60_000), watched=("$join",))
        for number in range(18):
            rows.refuse_if_crowded(shard, ADA)
            rows.save(shard, f"!{number}:far.test", ADA, row)
        with pytest.raises(MatrixError, match="Too many"):
            rows.refuse_if_crowded(shard, ADA)
        rows.save(shard, "!0:far.test", ADA, Row())
        rows.refuse_if_crowded(shard, ADA)

    await local.on_shard(0, check)


async def test_a_knock_that_0_5_left_waiting_is_asked_about(local):
    knock = about_ben("knock", BEN)

    def write(shard):
        rule = {"type": "m.room.join_rules", "state_key": "", "sender": BOB, "content": {}}
        record_remote(shard, BEN, knock, "11", [rule])
        migrate_again(57)(shard)
        return pending_tasks(shard, 0, 0)[0]

    await note_doubt(SimpleNamespace(cluster=local.cluster), await local.on_shard(0, write))
    row, _ = await local.cluster.call(look, ROOM, BEN)
    assert (row.doubt.invite_id, row.doubt.server) == (knock.event_id, "far.test")


async def test_so_is_a_knock_that_was_imported(local):
    """It has no row, and came after the migrations had run."""
    rule = {"type": "m.room.join_rules", "state_key": "", "sender": BOB, "content": {}}
    call, knock = local.cluster.call, about_ben("knock", BEN)
    await call(record_remote, BEN, knock, "11", [rule])
    [(_, _, held)], _ = await call(list_unanswered, 0, b"")
    front = Mock(cluster=local.cluster, server_name=server_of(BEN), is_local=BEN.__eq__)
    for cited, expected in (None, "leave"), ((), "leave"), ([knock.event_id], "knock"):
        with patch.object(requests, "cited_by", return_value=cited) as ask:
            await SilentEnds(front)._check(BEN, ROOM, held, set())
        assert ask.call_args.args[1] == "far.test"
        assert (await call(membership_in, BEN, ROOM)).membership == expected


@pytest.mark.parametrize(
    ("ends", "is_withdrawn"), [("ban", True), ("ban leave ban", True), ("leave ban", False)]
)
async def test_an_invite_that_a_ban_ended_under_0_5_is_withdrawn(local, ends, is_withdrawn):
    def check(shard):
        room = new_room(shard, "11")
        settle(room, sent := invite(room))
        for membership in ends.split():
            room.send(ADA, MEMBER, {"membership": membership}, DAN)
        rows.save(shard, room.room_id, DAN, Row())
        migrate_again(58)(shard)
        withdrawal = unsettled(room)
        assert bool(withdrawal and sent.event_id in withdrawal.auth_events) == is_withdrawn

    await local.on_shard(0, check)


async def test_a_dead_fronts_join_holds_up_others_only_until_it_misses_a_renewal(local):
    def check(shard):
        def is_held(at_ms, *living):
            clock.return_value = start_ms + at_ms
            intents.end_orphaned_joins(shard, ROOM, list(living))
            return bool(intents.joins_under_way(shard, ROOM))

        with patch.object(intents, "now_ms", return_value=(start_ms := intents.now_ms())) as clock:
            intents.intend_join(shard, ROOM, "$join", "11", "far.test", "first")
            assert intents.take_lock(shard, ROOM, "$join")
            assert is_held(intents.RENEWAL_MS - 1, "second")
            assert is_held(intents.RENEWAL_MS + 1, "first", "second")
            assert not is_held(intents.RENEWAL_MS + 1, "second")
            intents.renew_join(shard, ROOM, "$join", "11", True, "first")
            assert is_held(intents.RENEWAL_MS + 2, "second")

    await local.on_shard(0, check)


@pytest.mark.parametrize("server", [intents.LOCK, "far.test"])
async def test_so_does_the_join_of_a_front_that_has_started_again(local, server):
    def held_after_a_missed_renewal(shard):
        clock.return_value += intents.RENEWAL_MS + 1
        for room_id in rooms:
            intents.end_orphaned_joins(shard, room_id, ["first", "second"])
        return [room_id for room_id in rooms if intents.joins_under_way(shard, room_id)]

    def begin(shard):
        for room_id, front in zip(rooms, ("first", "first", "second"), strict=True):
            intents.intend_join(shard, room_id, "$join", "11", server, front)

    def renew(shard):
        intents.renew_join(shard, "!new:far.test", "$join", "11", False, "first")

    rooms, started = ["!former:far.test", "!new:far.test", "!others:far.test"], []
    tasks = SimpleNamespace(spawn=started.append)
    with patch.object(intents, "now_ms", return_value=intents.now_ms()) as clock:
        await local.on_shard(0, begin)
        FormerJoins(SimpleNamespace(name="first", cluster=local.cluster, tasks=tasks))
        await asyncio.gather(*started)
        await local.on_shard(0, renew)
        assert await local.on_shard(0, held_after_a_missed_renewal) == rooms[1:]


@pytest.mark.parametrize("is_announced", [False, True])
async def test_a_knock_is_shown_though_an_older_invite_ended_meanwhile(local, is_announced):
    def knock(shard):
        old = invited(shard, about_ben("invite", BOB))
        if is_announced:
            end_pending(shard, BEN, about_ben("ban", BOB, old, sent_ms=2))
        else:
            show_unanswered(shard, BEN, ROOM, old.event_id, False)
        assert membership_in(shard, BEN, ROOM).membership != "invite"
        record_remote(shard, BEN, about_ben("knock", BEN, sent_ms=4), "11", [], old.event_id)
        return membership_in(shard, BEN, ROOM).membership

    assert await local.on_shard(0, knock) == "knock"


async def test_a_wish_whose_front_has_died_stops_no_questions(local, monkeypatch):
    row = Row(1, Wish("knock"), is_awaited=True, watched=("$join",))
    await local.on_shard(0, lambda shard: rows.save(shard, ROOM, BEN, row))
    assert await local.cluster.call(last_known_servers, ROOM, BEN) == []
    pass_time(monkeypatch, 1801)

    def retry(shard):
        rows.retry_now(shard, ROOM)
        rows.offer_retries(shard)
        return rows.read(shard, ROOM, BEN)

    row = await local.on_shard(0, retry)
    assert (row.is_settled, row.watched) == (True, ("$join",))
