"""A warden that stalls, while another takes over, never leaves two seats empty."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace

import pytest

from cairn.cluster.roster import NodeEntry, Roster
from cairn.node.etcd.seats import Removal, Remove, Seat, is_unfinished
from cairn.node.etcd.warden import Warden
from cairn.runtime.errors import Unavailable
from tests.node.test_node_recovery_rules import is_durable, take

NODES = [NodeEntry(name, name, 7400, 8008, 8448) for name in "abcde"]
ADDRESSES = [node.log_peer_address for node in NODES]


class Etcd:
    def __init__(self):
        self.ids, self.rows = itertools.count(1), {}
        self.seats = [Seat(next(self.ids), address, False) for address in ADDRESSES]


class Control:
    """Stalls before its nth call. It believes throughout that it leads."""

    def __init__(self, etcd, stall_at=None):
        self._etcd, self._calls, self._stall_at = etcd, itertools.count(), stall_at
        self.has_stalled, self.may_go_on = asyncio.Event(), asyncio.Event()

    async def status(self):
        await self._call()
        return SimpleNamespace(
            leader=1, header=SimpleNamespace(member_id=1), errors=[], raftIndex=1
        )

    async def read(self, key):
        await self._call()
        return self._etcd.rows.get(key)

    async def seats(self):
        await self._call()
        return self._etcd.seats

    async def commit(self, change):
        await self._call()
        if holds := all(self._etcd.rows.get(key) == value for key, value in change.expect):
            self._etcd.rows.update(change.put)
        return holds

    async def take(self, step):
        await self._call()
        etcd = self._etcd
        if isinstance(step, Remove) and all(s.member_id != step.member_id for s in etcd.seats):
            raise Unavailable("member not found")
        etcd.seats = take(etcd.seats, step, etcd.ids)
        assert is_durable(etcd.seats, ADDRESSES)

    async def _call(self):
        if next(self._calls) == self._stall_at:
            self.has_stalled.set()
            await self.may_go_on.wait()


async def admit(control, node):
    async def agree(*_):
        return None

    charter = SimpleNamespace(budget_bytes=10**10, roster=Roster(1, NODES), has_etcd=True)

    async def answer(*_):
        return "run"

    access = SimpleNamespace(charter=charter, dialer=SimpleNamespace(call=answer))
    warden = Warden(access, control, lambda: True, agree, agree)
    warden._check_turn = agree
    for _ in range(2):
        with contextlib.suppress(Unavailable):
            return await warden.admit(node, "run")
    return None


@pytest.mark.parametrize("stall_at", range(8))
async def test_a_removal_that_lands_late_leaves_enough_voters(stall_at):
    etcd = Etcd()
    old = Control(etcd, stall_at)
    stalled = asyncio.create_task(admit(old, NODES[3]))
    await old.has_stalled.wait()
    assert await admit(Control(etcd), NODES[4])
    old.may_go_on.set()
    await stalled


def test_a_seed_is_never_removed_for_what_was_decided_before_it():
    assert not is_unfinished(Removal(1, 3, (1, 2, 3)), [Seat(3, "c", False)])
