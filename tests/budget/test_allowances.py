"""No one member's events take more than a small part of the budget."""

import json
from types import SimpleNamespace
from urllib.parse import quote

import orjson
import pytest

from cairn.cluster.settings import Settings
from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.runtime.errors import Unavailable
from cairn.services.accounts import allowance
from cairn.services.accounts.allowance import spend_bytes
from sim.clients import Client
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.remote.room import Room
from sim.scenarios.abusers import junk
from sim.target import Target
from tests.rigs.local import LocalCluster

MB = 1_000_000


async def test_a_member_is_refused_early_in_every_way_and_the_others_are_not(start_cairn):
    server = start_cairn(budget="20MB", settings={"limits.rate": "true"})
    ada, eve = [await Client(Target.of(server)).register(name) for name in ("ada", "eve")]
    room, large = await eve.create_room(), {"body": "x" * 50_000, "msgtype": "m.text"}
    await ada.join(room)
    path, sent = f"/rooms/{quote(room)}", []
    http, bearer = Target.of(server).connect(0), f"Bearer {eve.access_token}"

    async def ask(method, ending, body=large):
        return await http.request(method, "/_matrix/client/v3" + ending, orjson.dumps(body), bearer)

    while (reply := await ask("PUT", f"{path}/send/m.room.message/{len(sent)}")).status == 200:
        sent.append(reply.json()["event_id"])
    assert (reply.status, "one member may" in reply.json()["error"]) == (429, True)
    assert len(sent) == 19
    for method, ending in (
        ("PUT", f"{path}/state/x"),
        ("POST", "/createRoom"),
        ("POST", f"{path}/join"),
    ):
        assert "one member may" in (await ask(method, ending)).json()["error"]
    assert (await ask("PUT", f"{path}/redact/{quote(sent[0])}/1")).status == 200
    await ada.send(room, large)


async def test_an_upgrade_is_charged_for_what_it_copies(start_cairn):
    server = start_cairn(budget="20MB", settings={"limits.rate": "true"})
    eve = await Client(Target.of(server)).register("eve")
    room = await eve.create_room()
    for number in range(12):
        ban = {"user_id": f"@u{number}:{server.server_name}", "reason": "x" * 50_000}
        await eve.call("POST", "rooms", room, "ban", body=ban)
    path, http = f"/_matrix/client/v3/rooms/{quote(room)}/upgrade", Target.of(server).connect(0)
    reply = await http.request("POST", path, b'{"new_version":"12"}', f"Bearer {eve.access_token}")
    assert (reply.status, b"one member may" in reply.body) == (429, True)
    assert (await eve.call("GET", "joined_rooms"))["joined_rooms"] == [room]


async def test_the_count_outlasts_a_failover_and_falls_with_time(tmp_path, monkeypatch):
    def spend(size, earlier=0):
        return local.call(spend_bytes, "@eve:cairn.test", earlier, size, False)

    now_ms = 0
    monkeypatch.setattr(allowance, "aged_ms", lambda _: now_ms)
    async with LocalCluster(tmp_path, shards=1, budget=6000 * MB) as local:
        assert await spend(200 * MB, earlier=100 * MB) == 0
        await local.reopen(0)
        now_ms = await spend(10 * MB)
        assert round(now_ms / DAY_MS, 3) == 1
        assert await spend(10 * MB) == 0
        assert await spend(MB) > 0


async def test_a_new_room_is_not_refused_by_its_own_charge(start_cairn):
    server = start_cairn(budget="20MB", settings={"limits.rate": "true"})
    eve = await Client(Target.of(server)).register("eve")
    state = [{"type": "a", "state_key": str(n), "content": {"a": "x" * 16_340}} for n in range(60)]
    body, token = json.dumps({"initial_state": state}).encode(), f"Bearer {eve.access_token}"
    http = Target.of(server).connect(0)
    assert (await http.request("POST", "/_matrix/client/v3/createRoom", body, token)).status == 200


async def test_a_request_that_is_larger_than_the_allowance_passes_once(tmp_path):
    async with LocalCluster(tmp_path, shards=1, budget=100 * MB) as local:
        request = spend_bytes, "@eve:cairn.test", 3000, 50 * MB, False
        assert await local.call(*request) == 0
        assert await local.call(*request) > 40 * DAY_MS


async def test_a_new_rooms_charge_is_not_forgotten_with_its_front(start_cairn):
    server = start_cairn(budget="20MB", settings={"limits.rate": "true"})
    eve = await Client(Target.of(server)).register("eve")
    state = [{"type": "a", "state_key": str(n), "content": {"a": "x" * 1800}} for n in range(500)]
    room = await eve.create_room(initial_state=state)
    server.kill(*server.nodes())
    server.restart(*server.nodes())
    path, body = f"/_matrix/client/v3/rooms/{quote(room)}/send/a/1", {"a": "x" * 20_000}
    http, bearer = Target.of(server).connect(0), f"Bearer {eve.access_token}"
    reply = await http.request("PUT", path, orjson.dumps(body), bearer)
    assert (reply.status, b"one member may" in reply.body) == (429, True)


async def test_nor_are_bytes_whose_report_failed():
    async def call(operation, user_id, earlier, size, is_remedy):
        reported.append(earlier)
        if len(reported) == 1:
            raise Unavailable("The shard has no owner")
        return 0

    reported, front = [], SimpleNamespace(cluster=SimpleNamespace(call=call), settings=Settings({}))
    front.service = lambda kind: kind(front)
    allowances = allowance.Allowances(front)
    await allowances.spend("@eve:cairn.test", 5000, 0)
    with pytest.raises(Unavailable):
        await allowances.spend("@eve:cairn.test", MB, 0)
    await allowances.spend("@eve:cairn.test", MB, 0)
    assert reported == [5000, 5000]


async def test_one_members_joins_fetch_only_so_much_state(start_cairn, authority):
    def hosted(state_events):
        room = hosting.found(Room, host.signer, bob := host.user("bob"), 11, {})
        for key in range(state_events):
            room.add(host.signer, bob, "org.example.ballast", junk(), state_key=str(key))
        peers.commons.rooms[room.id] = room
        return room

    async def join(client, room):
        return await client.request("POST", f"/join/{quote(room.id)}?via={host.name}", {})

    server = start_cairn(budget="20MB", settings={"limits.rate": "true"})
    ada, eve = [await Client(Target.of(server)).register(name) for name in ("ada", "eve")]
    with Federation(authority.issue(), Target.of(server)) as peers:
        host = await peers.add_server()
        first, second, small = hosted(30), hosted(30), hosted(0)
        (await join(eve, first)).ok()
        refusal = await join(eve, second)
        assert (refusal.status, b"one member may" in refusal.body) == (403, True)
        await eve.send(first.id, junk())
        await eve.call("POST", "rooms", first.id, "leave", body={})
        for client, room in (eve, first), (eve, small), (ada, second):
            (await join(client, room)).ok()
