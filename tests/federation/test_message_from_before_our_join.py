"""A message is written and redacted before we join. Nobody has paged back when it is sent to us."""

import pytest

from cairn.federation.receive.shard.receiving import settle_unverified
from cairn.rooms.inbox.arrivals import ARRIVALS, RELAYED, Arrival
from cairn.rooms.inbox.inbox import Inbox
from tests.federation.hosted import found_room, say, set_membership
from tests.federation.scenes import bodies
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import Branch, new_room, receive


async def test_a_third_server_cannot_show_it(cairn, peers, new_user):
    founder, third = await peers.add_server(), await peers.add_server()
    set_membership(room := found_room(peers, founder), third, "bob")
    old = say(room, founder, "admin", "deleted")
    room.add(founder.signer, founder.user("admin"), "m.room.redaction", {"redacts": old.id})
    await (alice := await new_user(cairn)).join(room.id)
    assert await peers.link(third).send([old]) == {old.id: RELAYED}
    await peers.link(third).send([child := say(room, third, "bob", "child")])
    await alice.wait_for_event(room.id, child.id, 60)
    assert await bodies(alice, room.id) == ["child"]


@pytest.mark.parametrize("origin", ["own.test", "third.test"])
async def test_nor_with_a_copy_that_has_waited_for_a_key(tmp_path, origin):
    def is_kept(shard):
        branch = Branch(room := new_room(shard))
        receive(room, branch.member(sender := "@bob:own.test"))
        branch.say(sender, "missing")
        old = branch.say(sender)
        ARRIVALS.put(shard, room.room_id, value=Arrival(old.depth + 1))
        settle_unverified(shard, room.room_id, origin, {old.event_id: old})
        return old in shard.local(Inbox).events(room.room_id, origin)

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, is_kept) == (origin == "own.test")


async def test_its_own_server_can_send_one_that_crossed_the_join(cairn, peers, new_user):
    founder = await peers.add_server()
    [fork] = (room := found_room(peers, founder)).tips.values()
    for body in "ab":
        say(room, founder, "admin", body)
    await (alice := await new_user(cairn)).join(room.id)
    late = say(room, founder, "admin", "late", [fork])
    assert await peers.link(founder).send([late]) == {}
    await alice.wait_for_event(room.id, late.id, 60)
    assert await bodies(alice, room.id) == ["a", "b", "late"]
