"""A machine that is rolled back with its memory keeps its ledger's boot, and has forgotten records.

Ledgers b and c acknowledged a record, a lagged, and b was then rolled back. So only c has it.
"""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.cluster import directory
from cairn.cluster.commit import ensembles
from cairn.cluster.commit.ledger_service import NO_LEDGER
from cairn.cluster.commit.replica import extend_digest
from cairn.node import shard_worker
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable
from cairn.storage import ledger
from tests.cluster.ledger_search.search import PromptWire
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

RECORD = ledger.Entry(0, 1, 1, extend_digest(0, b"record"), b"record")


class Network:
    def __init__(self, link_to_c):
        self._link_to_c = link_to_c

    async def call(self, node, function, *arguments):
        if node == "c" and self._link_to_c == "only to the supervisor":
            raise MatrixError(503, NO_LEDGER, "The node's ledger does not answer")
        if function is ensembles.relay_fence and self._link_to_c != "dead":
            node = arguments[0]
        elif node == "c" and self._link_to_c == "refused":
            raise Unavailable("Connection refused")
        elif node == "c" or function is ensembles.relay_fence:
            await (asyncio.sleep(0.01) if self._link_to_c == "slow" else asyncio.Event().wait())
        return ledger.Testimony("boot", [RECORD] if node == "c" else [])


async def take_over(link_to_c, living):
    ensemble = directory.encode(ensembles.Ensemble(1, 0, 2, dict.fromkeys("abc", "boot")))
    rows = {directory.ensemble_key(0): ensemble, directory.tenure_key(0): b"tenure"}
    log = PromptWire(frozenset(rows.items()))
    await ensembles.recover(log, ensembles.Ledgers(Network(link_to_c), str), 0, b"tenure", living)
    return dict(log.log)


@pytest.mark.parametrize("link_to_c", ["slow", "cut", "refused"])
async def test_the_record_is_found_on_the_last_ledger_to_answer(link_to_c):
    rows = await take_over(link_to_c, lambda: set("abc"))
    assert rows[directory.record_key(0, 1)] == b"record"


async def test_the_wait_ends_when_the_silent_nodes_heartbeats_do():
    living = set("abc")
    asyncio.get_running_loop().call_later(0.01, living.remove, "c")
    assert directory.ensemble_key(0) not in await take_over("dead", lambda: living)


async def test_a_ledger_that_its_supervisor_gives_up_is_not_awaited():
    rows = await take_over("only to the supervisor", lambda: set("abc"))
    assert rows == {directory.tenure_key(0): b"tenure"}


async def test_a_hung_supervisor_is_not_awaited_after_one_unanswered_call(tmp_path, monkeypatch):
    answers = asyncio.Queue()

    async def call(*_):
        if await answers.get():
            return False
        raise Unavailable("The connection was lost")

    monkeypatch.setattr(shard_worker, "ROUND_S", 0)
    async with LocalCluster(tmp_path, workers=2) as local:
        worker, other = (each.worker for each in local.running.values())
        access = SimpleNamespace(node="", supervisor_of=str, dialer=SimpleNamespace(call=call))
        access.charter = SimpleNamespace(is_local=True)
        heeding = asyncio.create_task(shard_worker._heed_supervisor(worker, access, None))

        def is_awaited():
            return worker.identity.node in other.cluster.view.answering_nodes()

        await eventually(is_awaited)
        answers.put_nowait(False)
        await eventually(lambda: not is_awaited())
        assert worker.identity.name in other.cluster.view.workers
        for _ in range(2):
            answers.put_nowait(True)
        await eventually(is_awaited)
        heeding.cancel()
