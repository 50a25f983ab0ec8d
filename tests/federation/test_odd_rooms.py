"""What old room versions let in, and what our own members may not send."""

import asyncio
import json
from urllib.parse import quote

import pytest

from sim.matrix.events import Event
from sim.remote import hosting
from sim.remote.room import Room
from sim.wire.client import Response
from tests.federation.scenes import Scene, bodies, text


async def test_a_mention_under_malformed_levels_is_an_ordinary_message(cairn, peers, new_user):
    alice = await new_user(cairn)
    scene = await Scene.set(alice, peers, room_version="9")
    room, signer = scene.room, scene.peer.signer
    levels = await alice.call("GET", "rooms", room.id, "state", "m.room.power_levels", "")
    levels["users"][scene.bob] = 100
    await alice.set_state(room.id, "m.room.power_levels", levels)
    await scene.peer.wait_for_pdu(lambda pdu: pdu["type"] == "m.room.power_levels")
    odd = room.add(signer, scene.bob, "m.room.power_levels", levels | {"notifications": []}, "")
    mention = {"m.mentions": {"room": True}}
    loud = room.add(signer, scene.bob, "m.room.message", text("theirs") | mention)
    assert await scene.link.send([odd, loud]) == {}
    path = f"/rooms/{quote(room.id)}/send/m.room.message/once"
    first, second = [(await alice.request("PUT", path, text("ours") | mention)).ok() for _ in "12"]
    assert first == second
    assert await bodies(alice, room.id) == ["theirs", "ours"]
    await scene.peer.wait_for_pdu(lambda pdu: pdu["content"].get("body") == "ours")
    synced = (await alice.sync(0))["rooms"]["join"][room.id]
    assert synced["timeline"]["events"][-1]["event_id"] == first["event_id"]
    await asyncio.to_thread(cairn.run, "verify", "--room", room.id)


async def test_so_is_one_under_a_level_that_is_a_word(cairn, peers, new_user):
    """Only a room's first power levels can have it, as the rules refuse it in a change."""

    class Wordy(Room):
        def add(self, signer, sender, kind, content, state_key=None):
            if kind == "m.room.power_levels":
                content |= {"notifications": {"room": "mods"}}
            return super().add(signer, sender, kind, content, state_key)

    alice, host = await new_user(cairn), await peers.add_server()
    room = hosting.found(Wordy, host.signer, owner := host.user("owner"), 9, {})
    peers.commons.rooms[room.id] = room
    (await alice.request("POST", f"/join/{quote(room.id)}?via={host.name}", {})).ok()
    mention = {"m.mentions": {"room": True}}
    loud = room.add(host.signer, owner, "m.room.message", text("theirs") | mention)
    assert await peers.link(host).send([loud]) == {}
    ours = await alice.send(room.id, text("ours") | mention)
    events = (await alice.sync(0))["rooms"]["join"][room.id]["timeline"]["events"]
    assert [event["event_id"] for event in events[-2:]] == [loud.id, ours]
    await asyncio.to_thread(cairn.run, "verify", "--room", room.id)


@pytest.mark.parametrize("version", ["10", "12"])
async def test_a_redaction_sent_as_state_needs_the_power_to_redact(cairn, new_user, version):
    alice, mallory = await new_user(cairn), await new_user(cairn)
    lax = {"state_default": 0}
    room = await alice.create_room(room_version=version, power_level_content_override=lax)
    await mallory.join(room)
    target = await alice.send(room, text("mine"))
    path = f"/rooms/{quote(room)}/state/m.room.redaction/"
    assert (await mallory.request("PUT", path, {"redacts": target})).status == 403
    assert await bodies(alice, room) == ["mine"]


async def test_one_and_true_are_different_state(cairn, new_user):
    alice = await new_user(cairn)
    room = await alice.create_room()
    ids = [await alice.set_state(room, "x.y", {"on": value}) for value in (1, True, True)]
    assert ids[0] != ids[1] == ids[2]
    assert (await alice.call("GET", "rooms", room, "state", "x.y", ""))["on"] is True


async def test_an_integer_that_stock_servers_fail_on_is_refused(cairn, new_user):
    alice = await new_user(cairn)
    room = await alice.create_room(room_version="5")
    path = f"/rooms/{quote(room)}/send/m.room.message/"
    for number, status in ((2**63, 400), (2**63 - 1, 200)):
        reply = await alice.request("PUT", f"{path}{number}", text("big") | {"n": [{"n": number}]})
        assert reply.status == status


async def test_state_with_many_parents_is_taken_in_a_join(cairn, peers, new_user):
    alice, host = await new_user(cairn), await peers.add_server()
    owner = host.user("owner")
    room = hosting.found(Room, host.signer, owner, 6, {})
    peers.commons.rooms[room.id] = room
    forks = [room.build(host.signer, owner, "m.room.message", text(n)) for n in range(300)]
    topic = room.build(
        host.signer, owner, "m.room.topic", {"topic": "t"}, state_key="", parents=forks
    )
    room.publish(topic)
    room.add(host.signer, owner, "m.room.message", text("after"))
    (await alice.request("POST", f"/join/{quote(room.id)}?via={host.name}", {})).ok()
    await asyncio.to_thread(cairn.run, "compact", "--room", room.id, "--keep-newest", "0")
    assert (await alice.state(room.id))["m.room.topic", ""] == topic.id
    await asyncio.to_thread(cairn.run, "verify", "--room", room.id)
    crowded = room.build(host.signer, owner, "m.room.message", text("new"), parents=forks[:21])
    assert list(await peers.link(host).send([crowded])) == [crowded.id]


async def test_state_with_21_parents_is_taken_in_a_join_to_a_room_of_version_1(
    cairn, peers, new_user, monkeypatch
):
    """Scripted servers know no such rooms, but their events are signed as in version 6."""
    alice, host = await new_user(cairn), await peers.add_server()
    owner, room_id, state = host.user("owner"), f"!old:{host.name}", []

    def draft(sender, kind, content, state_key, parents):
        def cite(event_ids):
            return [[event_id, {"sha256": "A" * 43}] for event_id in event_ids]

        auth = [each for each in state if each["type"] == "m.room.create" or sender == owner]
        auth += [each for each in state if each["type"] == "m.room.join_rules" and sender != owner]
        return {
            "room_id": room_id,
            "sender": sender,
            "type": kind,
            "state_key": state_key,
            "content": content,
            "prev_events": cite(parents),
            "auth_events": cite(each["event_id"] for each in auth[:2]),
            "depth": len(state) + 1,
            "origin_server_ts": len(state) + 1,
        }

    for kind, content, state_key, forks in (
        ("m.room.create", {"creator": owner}, "", 0),
        ("m.room.member", {"membership": "join"}, owner, 0),
        ("m.room.join_rules", {"join_rule": "public"}, "", 0),
        ("m.room.topic", {"topic": "t"}, "", 20),
    ):
        parents = [each["event_id"] for each in state[-1:]]
        parents += [f"$fork{n}:{host.name}" for n in range(forks)]
        fields = draft(owner, kind, content, state_key, parents)
        fields["event_id"] = f"${len(state)}:{host.name}"
        state.append(Event.sign(fields, 6, host.signer).pdu)

    async def admit(endpoint, _, user, join):
        template = draft(user, "m.room.member", {"membership": "join"}, user, [f"$3:{host.name}"])
        offer = {"room_version": "1", "event": template}
        answer = offer if endpoint == "make_join" else {"state": state, "auth_chain": state[:3]}
        return Response(200, json.dumps(answer).encode())

    monkeypatch.setattr(host, "_admit", admit)
    (await alice.request("POST", f"/join/{quote(room_id)}?via={host.name}", {})).ok()
    assert (await alice.state(room_id))["m.room.topic", ""] == state[-1]["event_id"]


async def test_the_auth_chain_of_an_event_that_cites_a_rejected_one(cairn, peers, new_user):
    scene = await Scene.set(await new_user(cairn), peers)
    room, signer = scene.room, scene.peer.signer
    grab = room.add(signer, scene.bob, "m.room.power_levels", {"users": {scene.bob: 100}}, "")
    citing = scene.say("citing")
    await scene.link.send([grab, citing])
    scene.link.patience_seconds = 1
    assert (await scene.link.read("event_auth", room.id, citing.id)).status in (200, 404)


async def test_a_reaction_cannot_be_repeated_as_state(cairn, new_user):
    alice = await new_user(cairn)
    room = await alice.create_room()
    relation = {"rel_type": "m.annotation", "event_id": await alice.send(room, text(1)), "key": "x"}
    for path, status in (("send/m.reaction/1", 200), ("state/m.reaction/", 400)):
        reply = await alice.request(
            "PUT", f"/rooms/{quote(room)}/{path}", {"m.relates_to": relation}
        )
        assert reply.status == status


async def test_an_upgrade_leaves_out_malformed_levels(cairn, peers, new_user):
    alice, host = await new_user(cairn), await peers.add_server()
    owner = host.user("owner")
    room = hosting.found(Room, host.signer, owner, 9, {alice.user_id: 100})
    odd = {"notifications": [], "events": {"x": "7"}, "kick": "60"}
    users = {"users": {owner: 100, alice.user_id: 100}}
    room.add(host.signer, owner, "m.room.power_levels", users | odd, "")
    peers.commons.rooms[room.id] = room
    (await alice.request("POST", f"/join/{quote(room.id)}?via={host.name}", {})).ok()
    upgraded = await alice.call("POST", "rooms", room.id, "upgrade", body={"new_version": "11"})
    for room_id, more in (
        (upgraded["replacement_room"], {}),
        (room.id, {"events_default": 50, "invite": 50}),
    ):
        levels = await alice.call("GET", "rooms", room_id, "state", "m.room.power_levels", "")
        assert levels == users | {"events": {"x": 7}, "kick": 60} | more
