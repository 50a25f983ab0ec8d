"""Outcomes that the specification allows and that can surprise. Stock Synapse has them too."""

# ruff: noqa: F811

import asyncio
import secrets
import shutil
from urllib.parse import quote

import pytest

from sim.clients import Client
from sim.remote.federation import Federation
from sim.servers.synapse import Synapse
from sim.target import Target
from tests.federation.conftest import new_user  # noqa: F401
from tests.federation.scenes import Scene, text
from tests.known_bugs.steps import redact
from tests.moderation.moderating import newcomer
from tests.real_clients.conftest import sign_in  # noqa: F401
from tests.real_clients.people import register
from tests.rigs.basics import q, until
from tests.rigs.members import Member, section

FILTERED = quote('{"room": {"timeline": {"not_types": ["unwanted"], "limit": 1}}}')
both = pytest.mark.parametrize("server", ["cairn", "synapse"], indirect=True)


@pytest.fixture
def server(request):
    return request.getfixturevalue(request.param)


@pytest.fixture
async def peers(server, authority):
    with Federation(authority.issue(), Target.of(server)) as federation:
        yield federation


@both
def test_a_redaction_from_before_a_join_is_found_only_by_paging_back(server):
    host, reader = newcomer(server), newcomer(server)
    room = host.room()
    host.put_state(room, "m.room.history_visibility", {"history_visibility": "world_readable"})
    reader.sync()
    said = host.say(room)
    assert said in str(reader.ok("GET", f"/rooms/{q(room)}/messages?dir=b"))
    redaction = redact(host, room, said)
    reader.join(room)
    for _ in range(4):
        host.say(room)
    news = section(reader.sync(filter={"room": {"timeline": {"limit": 2}}}), "join", room)
    assert news["timeline"]["limited"] and said not in str(news)
    start = news["timeline"]["prev_batch"]
    assert redaction in str(reader.ok("GET", f"/rooms/{q(room)}/messages?dir=b&from={start}"))


@both
@pytest.mark.parametrize(("messages", "is_first"), [(1, True), (2, False)])
async def test_late_state_comes_in_the_timeline(server, peers, new_user, messages, is_first):
    """After Complement's `TestSyncOmitsStateChangeOnFilteredEvents`.

    That has two messages and a first sync, in which Synapse alone leaves the order of arrival.
    """
    scene = await Scene.set(alice := await new_user(server), peers)
    room_id, join = scene.room.id, scene.join("carol")
    since = (await alice.request("GET", "/sync")).ok()["next_batch"]
    for number in range(messages):
        await alice.send(room_id, text(number))
    assert not await scene.link.send([join])
    await alice.wait_for_event(room_id, join.id)
    await alice.call("PUT", "rooms", room_id, "send", "unwanted", "1", body={})
    path = f"/sync?filter={FILTERED}" + ("" if is_first else f"&since={since}")
    news = (await alice.request("GET", path)).ok()["rooms"]["join"][room_id]
    assert [event["event_id"] for event in news["timeline"]["events"]] == [join.id]


@both
async def test_an_update_that_changes_no_device_still_names_its_user(server, peers, new_user):
    """After Complement's `TestDeviceListsUpdateOverFederation`."""
    encryption = {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}
    await (alice := await new_user(server)).sync(0)
    scene = await Scene.set(alice, peers, initial_state=[encryption])
    await named(alice, scene.bob)
    await alice.call("POST", "keys", "query", body={"device_keys": {scene.bob: []}})
    for version in 1, 2:  # The second changes nothing.
        update = {"user_id": scene.bob, "device_id": "PHONE", "stream_id": version}
        update["prev_id"] = [version - 1]
        await scene.link.send([], [{"edu_type": "m.device_list_update", "content": update}])
        await named(alice, scene.bob)


async def named(client, user_id):
    async with asyncio.timeout(60):
        while user_id not in (await client.sync(1000)).get("device_lists", {}).get("changed", ()):
            pass


@pytest.mark.parametrize(
    ("server", "ordering"),
    [("cairn", "chronological"), ("synapse", "chronological"), ("cairn", "detached")],
    indirect=["server"],
)
async def test_matrix_js_sdk_misplaces_what_it_sends_while_behind(server, ordering, sign_in):
    async def say(body):
        return await bob.send(room_id, text(body))

    user_id = await register(server, name := f"ada{secrets.token_hex(4)}")
    bob = await Client(Target.of(server)).register(f"bob{secrets.token_hex(4)}")
    ada = await sign_in("js", server.client_url, name, None, {"pendingEventOrdering": ordering})
    await ada.accept_invitation(room_id := await bob.create_room(invite=[user_id]))
    await ada.await_devices(room_id, [ada.address])
    await ada.hold_syncs(room_id)
    said = [await say(number) for number in range(30)]
    said += [await ada.say(room_id, "own"), await say("last")]
    await ada.release_syncs()
    shown = [each for each in await ada.shown_up_to(room_id, said[-1]) if each in said]
    bob.close()
    assert (shown == said) == (ordering == "detached")
    assert isinstance(server, Synapse) or set(shown) == set(said)


def test_synapse_leaves_a_client_all_state_that_a_restore_lost(start_synapse):
    """Cairn clears what it can name: see `test_a_restore_takes_back_what_it_lost`."""
    member = Member(server := start_synapse())
    room = member.room()
    server.stop()
    shutil.copytree(data := server.directory / "data", backup := server.directory / "backup")
    server.start()
    member.put_state(room, "org.example.widget", {"url": "lost"}, "clock")
    assert "org.example.widget" in str(member.sync())
    server.stop()
    shutil.rmtree(data)
    backup.rename(data)
    server.start()
    said = [member.say(room) for _ in range(4)]
    news = str(section(member.sync(), "join", room))
    assert said[-1] in news and "org.example.widget" not in news


@both
def test_presence_is_refused_and_no_longer_synced_once_no_room_is_shared(server):
    def told():
        events = reader.sync().get("presence", {}).get("events", ())
        return [each["content"]["presence"] for each in events if each["sender"] == host.id]

    host, reader = newcomer(server), newcomer(server)
    reader.join(room := host.room())
    host.ok("PUT", path := f"/presence/{q(host.id)}/status", {"presence": "online"})
    assert until(lambda: "online" in told(), 30)
    reader.do(room, "leave")
    assert until(lambda: reader.ask("GET", path)[0] == 403, 30)
    assert "offline" not in told()
    host.ok("PUT", path, {"presence": "offline"})
    assert told() == []
