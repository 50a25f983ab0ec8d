"""Nothing on a removed machine's disk opens a move's ports, and the clusters still forward."""

import asyncio
import contextlib

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.move import pairing, tunnel
from cairn.move.channel import Peer
from cairn.node.changes import export_home
from cairn.runtime.errors import Unavailable
from sim.clients import Client
from sim.target import Target
from tests.move.moving_rig import (
    SecretHolder,
    in_thread,
    move,
    refusal,
    start_pair,
    target_of,
    tracebacks,
)
from tests.rigs.waiting import eventually


class Disk:
    """What a machine of one of the clusters has at this moment, with a copy of the invitation."""

    def __init__(self, cluster, old, new, path):
        export_home(Home(cluster.data), path)
        access, invitation = Access(Home(path)), pairing.invite(Home(new.data))
        is_old = cluster is old
        keys = pairing.new_partner(access, invitation) if is_old else pairing.old_partner(access)
        keys.secret = lambda: b""
        self.means = {"keys": keys, "secret": SecretHolder(invitation.secret)}
        self._ports = {"old": (old, pairing.DEPARTURE_PORT), "new": (new, pairing.ARRIVAL_PORT)}

    async def opens(self):
        opened = set()
        for name, (cluster, port) in self._ports.items():
            addresses = pairing.addresses_of(Home(cluster.data).read_charter(), port)
            for means, partner in self.means.items():
                peer = Peer(addresses, partner, is_paired=False)
                with contextlib.closing(peer), contextlib.suppress(Unavailable):
                    await peer.call(tunnel.push, b"", None)  # A standby would hold a request.
                    opened.add(f"{name} by {means}")
        return opened


async def add_front(cluster):
    await in_thread(cluster.run, "node", "add", "spare", "--front")


async def remove_front(cluster):
    return " ".join((await in_thread(cluster.run, "node", "remove", "spare")).stdout.split())


async def test_removals_during_a_move_and_after_an_abort(start_cairn, tmp_path):
    old, new = await start_pair(start_cairn, {"shards": 1})
    await in_thread(new.run, "move", "invite", invitation := str(tmp_path / "invitation.json"))
    await move(old, "start", "--to", invitation)
    await add_front(new)
    first = Disk(new, old, new, tmp_path / "first")
    assert await first.opens() == {"old by keys", "old by secret", "new by secret"}
    addresses = pairing.addresses_of(Home(old.data).read_charter(), pairing.DEPARTURE_PORT)
    with contextlib.closing(Peer(addresses, first.means["keys"], is_paired=False)) as peer:
        connection = await peer.dialer.connect(addresses[0])
        assert "did not answer" not in await remove_front(new)
        await eventually(lambda: not connection.is_open)
    assert not await first.opens()

    await in_thread(old.run, "move", "abort")
    await add_front(old)
    second = Disk(old, old, new, tmp_path / "second")
    assert await second.opens() == {"new by keys", "new by secret"}
    await remove_front(old)
    await Client(target_of(new, old)).register("ada")
    assert not await second.opens()

    await move(old, "start", "--to", invitation)
    await move(old, "cutover")
    await Client(Target.of(old)).register("bob")
    assert not await first.opens() | await second.opens()
    assert not tracebacks(old, new)


async def test_a_retired_cluster_that_missed_removals_forwards(start_cairn, tmp_path):
    old, new = await start_pair(start_cairn, {"shards": 1})
    await move(old, "start", "--to", new.data)
    await move(old, "cutover")
    disk = Disk(new, old, new, tmp_path / "disk")
    assert await disk.opens() == {"old by keys", "old by secret", "new by secret"}
    await in_thread(old.stop)
    for _ in range(3):  # One more than a machine's own chain of keys reaches back.
        await add_front(new)
        await remove_front(new)
    assert not await disk.opens()

    await in_thread(old.start)
    await Client(Target.of(old)).register("ada")
    assert not await disk.opens()
    assert not tracebacks(old, new)


async def test_removals_before_a_move_void_the_invitation(start_cairn, tmp_path):
    old, new = await start_pair(start_cairn, {"shards": 1})
    await in_thread(new.run, "move", "invite", invitation := str(tmp_path / "invitation.json"))
    disk = Disk(new, old, new, tmp_path / "disk")
    for change in (add_front, remove_front):
        await asyncio.gather(change(old), change(new))
    assert not await disk.opens()
    assert "voids earlier invitations" in await refusal(old, "start", "--to", invitation)

    await in_thread(new.run, "move", "invite", invitation)
    await move(old, "start", "--to", invitation)
    await move(old, "cutover")
    await Client(Target.of(old)).register("ada")
    assert not await disk.opens()
    assert not tracebacks(old, new)
