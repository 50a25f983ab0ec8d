"""`python -m sim sends`: how many messages local members can send to one node in a second.

The loop is closed: each client sends its next message once the last is acknowledged, over TLS.
Nobody syncs, and no other server is in the rooms. Afterwards every room is read back.
"""

import asyncio
import json
import sys
import time
from collections import Counter
from pathlib import Path

import click
import uvloop

from sim.clients import Client
from sim.matrix.signing import Json
from sim.servers.authority import Authority
from sim.servers.cairn import Cairn
from sim.servers.homeserver import Homeserver
from sim.servers.launching import launched
from sim.target import Target
from sim.workloads.tally import Histogram


class _Sender:
    def __init__(self, client: Client, room_id: str) -> None:
        self.client = client
        self.room_id = room_id
        self.sent: list[tuple[str, str]] = []
        """Each event's ID and body."""

    async def send_until(self, end: float, latencies: Histogram) -> None:
        while (began := time.monotonic()) < end:
            body = f"Message {len(self.sent)} from {self.client.user_id}, of an ordinary length."
            event_id = await self.client.send(self.room_id, {"msgtype": "m.text", "body": body})
            self.sent.append((event_id, body))
            latencies.record(time.monotonic() - began)

    async def is_read_back(self) -> bool:
        """Whether the room has just what was acknowledged to this client, in order."""
        return self.sent == [
            (event["event_id"], event["content"]["body"])
            for event in await self.client.history(self.room_id)
            if event["sender"] == self.client.user_id and event["type"] == "m.room.message"
        ]


async def measure(
    server: Homeserver, clients: int, rooms: int, warmup: float, seconds: float
) -> Json:
    target, senders = Target.of(server), list[_Sender]()
    for number in range(clients):
        client = await Client(target).register(f"sender{number}")
        if number < rooms:
            senders.append(_Sender(client, await client.create_room()))
        else:
            senders.append(_Sender(client, await client.join(senders[number % rooms].room_id)))

    async def send_for(length: float) -> Histogram:
        latencies, end = Histogram(), time.monotonic() + length
        await asyncio.gather(*[sender.send_until(end, latencies) for sender in senders])
        return latencies

    await send_for(warmup)
    before, began = server.programs.cpu_by_process(), time.monotonic()
    own_before = time.process_time()
    latencies = await send_for(seconds)
    elapsed, own = time.monotonic() - began, time.process_time() - own_before
    count, cpu_us = latencies.count(), Counter[str]()
    for process, used in server.programs.cpu_by_process().items():
        cpu_us[process[0]] += round((used - before.get(process, 0)) / count * 1e6)
    is_correct = all(await asyncio.gather(*[sender.is_read_back() for sender in senders]))
    for sender in senders:
        sender.client.close()
    return {
        "sends_per_second": round(count / elapsed, 1),
        "correct": is_correct,
        "latency_ms": {f"p{n}": round(latencies.quantile(n / 100) * 1000, 1) for n in (50, 99)},
        "cpu_us_per_send": cpu_us,
        "generator_cores": round(own / elapsed, 2),
    }


@click.command()
@click.option("--clients", default=48, type=click.IntRange(min=1))
@click.option("--rooms", type=click.IntRange(min=1), show_default="one for each client")
@click.option("--seconds", default=20.0, type=click.FloatRange(min=0, min_open=True))
@click.option("--warmup", default=3.0, help="Seconds of sends that are checked but not timed.")
@click.option("--cores", default=4, type=click.IntRange(min=1), help="Pin the server to this many.")
@click.option("--set", "settings", multiple=True, metavar="KEY=VALUE", help="A setting.")
@click.option("--program", type=click.Path(path_type=Path), help="Another build's `cairn` command.")
def sends(
    clients: int,
    rooms: int | None,
    seconds: float,
    warmup: float,
    cores: int,
    settings: tuple[str, ...],
    program: Path | None,
) -> None:
    """Send from local members as fast as one node answers. Fails if any message is lost."""

    def server_in(directory: Path) -> Cairn:
        given = dict(setting.partition("=")[::2] for setting in settings)
        return Cairn(directory, Authority(directory / "ca"), settings=given, program=program)

    with launched(server_in, None, cores) as server:
        figures = uvloop.run(measure(server, clients, rooms or clients, warmup, seconds))
    click.echo(json.dumps(figures, indent=2))
    if not figures["correct"]:
        sys.exit(1)
