"""The pause of a cutover against the size of the server: python -m tests.move.measure_pause 20 200

Each megabyte is one upload, and comes with 50 rows of account data.
"""

import asyncio
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

from sim.clients import Client
from sim.servers.authority import Authority
from sim.target import Target
from tests.move.moving_rig import chatting, move, upload
from tests.rigs.cairn import running_cairn

USERS, ROWS_PER_MEGABYTE, REHEARSALS = 10, 50, 5


async def fill(cluster, number, megabytes):
    client = await Client(Target.of(cluster)).register(f"user{number}")
    for megabyte in range(megabytes // USERS):
        await upload(cluster, client, os.urandom(1_000_000))
        for row in range(ROWS_PER_MEGABYTE):
            path = ("user", client.user_id, "account_data", f"row.{megabyte}.{row}")
            await client.call("PUT", *path, body={"value": os.urandom(100).hex()})


async def measure(old, new, megabytes):
    await asyncio.gather(*[fill(old, number, megabytes) for number in range(USERS)])
    async with chatting(old) as chatter:
        began = time.monotonic()
        copied = (await move(old, "start", "--to", new.data))["copied_bytes"]
        copy_s = time.monotonic() - began
        sealed = [(await move(old, "cutover", "--rehearse"))["pause_s"] for _ in range(REHEARSALS)]
        await asyncio.sleep(2)
        began = time.monotonic()
        sealed.append((await move(old, "cutover"))["pause_s"])
        await chatter.stop()
    print(
        f"{copied / 1e6:.0f} MB copied in {copy_s:.1f} s; sealed for a median of "
        f"{statistics.median(sealed):.2f} s ({min(sealed):.2f} to {max(sealed):.2f}); longest send "
        f"in the cutover {chatter.longest_wait(began):.2f} s; {len(chatter.retries)} retries"
    )


def main(megabytes):
    with tempfile.TemporaryDirectory() as name:
        directory, authority = Path(name), Authority(Path(name) / "ca")
        with (
            running_cairn(directory / "old", authority, nodes=3, engine="sqlite") as old,
            running_cairn(directory / "new", authority, nodes=3, standby=True) as new,
        ):
            asyncio.run(measure(old, new, megabytes))


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        main(int(argument))
