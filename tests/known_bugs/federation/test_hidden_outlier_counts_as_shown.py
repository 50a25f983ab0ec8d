"""A Synapse holds our message outside its timeline and drops one push of it, while its proxy blocks
the exact questions. In the control the proxy blocks nothing.
"""
# ruff: noqa: F811

import orjson

from tests.federation.pulling_peer import peer  # noqa: F401
from tests.federation.test_long_catch_up import distinct_dates, short_silence  # noqa: F401
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.federation.test_undelivered import is_caught_up, uncut, write_off
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.waiting import eventually


@known_bug("outlier-counts-as-shown")
async def test_hidden_outlier_counts_as_shown(rig, peer, short_silence):
    async def drop_one_push(transaction):
        if orjson.loads(transaction.body)["pdus"]:
            del peer.when_sent
        return 200

    with distinct_dates():
        [entry] = await uncut(rig.local, ["a"])
    peer.has_joined(entry.event)
    peer.outliers = {entry.event.event_id: orjson.loads(entry.event.json)}
    peer.hidden = set() if CONTROL else {"timestamp_to_event", "state_ids", "state"}
    peer.when_sent = drop_one_push
    await write_off(rig.local, entry)
    peer.start_sender()
    await eventually(lambda: is_caught_up(rig.local))
    await eventually(lambda: not peer.queue)
    verdict(["a"], peer.bodies(), peer.bodies() == ["a"])
