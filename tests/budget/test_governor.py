import asyncio
import base64
import hashlib
import random
from urllib.parse import quote

import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.directory import BUDGET_KEY, DIVIDED_KEY, PACE_KEY
from cairn.storage.log import Change, read_key
from sim.clients import Client
from sim.scenarios.rig import sampling
from sim.target import Target
from tests.rigs.waiting import eventually

MB = 1_000_000
COMPACTED = "coop.kettleworth.compacted"
NO_MINIMUM = {"history.min_age": "0s"}
A_DAY = {"history.min_age": "24h"}


def noise(rng, size):
    return {"msgtype": "m.text", "body": base64.b64encode(rng.randbytes(size)).decode()}


async def chatter(client, rooms, total_bytes, size=8000):
    """Send incompressible messages, and return each room's event IDs in order."""
    client.patience_seconds = 300

    async def fill(seed, room):
        rng = random.Random(seed)
        count = total_bytes // size // len(rooms)
        return [await client.send(room, noise(rng, size)) for _ in range(count)]

    return await asyncio.gather(*[fill(*pair) for pair in enumerate(rooms)])


async def member_of(server, rooms):
    client = await Client(Target.of(server)).register("ada")
    return client, [await client.create_room() for _ in range(rooms)]


async def fetch(client, room, event_id):
    return await client.request("GET", f"/rooms/{quote(room)}/event/{quote(event_id)}")


async def until(condition):
    async with asyncio.timeout(120):
        while not await asyncio.to_thread(condition):
            await asyncio.sleep(0.3)


def is_at_rest(server):
    """Little is left to cut or to give back. Scratch space is outside the room."""
    report = server.report("budget", "show")
    data_bytes = report["disk_bytes"] - report["layers"]["logs"]
    return data_bytes <= 1.1 * report["room_bytes"] and report["refusing"] == "nothing"


@pytest.mark.parametrize("engine", ["rocksdb", "sqlite"])
async def test_five_budgets_of_traffic_stay_inside_one(start_cairn, engine):
    server = start_cairn(engine=engine, budget="60MB", settings=NO_MINIMUM)
    client, rooms = await member_of(server, 12)
    with sampling(server.disk_bytes, 0.1) as samples:
        sent = await chatter(client, rooms, 300 * MB)
    assert max(samples) <= 60 * MB
    for room, events in zip(rooms, sent, strict=True):
        assert COMPACTED in (await fetch(client, room, events[0])).json()
        assert (await fetch(client, room, events[-1])).status == 200
    assert server.report("verify")["ok"]


async def test_a_server_over_its_budget_shrinks_while_it_serves_and_keeps_what_fits(start_cairn):
    server = start_cairn(budget="2GB", settings=NO_MINIMUM)
    client, rooms = await member_of(server, 12)
    spared = await client.create_room()
    (treasured,) = await chatter(client, [spared], MB)
    server.run("budget", "room", spared, "--exempt")
    await chatter(client, rooms, 400 * MB, size=40_000)
    server.run("budget", "set", "60MB")
    await client.send(rooms[0], noise(random.Random(0), 10))
    await until(lambda: server.disk_bytes() < 60 * MB)
    await until(lambda: is_at_rest(server))
    await asyncio.sleep(10)  # A further, needless cut would come in this time.
    report = server.report("budget", "show")
    assert report["layers"]["messages"] > 20 * MB
    assert report["refusing"] == "nothing"
    assert (await fetch(client, spared, treasured[0])).status == 200


async def test_shares_are_not_set_aside_at_the_cost_of_history_until_the_budget_is_set(start_cairn):
    server = start_cairn(budget="2GB", settings=NO_MINIMUM)
    client, rooms = await member_of(server, 12)
    sent = await chatter(client, rooms, 150 * MB, size=40_000)
    # The log as format 3 leaves it, with about 70% of the space in use.
    access = Access(Home(server.data))
    pace = await read_key(access.log, PACE_KEY)
    await access.log.commit(
        [
            Change(
                put=[(BUDGET_KEY, b"%d" % (240 * MB))], delete=[(DIVIDED_KEY, DIVIDED_KEY + b"\0")]
            )
        ]
    )

    async def has_the_governor_seen_it():
        return await read_key(access.log, PACE_KEY) != pace

    await eventually(has_the_governor_seen_it, 120)
    await access.close()
    await until(lambda: is_at_rest(server))
    await asyncio.sleep(10)  # A further, needless cut would come in this time.
    assert "Nothing is set aside" in "".join(server.report("budget", "show")["warnings"])
    for room, events in zip(rooms, sent, strict=True):
        assert (await fetch(client, room, events[0])).status == 200
    server.run("budget", "set", "240MB", "--yes")
    await until(lambda: server.report("budget", "show")["history_since_ms"])
    assert "Nothing is set aside" not in "".join(server.report("budget", "show")["warnings"])


async def test_a_budget_that_cannot_be_met_refuses_with_a_retry_and_loses_nothing(start_cairn):
    server = start_cairn(budget="30MB", settings=A_DAY)
    client, (room,) = await member_of(server, 1)
    client.patience_seconds, rng, sent = 0, random.Random(0), []
    http, bearer = Target.of(server).connect(0), f"Bearer {client.access_token}"
    with sampling(server.disk_bytes, 0.1) as samples:
        for number in range(10_000):
            path = f"/_matrix/client/v3/rooms/{quote(room)}/send/x/{number}"
            body = b'{"a":"%b"}' % base64.b64encode(rng.randbytes(20_000))
            if (answer := await http.request("PUT", path, body, bearer)).status != 200:
                break
            sent.append(answer.json()["event_id"])
    assert (answer.status, answer.json()["errcode"]) == (429, "M_LIMIT_EXCEEDED")
    assert max(samples) <= 30 * MB
    assert "refused" in server.report("budget", "show")["warnings"][0]
    assert {(await fetch(client, room, event_id)).status for event_id in sent} == {200}
    server.run("budget", "set", "1GB")
    assert (await http.request("PUT", path, body, bearer)).status == 200


async def test_a_member_recomputes_a_checkpoint_and_an_outsider_cannot(start_cairn):
    server = start_cairn(settings=A_DAY)
    client, (room,) = await member_of(server, 1)
    (sent,) = await chatter(client, [room], 2000, size=100)
    assert server.report("compact")["events"] == 0
    # Members may have yet to fetch what has only just arrived.
    assert server.report("compact", "--older-than", "0s")["events"] == 0
    assert "--at-once" in server.run("compact", "--keep-newest", "5").stderr
    planned = server.report("compact", "--at-once", "--keep-newest", "5", "--dry-run")["events"]
    assert (await fetch(client, room, sent[0])).status == 200
    assert server.report("compact", "--at-once", "--keep-newest", "5")["events"] == planned > 0
    assert [(await fetch(client, room, sent[n])).status for n in (0, -5)] == [404, 200]

    async def get(who, suffix):
        path = f"/_matrix/client/unstable/coop.kettleworth.compaction/rooms/{quote(room)}{suffix}"
        return await Target.of(server).connect(0).request("GET", path, b"", f"Bearer {who}")

    (checkpoint,) = (await get(client.access_token, "/checkpoints")).ok()["checkpoints"]
    state = (await get(client.access_token, "/checkpoints/1/state")).ok()["state"]
    hashes = sorted(hashlib.sha256(entry["event_id"].encode()).digest() for entry in state)
    digest = base64.b64encode(hashlib.sha256(b"".join(hashes)).digest()).decode().rstrip("=")
    assert checkpoint["state_digest"] == digest
    outsider = await Client(Target.of(server)).register("eve")
    assert (await get(outsider.access_token, "/checkpoints")).status == 403


async def test_a_room_s_age_limit_applies_without_any_shortage(start_cairn):
    server = start_cairn()
    client, rooms = await member_of(server, 2)
    sent = await chatter(client, rooms, 4000, size=100)
    await until(lambda: server.report("compact", "--older-than", "1s", "--dry-run")["events"] > 30)
    server.run("budget", "room", rooms[0], "--keep", "1s")
    await until(lambda: server.report("verify")["checkpoints"])
    statuses = [(await fetch(client, rooms[n], sent[n][0])).status for n in (0, 1)]
    assert statuses == [404, 200]


async def test_verify_notices_a_flipped_byte(start_cairn):
    server = start_cairn(nodes=3)
    client, rooms = await member_of(server, 1)
    await chatter(client, rooms, MB)
    server.run("compact", "--keep-newest", "1000")
    assert server.report("verify")["ok"]
    for path in server.nodes()[0].directory.glob("vault/**/*"):
        if path.is_file() and path.stat().st_size > 100_000:
            with path.open("r+b") as file:
                file.seek(5000)
                file.write(b"flipped")
    result = server.run("verify", check=False)
    assert (result.returncode, "damaged" in result.stdout) == (1, True)
