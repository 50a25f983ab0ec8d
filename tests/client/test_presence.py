"""Presence follows every device, and nothing untrue is told of it."""

import pytest

from cairn.rooms.ephemeral import presence
from cairn.rooms.ephemeral.presence import known_presence, presence_in, read_presence, set_presence
from cairn.rooms.registry import require_room
from cairn.rooms.views.updates import Presence
from cairn.runtime.clock import monotonic_s
from sim.target import Target
from tests.client.readers import SLIDING, Member, ephemeral
from tests.client.test_push import shows
from tests.client.test_sync import shared_room
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, Branch, new_room, receive


async def put(member, state, **more):
    await member.call("PUT", "presence", member.user_id, "status", body={"presence": state, **more})


async def state_of(member, asker=None):
    return (await (asker or member).call("GET", "presence", member.user_id, "status"))["presence"]


def senders(reply):
    return [event["sender"] for event in reply.get("presence", {}).get("events", ())]


@pytest.mark.parametrize("asked", [None, "unavailable"])
async def test_sliding_sync_counts(ada, bob, asked):
    await shared_room(ada, bob)
    (await ada.ask("POST", SLIDING, {}, set_presence=asked)).ok()
    await bob.until(shows(ada, presence=asked or "online"))


async def test_the_most_present_device_counts(cairn, bob):
    name = bob.user_id[1:].partition(":")[0] + "-two"
    phone = await Member(Target.of(cairn)).register(name, "a long password")
    laptop = await Member(Target.of(cairn)).login(name, "a long password")
    await shared_room(bob, phone)
    await phone.sync(0, presence="online")
    await bob.until(shows(phone, presence="online"))
    await put(laptop, "unavailable")
    assert await state_of(phone) == "online"
    await put(phone, "offline")
    assert await state_of(phone) == "unavailable"
    phone.close()
    laptop.close()


async def outgrow(room, cairn, enrol):
    for _ in range(15):
        await (await enrol(cairn, "more")).join(room)


@pytest.mark.parametrize("leaver", ["subject", "reader"])
async def test_it_ends_with_the_last_shared_room(ada, bob, eve, leaver):
    async def is_refused():
        return (await bob.request("GET", f"/presence/{ada.user_id}/status")).status == 403

    await put(ada, "online", status_msg="at the clinic")
    first, last = await shared_room(eve, ada, bob), await shared_room(eve, ada, bob)
    own = await bob.create_room()
    await bob.until(shows(ada, presence="online"))
    for room in first, last:
        assert await state_of(ada, bob) == "online"
        await (ada if leaver == "subject" else bob).act(room, "leave")
        assert not shows(ada, presence="offline")(await bob.now())
    await eventually(is_refused)
    await put(ada, "online", status_msg="at home")
    for number in range(3):
        await bob.say(own, str(number))
        assert not shows(ada, presence="offline")(reply := await bob.now())
        assert "at home" not in str(reply)
    bob.since = None
    assert ada.user_id not in senders(await bob.now())


async def test_in_a_large_room_it_is_asked_for_and_true(cairn, enrol, ada, bob):
    room = await ada.create_room(preset="public_chat")
    await bob.join(room)
    await put(ada, "online", status_msg="at the clinic")
    await bob.until(shows(ada, presence="online", currently_active=True))
    await outgrow(room, cairn, enrol)
    await bob.until(shows(ada, presence="online", currently_active=False))
    for state in "online", "unavailable", "offline":
        await put(ada, state)
        assert await state_of(ada, bob) == state
    bob.since = None
    assert ada.user_id not in senders(await bob.now())


async def test_typing_ends_with_the_typists_membership(ada, bob):
    room = await shared_room(ada, bob)
    typing = {"typing": True, "timeout": 120_000}
    await bob.call("PUT", "rooms", room, "typing", bob.user_id, body=typing)
    assert ephemeral(await ada.now(), room, "m.typing") == [{"user_ids": [bob.user_id]}]
    await ada.act(room, "ban", user_id=bob.user_id)
    assert ephemeral(await ada.now(), room, "m.typing") == [{"user_ids": []}]


@pytest.fixture
async def online(tmp_path):
    """Ada, online in a room on another shard than her own, and a wait for what that room says."""
    async with LocalCluster(tmp_path) as local:
        name = next(
            name
            for name in "abcdefghijkl"
            if local.cluster.shard_of(f"!{name}:cairn.test") != local.cluster.shard_of(ADA)
        )
        room_id = f"!{name}:cairn.test"
        await local.on_shard(room_id, lambda shard: new_room(shard, "11", name).room_id)

        async def room_says(state):
            async def is_so():
                found = await local.on_shard(room_id, lambda shard: presence_in(shard, room_id, 0))
                return [each.state for each in found] == [state]

            await eventually(is_so, 10)

        await local.call(set_presence, ADA, "PHONE", "online", "firing the kiln")
        await room_says("online")
        yield local, room_id, room_says


@pytest.mark.parametrize("both", [False, True])
async def test_it_ends_though_the_users_shard_has_failed_over(online, monkeypatch, both):
    local, room_id, room_says = online
    for key in [ADA, room_id] if both else [ADA]:
        await local.reopen(key)
    assert (await local.call(read_presence, ADA)).state == "online"
    monkeypatch.setattr(presence, "monotonic_s", lambda: monotonic_s() + presence.SILENCE_S + 1)
    await local.on_shard(ADA, presence.notice_silence)
    await room_says("offline")


@pytest.mark.parametrize("state", ["online", "offline"])
async def test_a_rooms_new_owner_finds_it_out(online, state):
    local, room_id, room_says = online
    await local.call(set_presence, ADA, "PHONE", state, None)
    await room_says(state)
    await local.reopen(room_id)
    await room_says(state)


async def test_a_remote_users_status_outlasts_a_failover_but_not_our_leave(tmp_path):
    bob = "@bob:far.test"

    def share(shard):
        room = new_room(shard, "11")
        receive(room, Branch(room).member(bob))
        return room.room_id

    def leave(shard):
        room = require_room(shard, room_id)
        with room.writing():
            room.send(ADA, "m.room.member", {"membership": "leave"}, ADA)

    async def is_shown_as(*expected):
        known = await local.call(known_presence, 0, [bob])
        copies = await local.on_shard(0, lambda shard: presence_in(shard, room_id, 1))
        shown = [*known, *(each for each in copies if each.user_id == bob)]
        return tuple((each.state, each.status) for each in shown) == expected

    async with LocalCluster(tmp_path, shards=1) as local:
        room_id = await local.on_shard(0, share)
        said = [Presence(0, bob, "online", "On call", 1)]
        await local.on_shard(
            0, lambda shard: presence.REMOTE_PRESENCE.apply(shard, [(each, 0) for each in said])
        )
        await local.reopen(0)
        await eventually(lambda: is_shown_as(*[("online", "On call")] * 2), 10)
        await local.on_shard(0, leave)
        await eventually(lambda: is_shown_as((presence.WITHDRAWN, None)), 10)
