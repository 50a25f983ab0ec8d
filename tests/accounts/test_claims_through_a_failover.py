"""A claim that its front sends again to the next owner uses up one key of each device."""

from cairn.accounts import one_time_keys
from cairn.cluster.shard.shard import Shard
from cairn.runtime.errors import Unavailable
from tests.rigs.local import LocalCluster

USER, ALGORITHM = "@ada:local.test", "signed_curve25519"
DEVICES = ("PHONE", "LAPTOP")


async def test_an_owner_that_fails_in_any_pause_wastes_no_key(tmp_path):
    def upload(shard):
        for device in DEVICES:
            keys = {f"{ALGORITHM}:{number}": b'"key"' for number in range(3)}
            one_time_keys.add_keys(shard, USER, device, keys, {})

    def counts(shard):
        return [one_time_keys.stock_of(shard, USER, each).counts[ALGORITHM] for each in DEVICES]

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, upload)
        shard = await local.shard(0)

        async def fail_once_committed():
            await shard.run(lambda: None)
            shard.host.give_up(shard, Unavailable("Failed by the test"))

        def fatal_pause():
            Shard.pause(shard)
            if shard.call.caller is not None:
                shard.wait(fail_once_committed())

        shard.pause = fatal_pause
        wanted = dict.fromkeys(DEVICES, ALGORITHM)
        claimed = await local.call(one_time_keys.claim_keys, USER, wanted)
        assert claimed == {device: {f"{ALGORITHM}:0": b'"key"'} for device in DEVICES}
        assert await local.on_shard(0, counts) == [2, 2]
