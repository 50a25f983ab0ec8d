"""No message between two processes grows with the data, and one that does harms no other call."""

import pytest

from cairn.accounts import memberships
from cairn.accounts.memberships import MEMBERSHIPS, ROOMS_OF_USER, Membership
from cairn.net.rpc import connection
from cairn.protocol.errors import MatrixError
from tests.cluster import ledger
from tests.rigs.local import LocalCluster

ADA = "@ada:cairn.test"


async def test_a_reply_that_is_too_large_fails_alone(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path) as local:
        await local.call(ledger.put_note, "a", bytes(300_000))
        links = list(local.cluster.dialer.connections.values())
        monkeypatch.setattr(connection, "MAX_MESSAGE_BYTES", 200_000)
        for call, status in [
            (local.call(ledger.get_note, "a"), 500),
            (local.call(ledger.put_note, "b", bytes(300_000)), 413),
        ]:
            with pytest.raises(MatrixError) as refusal:
                await call
            assert refusal.value.status == status
        assert await local.call(ledger.get_note, "b") is None
        assert links
        assert all(link.is_open for link in links)


async def test_a_users_rooms_reach_a_front_in_pages_and_as_one_update(tmp_path, monkeypatch):
    rows = {f"!{n}:far.test": Membership("leave", f"${n}", ADA, 0, bytes(8000)) for n in range(600)}

    def store(shard):
        for room_id, row in rows.items():
            MEMBERSHIPS.put(shard, ADA, room_id, value=row)
            shard.pause()

    async with LocalCluster(tmp_path) as local:
        await local.on_shard(ADA, store)
        monkeypatch.setattr(connection, "MAX_FRAME_BYTES", 2 << 20)
        updates = []
        feed = local.feeds.open(ROOMS_OF_USER, lambda *update: updates.append(update), print)
        await feed.follow([ADA])
        assert updates == [(ADA, rows, True)]
        assert await memberships.read_memberships(local.cluster, ADA) == rows
