"""Neither an outage nor other traffic makes a backlog overrun a server that prunes its queue."""
# ruff: noqa: F811

from itertools import count

import pytest

from tests.federation.pulling_peer import peer  # noqa: F401
from tests.federation.test_late_copies_of_key_updates import change, queue
from tests.federation.test_long_catch_up import BODIES, LIVE, has_stored, miss, say_live
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.rigs.waiting import eventually


@pytest.mark.parametrize("failing", [{1}, {1, 3}])
async def test_outages_cost_it_nothing(rig, peer, failing):
    async def fail(transaction):
        return 503 if next(attempts) in failing else None

    attempts, peer.when_sent = count(1), fail
    peer.can_pull = peer.needs_parents = False
    await say_live(rig.local, peer, LIVE)
    peer.start_sender()
    assert await has_stored(rig, peer, LIVE) == LIVE


async def test_nor_do_updates_of_keys_ahead_of_it(rig, peer):
    peer.can_pull = peer.needs_parents = False
    await queue(rig, [change(1)], users=[f"@u{number}:cairn.test" for number in range(250)])
    await say_live(rig.local, peer, LIVE)
    peer.start_sender()
    assert await has_stored(rig, peer, LIVE) == LIVE


async def test_nor_does_a_burst_in_another_room(rig, peer):
    peer.can_pull = peer.needs_parents = False
    room_id = await miss(rig.local, peer)
    peer.is_working.clear()
    peer.start_sender()
    await eventually(lambda: peer.queue)
    await say_live(rig.local, peer, LIVE)
    await eventually(lambda: any(pdu["room_id"] != room_id for pdu in peer.queue.values()))
    peer.is_working.set()
    stored = await has_stored(rig, peer, BODIES + LIVE)
    assert sorted(stored, key=LIVE.__contains__) == BODIES + LIVE
