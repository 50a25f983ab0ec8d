"""An event is read in its room's version, whichever another server names."""

from urllib.parse import quote

import pytest

from cairn.accounts.memberships import remote_membership
from cairn.cluster.budget.payers import Payer
from cairn.federation.receive.shard.receiving import receive_events
from cairn.protocol.errors import MatrixError
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.membership.expected_invites import EXPECTED, expect
from cairn.rooms.membership.intents import end_join
from cairn.rooms.registry import require_room
from cairn.services.membership.shard.joining import begin_join
from cairn.services.membership.shard.overdue_invites import offer_overdue_invites
from sim.matrix.events import Event
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive, say, state_ids


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as cluster:
        yield cluster


def invite_in(version, room):
    branch = Branch(room)
    branch.version = ROOM_VERSIONS[version]
    return branch.member(BEN, "invite", ADA)


async def test_an_invite_that_names_another_version_is_refused(cairn, peers, new_user):
    alice, carol, peer = await new_user(cairn), await new_user(cairn), await peers.add_server()
    link, bob = peers.link(peer), peer.user("bob")
    room = await link.join(await alice.create_room(room_version="11"), bob)
    content = {"membership": "invite"}
    sound = room.build(peer.signer, bob, "m.room.member", content, state_key=carol.user_id)
    fields = {k: v for k, v in sound.pdu.items() if k not in ("hashes", "signatures")}
    for version, status in ((10, 400), (11, 200)):
        invite = Event.sign(fields, version, peer.signer)
        path = f"/v2/invite/{quote(room.id, safe='')}/{quote(invite.id, safe='')}"
        body = {"room_version": str(version), "event": invite.pdu}
        assert (await link.request("PUT", path, body)).status == status


async def test_one_that_an_older_release_took_is_never_given_to_the_room(local):
    def check(shard):
        invite = invite_in("11", room := new_room(shard, "1"))
        expect(room, invite, remote_membership(invite, "11", [], Payer("inbox", "far.test")))
        row = EXPECTED.get(shard, room.room_id, invite.event_id)
        row.since_ms -= 60_000
        EXPECTED.put(shard, room.room_id, invite.event_id, value=row)
        offer_overdue_invites(shard)
        assert invite.key not in state_ids(room) and not any(EXPECTED.under(shard))

    await local.on_shard(0, check)


@pytest.mark.parametrize(("true", "named"), [("1", "11"), ("11", "1")])
async def test_a_room_that_holds_one_can_be_compacted_and_verify_names_it(local, true, named):
    def damage(shard):
        receive(room := new_room(shard, true), invite := invite_in(named, room))
        return room.room_id, invite.event_id

    def check(shard):
        for _ in range(10):
            say(room := require_room(shard, room_id))
        compact_room(shard, room_id, 2)
        assert room.head.cut and event_id in state_ids(room).values()
        assert any(event_id in problem for problem in verify_room(shard, room_id).problems)

    room_id, event_id = await local.on_shard(0, damage)
    await local.reopen(0)
    await local.on_shard(0, check)


async def test_a_join_must_name_the_version_of_a_room_that_we_know(local):
    def check(shard):
        with pytest.raises(MatrixError, match="another version"):
            begin_join(shard, new_room(shard, "11").room_id, "$join", "10", "far.test")

    await local.on_shard(0, check)


@pytest.mark.parametrize("has_ended", [False, True])
async def test_what_was_read_for_a_failed_join_does_not_reach_the_next(local, has_ended):
    room_id = "!far:far.test"

    def check(shard):
        branch = Branch(new_room(shard, "5"))
        branch.room_id = room_id
        event, assumed = branch.say(), {room_id: "5"}
        begin_join(shard, room_id, "$first", "5", "far.test")
        assert receive_events(shard, 0, "far.test", [event], None, assumed) == {}
        if has_ended:
            end_join(shard, room_id, "$first")
        begin_join(shard, room_id, "$second", "10", "other.test")
        with pytest.raises(MatrixError) as refusal:
            receive_events(shard, 0, "far.test", [event], None, assumed)
        assert refusal.value.status == 429 and not shard.local(Inbox).origins(room_id)

    await local.on_shard(0, check)
