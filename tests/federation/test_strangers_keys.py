"""Keys are stored for good only for servers that some room has known."""

from cairn.cluster.budget import reservations
from cairn.cluster.shard.budget_classes import STRANGERS
from cairn.federation.key_store import PublicKey, store_keys, stored_keys
from cairn.federation.stranger_keys import keep_known_servers_keys
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import crowd_shares, expire_all, pass_time
from tests.rooms.room_rig import Branch, new_room, receive

KEYS = {"ed25519:a": PublicKey(bytes(32), 5)}


async def test_a_strangers_keys_expire_and_a_former_members_do_not(tmp_path, monkeypatch):
    crowd_shares(monkeypatch)

    def join_and_leave(shard):
        branch = Branch(room := new_room(shard))
        receive(room, *(branch.member("@eve:gone.test", each) for each in ("join", "leave")))

    async with LocalCluster(tmp_path, shards=2) as local:
        for server in ("gone.test", "stranger.test"):
            await local.call(store_keys, server, KEYS)
        await local.on_shard(1 - local.cluster.shard_of("gone.test"), join_and_leave)
        pass_time(monkeypatch, 31 * 86_400)
        for index in range(2):
            await local.on_shard(index, keep_known_servers_keys)
            await local.on_shard(index, expire_all)
            assert await local.on_shard(index, lambda s: reservations.held(s, STRANGERS)) == 0
        assert await local.call(stored_keys, "gone.test") == KEYS
        assert await local.call(stored_keys, "stranger.test") == {}


async def test_keys_past_the_strangers_share_are_used_but_not_stored(tmp_path):
    servers = [f"{number}.test" for number in range(60)]
    async with LocalCluster(tmp_path, shards=1, budget=2_000_000) as local:
        for server in servers:
            assert await local.call(store_keys, server, KEYS) == KEYS
        stored = [server for server in servers if await local.call(stored_keys, server)]
        assert 0 < len(stored) < len(servers) / 2


async def test_a_join_makes_no_large_row_of_keys_free(tmp_path, monkeypatch):
    servers = [f"{number}.test" for number in range(30)]
    many = {f"ed25519:{number:0200}": PublicKey(bytes(32), 5) for number in range(20)}

    def join(shard):
        branch = Branch(room := new_room(shard))
        receive(room, *(branch.member(f"@eve:{server}", "join") for server in servers))

    async with LocalCluster(tmp_path, shards=1, budget=20_000_000) as local:
        await local.on_shard(0, join)
        for server in servers:
            for keys in KEYS, many:
                await local.call(store_keys, server, keys)
                await local.on_shard(0, keep_known_servers_keys)
        pass_time(monkeypatch, 31 * 86_400)
        await local.on_shard(0, keep_known_servers_keys)
        await local.on_shard(0, expire_all)
        sizes = [len(await local.call(stored_keys, server)) for server in servers]
    assert (sizes[0], sizes[-1]) == (21, 1)
