"""One member renews a pusher while another takes its push key."""

from cairn.services.push import pushers
from tests.rigs.local import LocalCluster

ADA, BEN = "@ada:cairn.test", "@ben:cairn.test"


async def test_a_claim_that_a_stale_release_took_is_made_again(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        for user_id in (BEN, ADA):
            await local.call(pushers.claim_pushkey, "key", "app", user_id, False)
        await local.call(pushers.release_pushkey, "key", "app", ADA)  # Of her earlier pusher.
        for user_id in (ADA, BEN):
            await local.call(pushers.check_claim, "key", "app", user_id)
        owners = await local.on_shard(0, lambda shard: pushers.OWNERS.get(shard, "key", "app"))
        assert owners == [ADA]
