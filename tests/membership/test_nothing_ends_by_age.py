"""Handshakes and invites are kept for as long as there is space."""

import pytest

from cairn.accounts.hidden_invites import list_unanswered, show_unanswered
from cairn.accounts.memberships import admit_invite, membership_in, remote_membership
from cairn.cluster.budget import reservations
from cairn.cluster.budget.payers import Payer
from cairn.cluster.shard.budget_classes import INVITES, STRANGERS
from cairn.cluster.tasks.queue import RETRY_HANDSHAKE, pending_tasks
from cairn.rooms.membership import rows
from tests.federation.test_crossed_handshakes import BOB, ROOM, about_ben, invited
from tests.membership.test_rows import DAN, invite, local, settle
from tests.rigs.time_passing import expire_all, pass_time
from tests.rooms.room_rig import ADA, BEN, new_room

__all__ = ["local"]

YEAR_S = 365 * 86_400


def retry_much_later(room, monkeypatch):
    pass_time(monkeypatch, 2 * YEAR_S)
    rows.retry_now(room.shard, room.room_id)
    rows.offer_retries(room.shard)


async def test_an_old_handshake_is_still_tried_and_finished(local, monkeypatch):
    def check(shard):
        sent = invite(room := new_room(shard))
        retry_much_later(room, monkeypatch)
        assert RETRY_HANDSHAKE in [task.kind for task in pending_tasks(shard, 0, 0)]
        assert settle(room, sent) and room.membership(DAN) == "invite"

    await local.on_shard(0, check)


async def test_old_handshakes_make_room_for_their_senders_new_ones(local, monkeypatch):
    def check(shard):
        room = new_room(shard)
        for number in range(21):
            invite(room, f"@{number}:far.test", reason="x" * 50_000)
        retry_much_later(room, monkeypatch)
        rows.refuse_if_crowded(shard, ADA)
        assert len(list(rows.HANDSHAKES.under(shard))) == 10

    monkeypatch.setattr(rows, "CROWDED_SHARE", 1)
    await local.on_shard(0, check)


@pytest.mark.parametrize("share", [INVITES, STRANGERS], ids=lambda share: share.name)
async def test_an_old_invite_goes_only_from_a_crowded_share(local, monkeypatch, share):
    def check(shard):
        held = remote_membership(about_ben("invite", BOB), "11", [], Payer(share.name, "far.test"))
        admit_invite(shard, BEN, ROOM, held)
        pass_time(monkeypatch, 2 * YEAR_S)
        expire_all(shard)
        assert membership_in(shard, BEN, ROOM).membership == "invite"
        reservations.charge(shard, share, "busy.test", reservations.own_part(shard, share))
        expire_all(shard)
        assert membership_in(shard, BEN, ROOM).membership == "leave"

    await local.on_shard(0, check)


async def test_an_invite_that_was_long_hidden_can_return(local, monkeypatch):
    def check(shard):
        event_id = invited(shard, about_ben("invite", BOB)).event_id
        show_unanswered(shard, BEN, ROOM, event_id, False)
        pass_time(monkeypatch, YEAR_S)
        assert len(list_unanswered(shard, 0, b"")[0]) == 1
        show_unanswered(shard, BEN, ROOM, event_id, True)
        assert membership_in(shard, BEN, ROOM).membership == "invite"

    await local.on_shard(0, check)
