"""Makes a data directory with rooms that 0.3.1 has damaged. Run it in a checkout of that release:

    PYTHONPATH=. python PATH/TO/damaged_keepsake.py OUTPUT.tar.xz

With malformed `notifications` in its power levels, a mention of the whole room stored an event but
not the room's head. After a restart the event's number was given to the next one.
"""

import asyncio
import json
import sys
import tarfile
import tempfile
from pathlib import Path

from sim.clients import Client
from sim.remote.federation import Federation
from sim.servers.authority import Authority
from sim.target import Target
from tests.federation.scenes import Scene, crash, text
from tests.operations.keepsake import OPTIONS, _anonymous, _forget_the_machine
from tests.rigs.cairn import running_cairn

MENTION = {"m.mentions": {"room": True}}


async def room_with_odd_levels(alice, peers):
    scene = await Scene.set(alice, peers, room_version="9")
    levels = await alice.call("GET", "rooms", scene.room.id, "state", "m.room.power_levels", "")
    levels["users"][scene.bob] = 100
    await alice.set_state(scene.room.id, "m.room.power_levels", levels)
    await scene.peer.wait_for_pdu(lambda pdu: pdu["type"] == "m.room.power_levels")
    odd = levels | {"notifications": []}
    signer = scene.peer.signer
    await scene.link.send([scene.room.add(signer, scene.bob, "m.room.power_levels", odd, "")])
    await alice.set_state(scene.room.id, "m.room.topic", {"topic": "old"})
    return {"id": scene.room.id, "root": await alice.send(scene.room.id, text("root"))}


async def damage(alice, room, kind):
    path, content = "state/m.room.topic/", {"topic": "loud"}
    if kind == "message":
        thread = {"m.relates_to": {"rel_type": "m.thread", "event_id": room["root"]}}
        path, content = "send/m.room.message/loud", text("loud") | thread
    refused = await alice.request("PUT", f"/rooms/{room['id']}/{path}", content | MENTION)
    assert refused.status == 403
    page = await alice.request("GET", f"/rooms/{room['id']}/messages?dir=b&limit=1")
    room["loud"] = page.json()["chunk"][0]["event_id"]
    assert room["loud"] != room["root"]


async def fill(cairn, authority):
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        alice = await Client(Target.of(cairn)).register("alice")
        rooms = {"unharmed": await room_with_odd_levels(alice, peers)}
        for fate in ("reused", "unsaved"):
            for kind in ("message", "topic"):
                rooms[f"{fate} {kind}"] = await room_with_odd_levels(alice, peers)
        for kind in ("message", "topic"):
            await damage(alice, rooms[f"reused {kind}"], kind)
        await asyncio.to_thread(crash, cairn)
        await asyncio.to_thread(cairn.wait_ready)
        for kind in ("message", "topic"):
            await alice.send(rooms[f"reused {kind}"]["id"], text("next"))
            await alice.set_state(rooms[f"reused {kind}"]["id"], "m.room.name", {"name": "later"})
            await damage(alice, rooms[f"unsaved {kind}"], kind)
        return {"token": alice.access_token, "rooms": rooms}


def main(output):
    with tempfile.TemporaryDirectory() as scratch:
        directory, authority = Path(scratch) / "server", Authority(Path(scratch) / "ca")
        with running_cairn(directory, authority, **OPTIONS) as cairn:
            facts = asyncio.run(fill(cairn, authority))
        _forget_the_machine(cairn.data)
        (directory / "facts.json").write_text(json.dumps(facts, indent=1))
        for path in filter(Path.is_file, cairn.data.rglob("*")):
            assert scratch.encode() not in path.read_bytes(), path
        with tarfile.open(output, "w:xz") as archive:
            for name in ("data", "facts.json"):
                archive.add(directory / name, name, filter=_anonymous)


if __name__ == "__main__":
    main(sys.argv[1])
