"""A front-only node goes on running while the storage node is put back with its memory."""

import asyncio
import itertools
import shutil

import pytest

from cairn.cluster.shard.operations import shard_of
from tests.client.test_push import add_pusher, gateway  # noqa: F401
from tests.move.moving_rig import in_thread, patched_program, tracebacks

# No process can be put back here. One that was would keep its era, and no duty would change hands.
AS_IF_WITH_MEMORY = """
from cairn.cluster.front import Front
from cairn.cluster.shard.eras import Eras, Lineage

def keep_era(eras, shard, real=Eras.__init__):
    real(eras, shard)
    eras.current, eras.lineage = 9, Lineage(9, {0: 0})

def is_in_charge(front, duty=None, real=Front.is_in_charge):
    return real(front) if duty is None else front.name == "edge/front0"

Eras.__init__, Front.is_in_charge = keep_era, is_in_charge
"""
# As if the call that stores a pusher's token had been under way, and were repeated afterwards.
# The pusher then starts again only once it has something to miss.
STORES_LATE = """
import asyncio, pathlib
from cairn.services.push.notifier import _Sender, save_progress

async def run(sender, real=_Sender.run):
    async def call(operation, *arguments, send=sender._call):
        if operation is save_progress:
            repeats.append(lambda: send(operation, *arguments))
        return await send(operation, *arguments)

    repeats, sender._call = [], call
    try:
        await real(sender)
    finally:
        if repeats:
            await repeats[-1]()
            while not pathlib.Path(__file__).with_name("sent").exists():
                await asyncio.sleep(0.05)

_Sender.run = run
"""


@pytest.mark.parametrize("patch", ["", STORES_LATE], ids=["token in memory", "token stored"])
async def test_its_pushers_miss_nothing(start_cairn, enrol, gateway, tmp_path, patch):  # noqa: F811
    async def pushed(text):
        async with asyncio.timeout(30):
            while (await received.get()).get("content", {}).get("body") != text:
                pass

    (url, received), copy = gateway, tmp_path / "copy"
    program = patched_program(tmp_path / "bin", AS_IF_WITH_MEMORY + patch)
    settings = {"push.allow_networks": "127.0.0.0/8"}
    server = await in_thread(start_cairn, shards=2, program=program, settings=settings)
    (storage,) = await in_thread(server.nodes)
    await in_thread(server.run, "node", "add", "edge", "--front")
    ada = await enrol(server, "ada")
    room, names = await ada.create_room(), (f"u{number}" for number in itertools.count())
    # The pusher's own shard must lose no position, or the pusher's next call would fail.
    while shard_of((bob := await enrol(server, next(names))).user_id, 2) == shard_of(room, 2):
        pass
    await bob.join(room)
    (await add_pusher(bob, url, "phone")).ok()
    await ada.say(room, "kept")
    await pushed("kept")

    server.pause(storage)
    shutil.copytree(storage.directory, copy, ignore=shutil.ignore_patterns("run"))
    server.resume(storage)
    await ada.say(room, *["lost"] * 20, "last lost")
    await pushed("last lost")
    await in_thread(server.kill, storage)
    shutil.rmtree(storage.directory)
    copy.rename(storage.directory)
    server.restart(storage)
    await in_thread(server.wait_ready)

    await ada.say(room, "new")
    program.with_name("sent").touch()
    await pushed("new")
    assert not tracebacks(server)
