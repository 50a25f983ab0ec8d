"""After a power cut, a cluster starts without a silent node where that is safe, or if told to."""

from tests.node.notes import Notes, healthy, says, status_when
from tests.node.test_node_old_disks import copy_disk, roll_back


async def test_an_even_cluster_starts_with_one_node_silent_and_one_disk_old(start_cairn, tmp_path):
    """Of the three that start, one missed the writes and one has forgotten them."""
    server = start_cairn(nodes=4, shards=4)
    notes = await Notes(server).register()
    silent, sound, old, stale = server.nodes()
    server.kill(stale)
    await status_when(server, lambda status: status["ready"])
    copy_disk(server, old, tmp_path / "old")
    await notes.write()
    server.kill(silent, sound, old)
    roll_back(old, tmp_path / "old")
    server.restart(sound, old, stale)
    await status_when(server, lambda status: status["ready"])
    await notes.check()
    await notes.write()
    server.restart(silent)
    assert not says("declared lost")(await healthy(server))
    await notes.check()


async def test_with_start_wait_a_majority_gives_up_on_the_rest(start_cairn):
    server = start_cairn(nodes=3, shards=2, settings={"start.wait": "2s"})
    notes = await Notes(server).register()
    await notes.write()
    silent, *others = server.nodes()
    server.kill(silent, *others)
    server.restart(*others)
    await status_when(server, lambda status: status["ready"])
    await notes.check()
    await notes.write()
    server.restart(silent)
    assert says(f"{silent.name} came back")(await healthy(server))
    await notes.check()
