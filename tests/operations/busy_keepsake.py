"""Makes a large data directory of a server that was killed under load:

    python -m tests.operations.busy_keepsake VERSION [PATH/TO/THAT/RELEASE/cairn]

It has all that the small one has, megabytes of records in its log, and queues for a server that is
away. From 0.5.0 on it also has unfinished handshakes with that server.
"""

import asyncio
import contextlib
import functools
import itertools
import random
import sys
import tempfile
from pathlib import Path

from sim.clients import Client
from sim.servers.authority import Authority
from sim.target import Target
from tests.operations import keepsake
from tests.operations.keepsake_peer import Peer
from tests.rigs.cairn import running_cairn
from tests.rigs.waiting import eventually

BUSY_KEEPSAKES = keepsake.KEEPSAKES / "busy"
OPTIONS = keepsake.OPTIONS | {"budget": "4GB"}
LOG_BYTES = 3 << 20
"""Past SQLite's page cache of 2 MB, even without the write-ahead file."""
MESSAGES, WRITERS, FILES = 500, 3, 20


@functools.cache
def long_text(writer):
    """Zstandard finds no repeats in it, and gives each of its seven letters the same three bits in
    every record. So the records stay large, and yet the archive is small."""
    rng, seen, text = random.Random(writer), set(), ""
    while len(text) < 20_000:
        runs = [text[-5:] + letter for letter in rng.sample("JKQVWXZ", 7)]
        seen.add(run := next((each for each in runs if each not in seen), runs[0]))
        text += run[-1]
    return text


def file_content(number):
    return b"%d" % number + random.Random(0).randbytes(10_000) * 50


async def talk_until_killed(cairn, carol):
    """Gives each room's acknowledged events."""
    said = {await carol.create_room(): [] for _ in range(WRITERS)}

    async def write(room_id, body):
        for number in itertools.count():
            content = {"msgtype": "m.text", "body": body}
            said[room_id].append(await carol.send(room_id, content, transaction_id=f"n{number}"))

    (node,) = cairn.nodes()
    log = node.directory / "log/log.sqlite"
    writers = [asyncio.create_task(write(room, long_text(n))) for n, room in enumerate(said)]
    await eventually(
        lambda: sum(map(len, said.values())) > MESSAGES and log.stat().st_size > LOG_BYTES, 60
    )
    cairn.kill(node)
    for writer in writers:
        writer.cancel()
    return said


async def make_busy(cairn, peer, has_handshakes):
    carol = await Client(Target.of(cairn)).register("carol")
    uploader = keepsake.Member(cairn, "carol", carol.access_token)
    files = [
        uploader.call("POST", "/_matrix/media/v3/upload", file_content(number))["content_uri"]
        for number in range(FILES)
    ]
    async with peer.running(cairn):
        owed = await peer.go_away(carol, has_handshakes)
        said = await talk_until_killed(cairn, carol)
    return {"token": carol.access_token, "files": files, "said": said, "owed": owed}


def main(release, program=None):
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as running:
        directory, authority = Path(scratch) / "server", Authority(Path(scratch) / "ca")
        peer, has_handshakes = Peer(), tuple(map(int, release.split("."))) >= (0, 5)
        cairn = running.enter_context(
            running_cairn(directory, authority, program=program, settings=peer.settings, **OPTIONS)
        )
        handles = keepsake.fill(cairn)
        observed = keepsake.observe(cairn, handles)
        observed["users"].append([f"@carol:{keepsake.SERVER}", False])
        busy = asyncio.run(make_busy(cairn, peer, has_handshakes))
        running.close()
        facts = {"handles": handles, "observed": observed, "busy": busy}
        keepsake.pack(directory, facts, BUSY_KEEPSAKES / f"{release}.tar.xz")


if __name__ == "__main__":
    main(*sys.argv[1:])
