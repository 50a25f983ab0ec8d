"""A Synapse holds one of our messages outside its timeline. It refuses the exact questions while
it finishes a join, or its proxy does, and `/backfill` or `/event_auth` counts the message.
In the control it answers them.
"""
# ruff: noqa: F811

import orjson
import pytest

from cairn.federation.errors import Refused
from tests.federation.pulling_peer import PEER, peer  # noqa: F401
from tests.federation.test_long_catch_up import distinct_dates, short_silence  # noqa: F401
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.federation.test_undelivered import is_caught_up, uncut, write_off
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.waiting import eventually

STILL_JOINING = {"errcode": "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE"}


@known_bug("outlier-counts-as-shown")
@pytest.mark.parametrize("cause", ["a join", "a proxy"])
async def test_outlier_counts_as_shown(rig, peer, short_silence, cause):
    def while_joining(uri, body, answer=peer.answer):
        is_open = any(part in uri for part in ("/version", "/backfill/", "/get_missing_events/"))
        if not is_open and refusals:
            raise Refused(PEER, 403, refusals.pop())
        return answer(uri, body)

    refusals = [STILL_JOINING] * 40
    with distinct_dates():
        [entry] = await uncut(rig.local, ["a"])
    peer.has_joined(entry.event)
    peer.outliers = {entry.event.event_id: orjson.loads(entry.event.json)}
    if cause == "a join" and not CONTROL:
        peer.answer = while_joining
    elif not CONTROL:
        peer.hidden = {"timestamp_to_event", "state_ids", "state"}
    await write_off(rig.local, entry)
    peer.start_sender()
    await eventually(lambda: is_caught_up(rig.local))
    await eventually(lambda: not peer.queue)
    verdict(["a"], peer.bodies(), peer.bodies() == ["a"])
