"""How long events take to reach a bridge: `python -m tests.bridges.benchmark [--nodes 3]`.

Members send at a fixed rate, whatever the replies do, and a few rooms get most of it. Each delay
runs from the moment that a send was due until the bridge has read it. It exits with 1 if an event
is missing, repeated or out of its room's order, or if the p99 is over the target.
"""

import asyncio
import random
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import aiohttp
import click
import uvloop
from aiohttp import web

from sim.servers.authority import Authority
from sim.servers.ports import free_port
from tests.bridges.scripted import ScriptedBridge
from tests.rigs.basics import SETTINGS, parallel, q
from tests.rigs.members import Member, text
from tests.rigs.servers import World
from tests.rigs.waiting import eventually

TARGET_MS, ROOMS, WARM_UP_S = 250, 50, 3


async def measure(server, port, speakers, rate, seconds):
    """Gives the milliseconds until the bridge had each event and until its send was answered, and
    each room's events as the bridge got them."""
    delays, replies, heard, seen = {}, {}, defaultdict(list), set()
    total = rate * (WARM_UP_S + seconds)

    async def take(request):
        events, now = (await request.json())["events"], time.monotonic()
        if request.path not in seen:
            seen.add(request.path)
            for event in (each for each in events if "due" in each["content"]):
                heard[event["room_id"]].append(event["event_id"])
                delays[int(event["content"]["body"])] = (now - event["content"]["due"] / 1e6) * 1000
        return web.json_response({})

    async def send(number, due, member, room):
        url = f"{server.client_url}/_matrix/client/v3/rooms/{q(room)}/send/m.room.message/b{number}"
        content = text(str(number)) | {"due": int(due * 1e6)}
        async with session.put(url, json=content, headers=member.headers) as reply:
            reply.raise_for_status()
        replies[number] = (time.monotonic() - due) * 1000

    app = web.Application()
    app.router.add_put("/_matrix/app/v1/transactions/{id}", take)
    await (runner := web.AppRunner(app, access_log=None)).setup()
    await web.TCPSite(runner, "127.0.0.1", port).start()
    await eventually(lambda: seen)
    chosen = random.choices(speakers, [1 / (1 + n) for n in range(len(speakers))], k=total)
    async with (
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=256)) as session,
        asyncio.TaskGroup() as sends,
    ):
        began = time.monotonic()
        for number, speaker in enumerate(chosen):
            await asyncio.sleep(max(0, (due := began + number / rate) - time.monotonic()))
            sends.create_task(send(number, due, *speaker))
    await eventually(lambda: len(delays) == total, 120)
    await runner.cleanup()
    timed = range(rate * WARM_UP_S, total)
    return sorted(map(delays.get, timed)), sorted(map(replies.get, timed)), heard


def in_order(member, room):
    ids, start = [], ""
    while (page := member.ok("GET", f"/rooms/{q(room)}/messages?dir=b&limit=1000{start}"))["chunk"]:
        ids += [each["event_id"] for each in page["chunk"] if "due" in each["content"]]
        if "end" not in page:
            break
        start = f"&from={q(page['end'])}"
    return ids[::-1]


@click.command(help=__doc__)
@click.option("--nodes", default=1, show_default=True)
@click.option("--rate", default=1000, show_default=True, help="Events a second.")
@click.option("--seconds", default=30, show_default=True)
def main(nodes, rate, seconds):
    root = Path(tempfile.mkdtemp(prefix="cairn-bridge-benchmark-"))
    world, port = World(root, Authority(root / "authority")), free_port()
    with world.cleanups:
        server = world.cairn(dict.fromkeys(SETTINGS), nodes=nodes, shards=None).start()
        bridge = ScriptedBridge(world, server, url=f"http://127.0.0.1:{port}").add()

        def speaker(number):
            member = Member(server, f"member{number}", password=None)
            bridge.puppet(str(number)).join(room := member.room())
            return member, room

        speakers = parallel(speaker, range(ROOMS))
        delays, replies, heard = uvloop.run(measure(server, port, speakers, rate, seconds))
        wrong = sum(heard[room] != in_order(member, room) for member, room in speakers)
    p50, p99 = (delays[int(share * len(delays))] for share in (0.5, 0.99))
    sends_p99 = replies[int(0.99 * len(replies))]
    click.echo(
        f"{len(delays):,} events at {rate:,} a second: p50 {p50:.0f} ms, p99 {p99:.0f} ms, "
        f"longest {delays[-1]:.0f} ms. The sends alone: p99 {sends_p99:.0f} ms. "
        f"{wrong} rooms differ from what the bridge got."
    )
    raise SystemExit(1 if wrong or p99 > TARGET_MS else 0)


if __name__ == "__main__":
    main()
