"""A share that is raised in the same restart as the upgrade from 0.4 cuts history unasked, as that
release did not record the shares that it ran with. Here their record is deleted.

In the control: the share stays as it was.
"""

import asyncio
import os
import subprocess
import sys
from pathlib import Path

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.ownership.directory import SHARES_KEY
from cairn.node.launcher import run_with_storage
from cairn.runtime.retrying import persist
from cairn.storage.log import Change
from tests.known_bugs.rigs.basics import until
from tests.known_bugs.rigs.graphs import Local
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug


async def forget_shares(home):
    access, change = Access(home), Change(delete=[(SHARES_KEY, SHARES_KEY + b"\0")])
    await persist(lambda: access.log.commit([change]), 0.1, 60)
    await access.close()


@known_bug("share-raised-at-upgrade", slow=True)
def test_share_raised_with_the_upgrade(world):
    server = world.cairn({"shares.uploads": "0.01"}, shards=2, budget="60MB").start()
    alice = Local(server)
    room = alice.own_room()
    for _ in range(500):
        alice.post(room, os.urandom(30_000).hex())
    server.stop()
    # In a process of its own, which holds the directory until it ends.
    subprocess.run(
        [sys.executable, "-m", "tests.known_bugs.known." + Path(__file__).stem, server.data],
        check=True,
    )
    server.settings["shares.uploads"] = "0.01" if CONTROL else "0.6"
    server.start()
    bug_if(until(lambda: server.report("budget", "show")["history_since_ms"], 90))


if __name__ == "__main__":
    stopped = Home(Path(sys.argv[1]))
    asyncio.run(run_with_storage(stopped, lambda: forget_shares(stopped)))
