"""Until the scrub comes to them, `cairn status` says healthy over fragments that are damaged.

The control runs `cairn verify` first.
"""

from asyncio import to_thread

from tests.node.fragments import Uploads, damage_uploads
from tests.node.notes import healthy
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug


@known_bug("status-gaps", strict=False)
async def test_healthy_over_unread_damage(start_cairn):
    server = start_cairn(shards=1)
    await Uploads().make(server, 1)
    await healthy(server)
    damage_uploads(*server.nodes())
    if CONTROL:
        await to_thread(server.run, "verify", check=False)
    bug_if(server.status()["healthy"])
