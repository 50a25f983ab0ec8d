"""The warden gives a learner's seat away only once that learner has long been silent."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.cluster.roster import NodeEntry, Roster
from cairn.node.etcd import learner_probe
from cairn.node.etcd.seats import Seat
from cairn.node.etcd.standing import Phase, Standing
from cairn.node.etcd.warden import Warden
from cairn.runtime.errors import Unavailable
from tests.rigs.waiting import eventually

NODES = [NodeEntry(name, f"127.0.0.{n}", 7400, 8008, 8448) for n, name in enumerate("ab", 1)]
ROSTER = Roster(1, NODES)


def turn_of_a(call):
    async def is_let_in():
        try:
            await warden._check_turn(NODES[0], ROSTER, [Seat(1, NODES[1].log_peer_address, True)])
        except Unavailable as refusal:
            assert "b is joining first" in str(refusal)
            return False
        return True

    charter = SimpleNamespace(budget_bytes=10**10, roster=ROSTER, has_etcd=True)
    access = SimpleNamespace(charter=charter, dialer=SimpleNamespace(call=call))
    warden = Warden(access, None, bool, None, None)
    return is_let_in


@pytest.mark.parametrize("phase", [Phase.LEARNING, Phase.OUTSIDE])
async def test_a_late_answer_decides(monkeypatch, phase):
    async def call(*_):
        await is_answered.wait()
        return Standing(phase, False, False, ROSTER)

    monkeypatch.setattr(learner_probe, "PATIENCE_S", 3600.0)
    is_answered, is_let_in = asyncio.Event(), turn_of_a(call)
    assert not await is_let_in()
    is_answered.set()
    assert await is_let_in() == (phase is Phase.OUTSIDE)


async def test_a_dead_learner_holds_up_nobody():
    async def call(*_):
        raise Unavailable("refused")

    assert await turn_of_a(call)()


async def test_nor_does_a_silent_one_for_ever():
    await eventually(turn_of_a(lambda *_: asyncio.Event().wait()), 60)
