"""Breaks the server from outside, in every process that has this folder on its PYTHONPATH.

`PLANTED_FAULT` names the function to run. The server itself has no switch for any of them.
"""

import asyncio
import os
from functools import partial
from types import SimpleNamespace


def reply_before_commit():
    from cairn.cluster import worker
    from cairn.cluster.commit import committer

    wants_commit = worker.Worker.wants_commit

    def reply_at_once(self, shard):
        replies, shard.batch.replies = shard.batch.replies, []
        for reply in replies:
            shard._reply(*reply)
        wants_commit(self, shard)

    worker.Worker.wants_commit = reply_at_once
    # So that a kill is sure to fall before some commit.
    committer.Cadence.spacing_s = lambda self, *_: 0.3


def late_news():
    """No fault: a worker whose lease has lapsed gets each answer to its heartbeat a second late."""
    from cairn.cluster.ownership import heartbeat
    from cairn.runtime import clock

    async def late(beating, ask, *request):
        answer = await ask(*request)
        if beating.is_member and clock.elapsed_s() > beating.lease_end:
            await asyncio.sleep(1)
        return answer

    def start_late(self, *args):
        start(self, *args)
        self._proxy = SimpleNamespace(
            commit=partial(late, self, self._proxy.commit),
            read=partial(late, self, self._proxy.read),
            commit_and_read=partial(late, self, self._proxy.commit_and_read),
        )

    start, heartbeat.Heartbeat.__init__ = heartbeat.Heartbeat.__init__, start_late


def no_fencing():
    """A deposed owner answers, and commits, for as long as it has not heard of its successor."""
    from cairn.cluster import directory, worker
    from cairn.cluster.commit import owned_shard
    from cairn.storage.ledger import Ledger, Testimony

    def read_without_fencing(self, shard, epoch, after):
        self.sync()
        return Testimony(self.boot, self.files.read(shard, epoch, after))

    def guard_only_the_head(self):
        """Without that guard a late commit can fork the log, and the shard never opens again."""
        head = (directory.head_key(self.entry.shard), self.previous_head)
        return owned_shard.Change([head], change(self).put)

    change, owned_shard.Attempt.change = owned_shard.Attempt.change, guard_only_the_head
    Ledger.fence = read_without_fencing
    worker.Worker.has_lease = lambda self: True
    worker.CUT_OFF_S = float("inf")
    # Else it often hears in time, and does no harm for the checker to find.
    late_news()


def too_few_fragments():
    from cairn.storage.vault import placement

    placement.spares.__code__ = (lambda node_count: (node_count - 1) // 2 - 1).__code__


def dropped_gap_marker():
    from cairn.services.sync import reply

    (writer,) = (
        each for each in vars(reply).values() if "_timeline" in getattr(each, "__dict__", ())
    )
    timeline = writer._timeline
    writer._timeline = lambda self, news: timeline(self, news).replace(
        b'"limited":true', b'"limited":false'
    )


if name := os.environ.get("PLANTED_FAULT"):
    globals()[name]()
