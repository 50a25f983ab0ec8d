"""A node that was declared lost returns with a term that an old disk has forgotten."""

from asyncio import to_thread
from contextlib import suppress
from functools import partial

import pytest
from msgspec.structs import replace

from cairn.cluster.commit.ensembles import write_off
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.node.etcd import copy_files
from cairn.node.etcd.recovery import Generation
from cairn.node.etcd.standing import declare_lost
from cairn.node.set_aside import Declaration, record_declarations
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.logs.etcd import is_leader
from tests.node.notes import Notes, healthy, says, status_when
from tests.node.test_node_damaged_database import VALUE, store_row, value_on
from tests.node.test_node_old_disks import control_of, copy_disk, roll_back
from tests.rigs.waiting import eventually


async def hold_elections(server, winner, other):
    """Each change of leader begins a term."""
    controls = {node.name: control_of(server, node) for node in server.nodes()}

    async def elect(heir):
        own = await heir.status()
        while not is_leader(own):
            for each in controls.values():
                with suppress(Unavailable):
                    await each.hand_over(own.header.member_id)
            own = await heir.status()

    for heir in [other, winner] * 3:
        await persist(partial(elect, controls[heir.name]), 0.1, 120)
    for each in controls.values():
        await each.close()


async def go_on_without(server, away):
    """The command refuses a node that is paused on its own machine, so its word is sent here."""
    access, word = Access(Home(server.data)), [Declaration(away.name, 0, "test")]

    async def declare():
        for node in access.charter.roster.nodes:
            if node.name != away.name:
                await access.dialer.call(node.address(), declare_lost, word)
        await record_declarations(access.log, word)
        await write_off(access.log, [away.name])

    await persist(declare, 0.1, 120)
    await access.close()


async def age_disks(server, tmp_path, meanwhile):
    """Pause the first node. Of the rest, half missed what it did `meanwhile`, and half forgot."""
    away, *others = server.nodes()
    old, stale = others[: len(others) // 2], others[len(others) // 2 :]
    server.kill(*stale)
    await status_when(server, lambda status: status["ready"])
    for node in old:
        copy_disk(server, node, tmp_path / node.name)
    await meanwhile(away, old[0])
    server.pause(away)
    server.kill(*old)
    for node in old:
        roll_back(node, tmp_path / node.name)
    server.restart(*others)
    return away, others


@pytest.mark.parametrize("count", [3, 5])
@pytest.mark.parametrize("way", ["wakes as the leader", "starts with the others"])
async def test_it_overrules_nothing_acknowledged_since(start_cairn, tmp_path, way, count):
    server = start_cairn(nodes=count, shards=2)
    away, others = await age_disks(server, tmp_path, partial(hold_elections, server))
    if way == "wakes as the leader":
        await go_on_without(server, away)
    else:
        server.kill(away)
        await status_when(server, says(f"waiting for {away.name}"))
        await to_thread(server.run, "node", "lost", away.name)
    await status_when(server, lambda status: status["ready"])
    notes = await Notes(server).register(4)
    await notes.write()

    if way == "wakes as the leader":
        server.resume(away)
    else:
        server.kill(*[node for node in server.nodes() if node.name != away.name])
        server.restart(away, *others)
    await status_when(server, says(f"{away.name} came back"))
    await healthy(server)
    await notes.check()
    await notes.write()


async def test_a_generation_that_only_it_knows_ranks_below_the_next_whatever_its_number(
    start_cairn,
):
    server = start_cairn(nodes=3, shards=1)
    await healthy(server)
    first, other, away = server.nodes()
    server.kill(first, other, away)
    # As if it had founded many, with a node whose disk has since been rolled back.
    copy = copy_files.read_copy(data := away.directory / "log/etcd")
    far = Generation(10**6, copy.summary.generation.marks)
    copy_files.prepare_for(data, far, replace(copy, summary=replace(copy.summary, generation=far)))

    server.restart(first, other)
    await status_when(server, says(f"waiting for {away.name}"))
    await to_thread(server.run, "node", "lost", away.name)
    notes = await Notes(server).register(4)
    await notes.write()
    server.kill(*[node for node in server.nodes() if node.name != away.name])
    server.restart(first, other, away)
    await healthy(server)
    await notes.check()


async def test_a_forced_start_takes_nothing_from_damaged_databases(start_cairn):
    server = start_cairn(nodes=3, shards=1)
    first, *rest = server.nodes()
    databases = [node.directory / "log/etcd/member/snap/db" for node in rest]
    await store_row(server)
    await eventually(lambda: all(VALUE in path.read_bytes() for path in databases), 60)
    server.kill(first, *rest)
    for path in databases:
        path.write_bytes(path.read_bytes().replace(VALUE, VALUE.upper()))
    server.restart(*rest)
    await status_when(server, says(f"waiting for {first.name}"))
    await to_thread(server.run, "node", "lost", first.name)
    assert [await value_on(server, node) for node in rest] == [VALUE] * 2


async def test_three_of_five_serve_without_the_others_seats_and_take_them_back(start_cairn):
    server = start_cairn(nodes=5, shards=1)
    notes = await Notes(server).register(4)
    await notes.write()
    a, b, *others = server.nodes()
    server.kill(a, b, *others)
    server.restart(*others)
    # The first also matches while the others are still starting, and are waited for too.
    texts = f"waiting for {a.name}, {b.name}", f"cairn node lost {a.name} {b.name}"
    await status_when(server, lambda status: all(says(text)(status) for text in texts))
    await to_thread(server.run, "node", "lost", a.name, b.name)
    await notes.check()
    await notes.write()
    server.restart(a, b)
    await healthy(server)
    await notes.check()
