"""A limit: damage is not known until it is read."""

from asyncio import to_thread

from tests.move.moving_rig import patched_program
from tests.node.fragments import Uploads, damage_uploads
from tests.node.notes import healthy, says, status_when

SCRUB_HAS_NOT_COME = """
import asyncio
from cairn.node.scrubbing import Scrubber
Scrubber.scrub = lambda self: asyncio.sleep(0)
"""


async def test_the_status_is_healthy_over_damage_until_it_is_read(start_cairn, tmp_path):
    server = start_cairn(shards=1, program=patched_program(tmp_path / "late", SCRUB_HAS_NOT_COME))
    await Uploads().make(server, 1)
    await healthy(server)
    damage_uploads(*server.nodes())
    assert (await to_thread(server.status))["healthy"]
    assert (await to_thread(server.run, "verify", check=False)).returncode
    assert not (await status_when(server, says("cannot be read"), 30))["healthy"]
