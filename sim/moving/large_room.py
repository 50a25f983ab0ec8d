"""`python -m sim.moving.large_room`: give a running server a room with a long history.

One node builds it several times sooner than twelve, as each event cites the one before. So build it
on one, keep a copy of that node's directory, and move it into each cluster that is to be measured.
"""

import asyncio
import itertools
import random
from collections.abc import Iterator
from pathlib import Path

import click
import msgspec

from sim.clients import Client
from sim.matrix.events import Event
from sim.remote.federation import Federation
from sim.scenarios import rig
from sim.scenarios.chronicle import Line
from sim.servers.authority import Authority
from sim.target import Target

SERVERS = 100
EVENTS_PER_USER = 10
CHANGES_PER_MESSAGE = 20


class LargeRoom(msgspec.Struct):
    """What it takes to go on sending to the room, and to check its state."""

    servers: list[str]
    line: Line

    def traffic(self, rng: random.Random, users: list[str], changes: int) -> Iterator[Event]:
        """Without end: that many changes of membership, and then a message."""
        speaker = f"@speaker:{self.servers[0]}"
        yield self.line.member(speaker, "join")
        churn = self.line.churn(rng, users, moderator=None)
        while True:
            yield from itertools.islice(churn, changes)
            yield self.line.say(rng, speaker)

    def save(self, path: Path) -> None:
        path.write_bytes(msgspec.msgpack.encode(self))

    @classmethod
    def load(cls, path: Path) -> "LargeRoom":
        return msgspec.msgpack.decode(path.read_bytes(), type=cls)


async def build(federation: Federation, target: Target, names: list[str], events: int) -> LargeRoom:
    """`events` counts changes of membership alone."""
    host = await Client(target).register("host")
    servers = [await federation.add_server(name) for name in names]
    room = LargeRoom(names, await rig.open_line(host))
    users = [f"@user{n}:{names[n % len(names)]}" for n in range(max(1, events // EVENTS_PER_USER))]
    history = room.traffic(random.Random(1), users, CHANGES_PER_MESSAGE)
    tenth = (events + events // CHANGES_PER_MESSAGE) // 10 + 1
    for part in range(1, 11):
        await rig.feed([federation.link(s) for s in servers[:2]], itertools.islice(history, tenth))
        await host.wait_for_event(room.line.room_id, room.line.tip, rig.PATIENCE_SECONDS)
        rig.progress(f"{part}/10 of the large room is built")
    return room


@click.command(context_settings={"show_default": True})
@click.argument("file", type=click.Path(path_type=Path))
@click.option("--events", type=click.IntRange(min=1), default=2_000_000)
@click.option("--server-name", required=True)
@click.option("--address", required=True, help="The server's TLS port, as host:port.")
@click.option("--ca", type=click.Path(exists=True, path_type=Path), required=True)
@click.option("--host", default="127.0.0.1", help="This machine, as the server reaches it.")
@click.option("--bind", default="127.0.0.1", help="The address to listen on.")
@click.option("--base-port", default=11800, help="The first scripted server's port.")
def main(
    file: Path,
    events: int,
    server_name: str,
    address: str,
    ca: Path,
    host: str,
    bind: str,
    base_port: int,
) -> None:
    """Build the room, and describe it in FILE for `sim.moving --large-room`."""
    authority = Authority(ca)
    target = Target(server_name, (f"https://{address}",), authority.certificate)
    names = [f"{host}:{base_port + number}" for number in range(SERVERS)]

    async def run() -> None:
        with Federation(authority.issue(host), target, bind=bind) as federation:
            (await build(federation, target, names, events)).save(file)

    asyncio.run(run())


if __name__ == "__main__":
    main(prog_name="python -m sim.moving.large_room")
