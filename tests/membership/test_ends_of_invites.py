"""The end of an invite or knock is neither missed nor held up."""

import asyncio
from unittest.mock import Mock

import pytest

from cairn.accounts.memberships import Membership, record_invite
from cairn.cluster.shard.level import LEVEL
from cairn.cluster.tasks.queue import unfinished_tasks
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.rooms.actions.members import change_own_membership
from cairn.rooms.membership.expected_invites import expect
from cairn.rooms.membership.withdrawals import RELAY_END
from cairn.services.membership.front import requests, silent_ends
from tests.federation.test_crossed_handshakes import BOB
from tests.membership.test_rows import local
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive

__all__ = ["local"]

EVE, MOD = "@eve:outside.test", "@mod:far.test"


def room_with_moderators(shard):
    room = new_room(shard, "11")
    with room.writing():
        room.send(ADA, "m.room.power_levels", {"users": {ADA: 100, BOB: 50, MOD: 50}}, "")
    for user in BOB, MOD:
        receive(room, Branch(room).member(user))
    return room


@pytest.mark.parametrize(
    ("level", "end", "sender", "is_relayed"),
    [
        (8, "ban", BOB, True),
        (8, "leave", MOD, True),
        (8, "leave", BOB, False),
        (8, "leave", EVE, False),
        (7, "ban", BOB, False),
    ],
)
async def test_an_end_that_nobody_may_have_sent_is_relayed(local, level, end, sender, is_relayed):
    def check(shard):
        room = room_with_moderators(shard)
        LEVEL.put(shard, value=level)
        receive(room, Branch(room).member(EVE, "invite", BOB))
        receive(room, Branch(room).member(EVE, end, sender))
        assert room.membership(EVE) == end
        assert (RELAY_END in [task.kind for task in unfinished_tasks(shard, 0)]) == is_relayed

    await local.on_shard(0, check)


async def test_a_leave_does_not_pass_for_a_repeat_while_an_invite_is_on_its_way(local):
    def leave():
        content = b'{"membership":"leave"}'
        return local.call(change_own_membership, room.room_id, BEN, content, None)

    def sign_invite(shard):
        signed = Branch(room).member(BEN, "invite", BOB)
        expect(room, signed, Membership("invite", signed.event_id, BOB, room_version="11"))
        return signed

    room = await local.on_shard(0, room_with_moderators)
    await local.call(change_own_membership, room.room_id, BEN, b'{"membership":"join"}', None)
    await leave()
    signed = await local.on_shard(0, sign_invite)
    with pytest.raises(MatrixError) as refusal:
        await leave()
    assert refusal.value.status == 429
    await local.on_shard(0, lambda _: receive(room, signed))
    await leave()
    assert await local.on_shard(0, lambda _: room.membership(BEN)) == "leave"


async def test_a_mute_server_holds_up_no_question_to_another(local, monkeypatch):
    async def cited_by(front, server, room_id, user_id):
        asked.append(server)
        if len(asked) == len(servers):
            has_asked_all.set()
        await has_asked_all.wait()
        return ()

    servers, asked, has_asked_all = [f"mute{n}.test" for n in range(5)], [], asyncio.Event()
    for server in servers:
        invite = Membership("invite", f"${server}", f"@host:{server}")
        await local.call(record_invite, BEN, f"!room:{server}", invite)
    monkeypatch.setattr(silent_ends, "FRESH_MS", -1)
    monkeypatch.setattr(requests, "cited_by", cited_by)
    front = Mock(cluster=local.cluster, server_name=server_of(BEN), is_local=BEN.__eq__)
    await asyncio.wait_for(silent_ends.SilentEnds(front)._ask_round(0), 30)
    assert sorted(asked) == servers
