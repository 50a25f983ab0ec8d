"""A standby that holds a future which the old cluster has lost, or has itself lost its copy."""

import os

import pytest
from msgspec.structs import replace

from cairn.cluster.deployment.home import Home
from tests.move.moving_rig import download, in_thread, move, start_pair, upload
from tests.move.rollback_rig import keep_copy, member_of, program_with_recurring_names, put_back


@pytest.mark.parametrize(
    ("do_names_recur", "lost", "kept"), [(True, 4, 12), (False, 4, 12), (False, 40, 1)]
)
async def test_a_resumed_copy_drops_it(start_cairn, tmp_path, do_names_recur, lost, kept):
    program = program_with_recurring_names(tmp_path / "bin") if do_names_recur else None
    old, new = await start_pair(start_cairn, {"shards": 1, "program": program})
    alice = await member_of(old)
    await in_thread(keep_copy, old, tmp_path / "copy")
    for _ in range(lost):
        await upload(old, alice, os.urandom(50_000))
    await move(old, "start", "--to", new.data)
    for _ in range(2):
        await move(old, "cutover", "--rehearse")
    await in_thread(put_back, old, tmp_path / "copy")

    files = {}
    for _ in range(kept):
        data = os.urandom(50_000)
        files[await upload(old, alice, data)] = data
    await move(old, "start", "--to", new.data)
    await move(old, "cutover")
    for media, data in files.items():
        assert await download(new, alice, media) == data


async def test_a_standby_that_was_emptied_is_paired_again(start_cairn):
    old, new = await start_pair(start_cairn, {"shards": 2})
    alice = await member_of(old)
    media = await upload(old, alice, data := os.urandom(50_000))
    await move(old, "start", "--to", new.data)
    (node,) = new.nodes()
    new.erase(node)
    home = Home(new.data)  # As release 0.4 left it, or the node would refuse to start.
    home.write_charter(replace(home.read_charter(), has_run=False))
    new.restart(node)
    await in_thread(new.wait_ready)
    assert new.status()["placement"] == []
    await move(old, "start", "--to", new.data)
    await move(old, "cutover")
    assert await download(new, alice, media) == data
