"""Between two nodes of one removal, a node that stays may be taking up new keys."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cairn.cluster.deployment.home import SetupError
from cairn.cluster.roster import NodeEntry, Roster
from cairn.node import changes
from cairn.node.etcd import control

NODES = [NodeEntry(name, "127.0.0.1", 7400, 8008, 8448) for name in ("stays", "goes")]
ACCESS = SimpleNamespace(charter=SimpleNamespace(roster=Roster(1, NODES)), credentials=None)
SILENT = {"stays": None, "goes": True}


async def test_one_silence_does_not_end_the_removal(monkeypatch):
    reports = AsyncMock(side_effect=[SILENT, {"stays": True, "goes": True}])
    log = AsyncMock(voters=AsyncMock(return_value=NODES))
    monkeypatch.setattr(changes, "gather_reports", reports)
    monkeypatch.setattr(control, "Control", lambda *_: log)
    await changes._await_quorum_without(ACCESS, "goes", Mock())
    assert (reports.await_count, log.voters.await_count) == (2, 1)


async def test_a_lasting_silence_names_the_node(monkeypatch):
    monkeypatch.setattr(changes, "gather_reports", AsyncMock(return_value=SILENT))
    monkeypatch.setattr(changes, "LOG_PATIENCE_S", 0.1)
    with pytest.raises(SetupError, match=r"remove these first: stays$"):
        await changes._await_quorum_without(ACCESS, "goes", Mock())
