"""An acknowledged write loses an effect on another shard whose operation had a bug, even once that
bug is mended. No such bug is known, so one is planted. In the control there is none.
"""

from cairn.cluster import outbox
from tests.cluster import ledger
from tests.cluster.test_undeliverable_messages import FAULTS, post_one_that_stumbles
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster


@known_bug("failed-effects")
async def test_effect_with_a_bug_is_lost(tmp_path):
    FAULTS[:] = [] if CONTROL else [KeyError("bug")] * 2 * outbox.MOST_FAILURES
    async with LocalCluster(tmp_path, shards=2) as local:
        source, target = ({local.cluster.shard_of(n): n for n in "abcdefgh"}[i] for i in (0, 1))
        await local.call(post_one_that_stumbles, source, target)
        FAULTS.clear()
        for key in (source, target):
            await local.reopen(key)
        bug_unless(await local.call(ledger.balance, target) == 1)
