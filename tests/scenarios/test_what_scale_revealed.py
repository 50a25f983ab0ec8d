"""Single faults of history, each on a running server."""

import asyncio
import base64
import contextlib
import random
import re
from pathlib import Path
from urllib.parse import quote

import zstandard

from sim.clients import Client
from sim.remote.federation import Federation
from sim.scenarios import rig
from sim.servers.processes import files_under
from sim.target import Target
from tests.federation.scenes import Scene
from tests.rigs.waiting import eventually


async def test_an_event_that_moves_into_a_gap_is_not_paged_twice(cairn, authority):
    alice = await Client(Target.of(cairn)).register("pager")
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        scene = await Scene.set(alice, peers)
        first, withheld, last = (scene.say(body) for body in ("first", "withheld", "last"))
        scene.peer.refused |= {"backfill", "get_missing_events"}
        state = scene.room.state_before(last.id)
        scene.room._state_before[last.id] = state
        del scene.room.events[withheld.id]
        await scene.link.send([last])
        await alice.wait_for_event(scene.room.id, last.id)
        await scene.link.send([first])
        pages = alice.pages(scene.room.id, limit=1)
        seen = [(await anext(pages))["chunk"][0]["event_id"] for _ in range(2)]
        assert seen == [first.id, last.id]
        await scene.link.send([withheld])
        seen += [event["event_id"] async for page in pages for event in page["chunk"]]
        afresh = [event["event_id"] for event in await alice.history(scene.room.id)]
    assert afresh[-3:] == [first.id, withheld.id, last.id]
    assert sorted(seen) == sorted(afresh)


async def test_a_state_of_several_pages_is_listed_whole(cairn, authority):
    host = await Client(Target.of(cairn)).register("lister")
    line = await rig.open_line(host)
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        peer = await peers.add_server()
        users = [peer.user(f"u{number}") for number in range(2500)]
        changes = [(user, "join") for user in users] + [(user, "leave") for user in users[:100]]
        await rig.feed([peers.link(peer)], (line.member(*change) for change in changes))
    joined = await host.call("GET", "rooms", line.room_id, "joined_members")
    left = await host.request("GET", f"/rooms/{quote(line.room_id)}/members?membership=leave")
    assert joined["joined"].keys() == {host.user_id, *users[100:]}
    assert sorted(event["state_key"] for event in left.ok()["chunk"]) == sorted(users[:100])


async def test_a_large_join_is_refused_unless_its_scratch_file_fits(start_cairn):
    resident, joiner = start_cairn(), start_cairn(budget="100MB")
    host = await Client(Target.of(resident)).register("host")
    guest = await Client(Target.of(joiner)).register("guest")
    room_id, guest.patience_seconds = await host.create_room(), 0
    for number in range(200):
        await host.set_state(room_id, "big", {"text": "x" * 60_000}, str(number))
    path = f"/join/{quote(room_id)}?via={resident.server_name}"
    assert (await guest.request("POST", path, {})).status == 429
    joiner.run("budget", "set", "2GB")
    guest.patience_seconds = 30

    def scratch_files():
        return len(list(joiner.data.glob("nodes/*/*-scratch/*")))

    with rig.sampling(scratch_files, 0.01) as counts:
        assert (await guest.request("POST", path, {})).status == 200
    assert max(counts) == 1
    await eventually(lambda: not scratch_files())


def legible(data):
    """The bytes, and whatever Zstandard frames are among them, whole or not."""
    yield data
    for frame in re.finditer(re.escape(zstandard.FRAME_HEADER), data):
        with contextlib.suppress(zstandard.ZstdError):
            yield zstandard.ZstdDecompressor().decompressobj().decompress(data[frame.start() :])


def files_holding(directory, *needles):
    holding = []
    for path in filter(Path.is_file, files_under(directory)):
        with contextlib.suppress(FileNotFoundError):
            if any(needle in text for text in legible(path.read_bytes()) for needle in needles):
                holding.append(str(path.relative_to(directory)))
    return holding


async def test_redacted_content_leaves_the_disk(start_cairn):
    """Ciphertext is the one content that is stored so that a search can find it."""
    server = start_cairn(engine="sqlite")
    ada = await Client(Target.of(server)).register("ada")
    room_id, rng = await ada.create_room(), random.Random(1)

    async def send():
        secret = rng.randbytes(300)
        content = {
            "algorithm": "m.megolm.v1.aes-sha2",
            "ciphertext": base64.b64encode(secret).decode(),
        }
        event_id = await ada.send(room_id, content, "m.room.encrypted")
        return event_id, (secret[:24], base64.b64encode(secret[:24]))

    async def reclaim():
        await asyncio.to_thread(server.run, "compact")

    server.run("budget", "room", room_id, "--exempt")
    sealed, spared = await send(), await send()
    await reclaim()
    hot = await send()
    for event_id, needles in (sealed, hot):
        assert files_holding(server.data, *needles)
        await ada.call("PUT", "rooms", room_id, "redact", event_id, event_id, body={})
    await reclaim()
    try:
        await eventually(lambda: not files_holding(server.data, *sealed[1], *hot[1]), 20)
    finally:
        print(files_holding(server.data, *sealed[1]), files_holding(server.data, *hot[1]))
    assert files_holding(server.data, *spared[1])
