"""Removals and `cairn status` go by the fragments that are there, and not by the running nodes."""

from asyncio import to_thread

from tests.node.fragments import Uploads, damage_uploads, upload_fragments
from tests.node.notes import healthy, says, status_when

STORES_NOTHING_YET = """
import os
from cairn.runtime.errors import Unavailable
from cairn.storage.vault.fragment_files import FragmentFiles

async def store(*args, real=FragmentFiles.store):
    if os.path.exists(__file__):
        raise Unavailable("The disk is slow")
    return await real(*args)

FragmentFiles.store = store
"""


async def test_a_removal_first_finds_damage_that_nothing_has_read(start_cairn):
    server = start_cairn(nodes=3, shards=2)
    uploads = await Uploads().make(server, 12)
    first, _, last = server.nodes()
    damage_uploads(first)
    await to_thread(server.run, "node", "remove", last.name)
    await to_thread(server.run, "verify")
    await uploads.check(server)


async def test_a_lost_upload_is_reported_and_blocks_nothing(start_cairn):
    server = start_cairn(nodes=3, shards=2)
    await Uploads().make(server, 2)
    await healthy(server)
    first, second, last = server.nodes()
    damage_uploads(first)
    damage_uploads(second)
    assert "is missing" in (await to_thread(server.run, "verify", check=False)).stdout
    status = await status_when(server, lambda s: s["ready"] and says("cannot be read")(s), 30)
    assert (status["healthy"], status["can_lose"]) == (False, 0)
    await to_thread(server.run, "node", "remove", last.name)


async def test_a_replacement_inherits_the_fragments_that_the_others_have_lost(start_cairn):
    server = start_cairn(nodes=3, shards=2)
    uploads = await Uploads().make(server, 4)
    await healthy(server)
    first, _, last = server.nodes()
    server.kill(last)
    damage_uploads(first)
    await to_thread(server.run, "node", "replace", last.name)
    await uploads.check(server)


async def test_no_spare_is_promised_before_a_refill_while_another_node_is_down(
    start_cairn, tmp_path, monkeypatch
):
    server = start_cairn(nodes=5, shards=2)
    await Uploads().make(server, 12)
    await healthy(server)
    first, *_, last = server.nodes()
    server.kill(last)
    await status_when(server, lambda status: status["ready"])
    server.erase(first)
    (tmp_path / "sitecustomize.py").write_text(STORES_NOTHING_YET)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path))
        server.restart(first)
    status = await status_when(server, lambda s: s["ready"] and s["nodes"][0]["up"])
    assert (status["can_lose"], upload_fragments(first)) == (0, [])
    (tmp_path / "sitecustomize.py").unlink()
    status = await status_when(server, lambda status: status["can_lose"])
    assert (status["can_lose"], len(upload_fragments(first))) == (1, 12)


async def test_a_dead_node_is_dropped_before_a_living_one(start_cairn):
    server = start_cairn(nodes=3, shards=2)
    uploads = await Uploads().make(server, 1)
    _, living, dead = server.nodes()
    server.kill(dead)
    await to_thread(server.run, "node", "remove", living.name, dead.name)
    await healthy(server)
    await uploads.check(server)
