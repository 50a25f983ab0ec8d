"""A Synapse holds one of our messages outside its timeline. It refuses the exact questions while
it finishes a join, or its proxy does, and `/backfill` or `/event_auth` counts the message.
"""
# ruff: noqa: F811

import orjson
import pytest

from cairn.federation.errors import Refused
from tests.federation.pulling_peer import PEER, peer  # noqa: F401
from tests.federation.test_long_catch_up import distinct_dates, short_silence, try_again  # noqa: F401
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.federation.test_undelivered import is_caught_up, uncut, write_off
from tests.rigs.waiting import eventually

STILL_JOINING = {"errcode": "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE"}


@pytest.mark.parametrize("cause", ["a join", "a proxy"])
async def test_a_replay_pushes_an_outlier(rig, peer, short_silence, cause):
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
    if cause == "a join":
        peer.answer = while_joining
    else:
        peer.hidden = {"timestamp_to_event", "state_ids", "state"}
    await write_off(rig.local, entry)
    peer.start_sender()
    await eventually(lambda: is_caught_up(rig.local))
    await eventually(lambda: not peer.queue)
    assert peer.bodies() == ["a"]


async def test_an_outlier_whose_pushes_are_dropped_stays_owed_through_a_long_join(
    rig, peer, short_silence, try_again
):
    def while_joining(uri, body, answer=peer.answer):
        if any(part in uri for part in ("/version", "/backfill/", "/get_missing_events/")):
            return answer(uri, body)
        raise Refused(PEER, 403, STILL_JOINING)

    with distinct_dates():
        [entry] = await uncut(rig.local, ["a"])
    peer.has_joined(entry.event)
    peer.outliers = {entry.event.event_id: orjson.loads(entry.event.json)}
    peer.answer, peer.ignored = while_joining, ["a"]
    await write_off(rig.local, entry)
    peer.start_sender()
    await eventually(lambda: is_caught_up(rig.local))
    del peer.answer
    peer.ignored = ()
    assert await try_again(peer, ["a"]) == ["a"]
