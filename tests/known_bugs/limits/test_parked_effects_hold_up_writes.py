"""One user's effect has a bug, and there is no more room to park those behind it.
A write then has an effect on another user of that shard. In the control there is room.
"""

import asyncio

from cairn.cluster import parked_messages
from tests.cluster import ledger
from tests.cluster import test_undeliverable_messages as broken
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


@known_bug("writes-wait-for-good")
async def test_the_other_users_write_is_answered(tmp_path, monkeypatch):
    offered, add = [], parked_messages.Parked.add
    monkeypatch.setattr(broken, "BUGS", ["planted"])
    monkeypatch.setattr(parked_messages.Parked, "add", lambda *a: offered.append(a) or add(*a))
    if not CONTROL:
        monkeypatch.setattr(parked_messages, "MOST_PARKED_BYTES", 0)
    async with LocalCluster(tmp_path, shards=2) as local:
        source, target, neighbour = broken.names(local)
        first = asyncio.create_task(local.call(broken.post_around_a_broken_one, source, target))
        await eventually(lambda: len(offered) >= 2)
        other = asyncio.create_task(local.call(ledger.transfer, source, neighbour, 1))
        tries = len(offered) + 3
        await eventually(lambda: other.done() or len(offered) >= tries)
        is_answered = other.done() and not other.exception()
        first.cancel()
        other.cancel()
        await asyncio.gather(first, other, return_exceptions=True)
    bug_unless(is_answered)
