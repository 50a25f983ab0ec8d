"""A spammer's messages are compacted. History, their IDs and the media cache then take 82% of the
space, which slows nothing. The control has no cache.
"""

from cairn.cluster.sealed import settle
from cairn.rooms.gaps.compacted_ids import IDS_CLASS
from cairn.services.budget.freeing import drop_oldest_ids
from cairn.services.budget.owned import survey
from cairn.services.budget.policy import Gauge
from tests.budget.test_compacted_ids import cut, redact_ben, talk, targets, with_ben
from tests.rigs.basics import need
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster


@known_bug("bulk-redaction-skips-compacted")
async def test_they_are_redacted(tmp_path):
    def fill(shard):
        spam = talk(room := with_ben(shard), 600)
        cut(room)
        settle(shard)
        return room, spam, survey(shard, 0).reserved[IDS_CLASS.name]

    def redacted(shard):
        redact_ben(room)
        return targets(room)

    async with LocalCluster(tmp_path, shards=1) as local:
        room, spam, ids = await local.on_shard(0, fill)
        space = 100 * ids // 32
        cached = ids + (0 if CONTROL else space // 10)
        used = 4 * space // 10 + cached
        gauge = Gauge(space, used, used, reserved=cached, cached=cached, ids=ids)
        need(not gauge.is_crowded(), "space to spare")
        if gauge.ids_excess():
            await drop_oldest_ids(local.cluster, gauge.ids_excess())
        bug_unless(set(spam) <= set(await local.on_shard(0, redacted)))
