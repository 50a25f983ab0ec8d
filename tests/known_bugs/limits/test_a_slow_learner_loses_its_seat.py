"""The warden gives a learner's seat to the next node if one answer of the learner's is late.

In the control it answers at once.
"""

import asyncio
from types import SimpleNamespace

from cairn.cluster.roster import NodeEntry, Roster
from cairn.node.etcd.seats import Seat
from cairn.node.etcd.standing import Phase, Standing
from cairn.node.etcd.warden import Warden
from cairn.runtime.errors import Unavailable
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("slow-learner-starts-over")
async def test_a_slow_learner_loses_its_seat():
    nodes = [NodeEntry(name, f"127.0.0.{n}", 7400, 8008, 8448) for n, name in enumerate("ab", 1)]
    roster = Roster(1, nodes)

    async def call(*_):
        await asyncio.sleep(0 if CONTROL else 1.5)
        return Standing(Phase.LEARNING, False, False, roster)

    charter = SimpleNamespace(budget_bytes=10**10, roster=roster, has_etcd=True)
    access = SimpleNamespace(charter=charter, dialer=SimpleNamespace(call=call))
    warden, outcome = Warden(access, None, bool, None, None), "a takes the seat"
    try:
        await warden._check_turn(nodes[0], roster, [Seat(1, nodes[1].log_peer_address, True)])
    except Unavailable as refusal:
        outcome = str(refusal)
    verdict("b is joining first", outcome, "b is joining first" in outcome)
