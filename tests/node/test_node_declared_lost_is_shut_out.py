"""A node that was declared lost returns with a term that an old disk has forgotten."""

from asyncio import to_thread
from contextlib import suppress
from functools import partial

import pytest

from cairn.cluster.commit.ensembles import write_off
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.node.directories import NodeDirectory
from cairn.node.etcd import audit_file, wal
from cairn.node.etcd.standing import declare_lost
from cairn.node.set_aside import Declaration
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.log import Change
from cairn.storage.logs.etcd import is_leader
from tests.node.notes import Notes, healthy, says, status_when
from tests.node.test_node_damaged_database import KEY, VALUE, store_row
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


async def test_a_seed_that_failed_alone_ranks_below_the_next_whatever_its_term(start_cairn):
    server = start_cairn(nodes=3, shards=1)
    await healthy(server)
    first, *rest = server.nodes()
    server.kill(first, *rest)
    access, far_ms = Access(Home(server.data)), 10**14

    def copy_of(node):
        return wal.read_copy(node.directory / "log/etcd", access.charter.roster.storage())

    other, seed = sorted(rest, key=lambda node: (copy_of(node).position, node.name))
    # As if the seed had tried many times, or its clock were far ahead.
    wal.leap(seed.directory / "log/etcd", 0, far_ms, commits_all=False)
    # A node that cannot set its data aside does not join, so the seed stays alone.
    (obstacle := other.directory / "set-aside").touch()
    word = [Declaration(node.name, 0, "test") for node in (first, other)]
    server.restart(other, seed)

    async def declare_until_seeded():
        await access.dialer.call(access.supervisor_of(seed.name), declare_lost, word)
        if not await to_thread(is_seeded):
            raise Unavailable("no seed yet")

    def is_seeded():
        with suppress(FileNotFoundError):
            copy = copy_of(seed)
            return copy.position[0] > far_ms and len(copy.electorates[-1]) == 1

    await persist(declare_until_seeded, 0.2, 120)
    await access.close()
    server.kill(*[node for node in server.nodes() if node.name != first.name])
    obstacle.unlink()

    server.restart(first, other)
    await status_when(server, says(f"waiting for {seed.name}"))
    await to_thread(server.run, "node", "lost", seed.name)
    notes = await Notes(server).register(4)
    await notes.write()
    server.kill(*[node for node in server.nodes() if node.name != seed.name])
    server.restart(first, other, seed)
    await healthy(server)
    await notes.check()


async def test_a_seed_that_knows_of_its_damage_replaces_no_sound_copy(start_cairn):
    server = start_cairn(nodes=3, shards=1)
    first, *rest = server.nodes()
    access = Access(Home(server.data))
    folders = {node.name: NodeDirectory(Home(server.data), node.name) for node in rest}
    databases = {name: each.etcd / "member/snap/db" for name, each in folders.items()}

    def all_hold(value):
        return all(value in path.read_bytes() for path in databases.values())

    def all_have_audited():
        found = [audit_file.load(each.etcd_audit) for each in folders.values()]
        return all(each and each.revision >= revision for each in found)

    await store_row(server)
    await eventually(partial(all_hold, VALUE), 60)
    # Once a later write is in the file, etcd does not apply the first again.
    later = Change(put=[(KEY + b"2", b"a later value")])
    await persist(lambda: access.log.commit([later]), 0.1, 60)
    await eventually(partial(all_hold, b"a later value"), 60)
    control = control_of(server, first)
    await persist(partial(control.read, KEY), 0.1, 60)
    revision = (await persist(control.status, 0.1, 60)).header.revision
    await control.close()
    await eventually(all_have_audited, 120)
    server.kill(first, *rest)

    nodes = access.charter.roster.storage()
    other, seed = sorted(folders, key=lambda n: (wal.read_copy(folders[n].etcd, nodes).position, n))
    databases[seed].write_bytes(databases[seed].read_bytes().replace(VALUE, VALUE.upper()))
    server.restart(*rest)

    async def declare_until_refused():
        word = [Declaration(first.name, 0, "test")]
        for name in folders:
            await access.dialer.call(access.supervisor_of(name), declare_lost, word)
        status = await to_thread(server.status)
        assert not status["ready"]
        if not says("has changed by itself")(status):
            raise Unavailable("no refusal yet")

    await persist(declare_until_refused, 0.2, 120)
    await access.close()
    assert wal.read_copy(folders[other].etcd, nodes).position[0] < 1000
    assert VALUE in databases[other].read_bytes()


async def test_three_of_five_serve_without_the_others_seats_and_take_them_back(start_cairn):
    server = start_cairn(nodes=5, shards=1)
    notes = await Notes(server).register(4)
    await notes.write()
    a, b, *others = server.nodes()
    server.kill(a, b, *others)
    server.restart(*others)
    await status_when(server, says(f"waiting for {a.name}, {b.name}"))
    await to_thread(server.run, "node", "lost", a.name, b.name)
    await notes.check()
    await notes.write()
    server.restart(a, b)
    await healthy(server)
    await notes.check()
