"""What a server gets a 200 for reaches its recipient, whatever it crosses on the way."""

from urllib.parse import quote

import pytest

from cairn.accounts.memberships import remote_membership
from cairn.cluster.tasks.queue import TASKS
from cairn.rooms.membership.expected_invites import EXPECTED
from cairn.services.membership.shard import overdue_invites
from cairn.services.membership.shard.admission import consider_invite
from sim.matrix.events import Event
from sim.remote import hosting
from sim.remote.room import Room
from tests.client.readers import ephemeral
from tests.federation.scenes import Scene, invite_over_federation, to_device_edu
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import Branch, new_room, receive


async def to_device_numbers(client):
    numbers = []
    while events := (await client.sync(0)).get("to_device", {}).get("events"):
        numbers += [event["content"]["n"] for event in events]
    return numbers


async def test_no_to_device_message_is_lost_with_its_neighbours(cairn, peers, new_user):
    scene = await Scene.set(alice := await new_user(cairn), peers)
    user_id, device_id = alice.user_id, alice.device_id
    others = {f"OLD{n}": {"n": -1} for n in range(2500)}
    messages = [
        {user_id: others | {device_id: {"n": 0}}},
        {user_id: {device_id: {"n": 1}, "BAD": "no object"}, "no user": 7},
        {user_id: {device_id: {"n": 2, "large": "x" * 100_000}}},
    ]
    edus = [to_device_edu(scene.bob, n, each) for n, each in enumerate(messages)]
    for _ in range(2):
        await scene.link.send([], edus)
    assert await to_device_numbers(alice) == [0, 1, 2]


@pytest.mark.parametrize("ending", ["leave", "kick", "kick of the invitee", "withdrawn"])
async def test_an_invite_may_cross_our_last_members_departure(cairn, peers, new_user, ending):
    alice, host = await new_user(cairn), await peers.add_server()
    bob = alice if ending == "kick of the invitee" else await new_user(cairn)
    link, owner = peers.link(host), host.user("owner")
    room = hosting.found(Room, host.signer, owner, 11, {})
    peers.commons.rooms[room.id] = room
    (await alice.request("POST", f"/join/{quote(room.id)}?server_name={host.name}", {})).ok()

    def remove(user):
        return room.add(host.signer, owner, "m.room.member", {"membership": "leave"}, user.user_id)

    before = [] if ending == "leave" else [remove(alice)]
    invite = room.add(host.signer, owner, "m.room.member", {"membership": "invite"}, bob.user_id)
    signed = Event.parse((await invite_over_federation(link, room, invite)).ok()["event"], 11)
    if ending == "leave":
        await alice.call("POST", "rooms", room.id, "leave", body={})
    await link.send([*before, signed, *([remove(bob)] if ending == "withdrawn" else [])])
    invites = (await bob.sync(0)).get("rooms", {}).get("invite", {})
    assert (room.id in invites) == (ending != "withdrawn")


async def test_an_invite_that_is_never_sent_again_is_still_judged(tmp_path, monkeypatch):
    eve, bob = "@eve:far.test", "@bob:cairn.test"

    def work(shard):
        branch = Branch(room := new_room(shard))
        receive(room, branch.member(eve))
        invite = branch.member(bob, "invite", eve)
        assert consider_invite(shard, room.room_id, invite, remote_membership(invite, "12", []))
        shard.pause()
        overdue_invites.offer_overdue_invites(shard)
        assert room.membership(bob) is None
        monkeypatch.setattr(overdue_invites, "OVERDUE_MS", -1)
        overdue_invites.offer_overdue_invites(shard)
        [asked] = [t for _, t in TASKS.under(shard) if t.kind == overdue_invites.CONFIRM_INVITE]
        assert room.membership(bob) is None
        overdue_invites.offer_invite(shard, asked.subject, asked.details.decode())
        overdue_invites.offer_overdue_invites(shard)
        assert (room.membership(bob), list(EXPECTED.under(shard))) == ("invite", [])

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)


@pytest.mark.parametrize("is_join_sent", [True, False])
async def test_a_receipt_waits_for_its_readers_join(cairn, peers, new_user, is_join_sent):
    scene = await Scene.set(await new_user(cairn), peers)
    said, eve = await scene.alice_says("read me"), scene.peer.user("eve")
    scene.peer.delay_seconds = 3600  # The join's parent cannot be fetched.
    parent, join = scene.say("late"), scene.join("eve")
    read = {scene.room.id: {"m.read": {eve: {"event_ids": [said.id], "data": {"ts": 5}}}}}
    edus = [{"edu_type": "m.receipt", "content": read}]
    await scene.link.send([join] if is_join_sent else [], edus)

    async def readers():
        scene.alice.since = None
        receipts = ephemeral(await scene.alice.sync(0), scene.room.id, "m.receipt")
        return [user for each in receipts for user in each[said.id]["m.read"]]

    assert await readers() == []
    await scene.link.send([parent] if is_join_sent else [parent, join])
    assert await eventually(readers) == [eve]
