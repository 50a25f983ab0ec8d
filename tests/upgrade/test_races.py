"""The level never rises beside a worker that cannot run at it, and never falls on a shard."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from cairn.cluster import directory, levels
from cairn.cluster.deployment.reports import NodeReport
from cairn.cluster.directory import LEVEL_KEY, View
from cairn.cluster.ownership.heartbeat import Heartbeat
from cairn.cluster.shard.level import level_of, take_up_level
from cairn.cluster.worker import Worker
from cairn.move.cutover import Arrival
from cairn.node import upgrade
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, read_key
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.upgrade.next_release import LEVEL

UPGRADED = NodeReport(1, "run", "", {}, 0, True, "", [], [], True, newest_level=LEVEL)


@pytest.fixture(autouse=True)
def newer_command(monkeypatch):
    monkeypatch.setattr(upgrade, "NEWEST_LEVEL", LEVEL)


@pytest.mark.parametrize(
    ("report", "view", "obstacle"),
    [
        (None, View(), "a is down"),
        (UPGRADED, View({"a/0": SimpleNamespace(node="a", newest_level=LEVEL - 1)}), "workers"),
        (UPGRADED, View(arrival=directory.encode(Arrival("new"))), "create a new standby"),
    ],
)
def test_what_holds_up_finalizing(report, view, obstacle):
    [found] = upgrade.Releases(LEVEL - 1, {"a": report}, view).obstacles()
    assert obstacle in found


async def test_a_worker_that_joins_after_the_survey_keeps_the_level_down(tmp_path, monkeypatch):
    async def survey(access):
        await local.start_worker("late")
        await eventually(lambda: "late" in local.cluster.view.workers)
        return upgrade.Releases(LEVEL - 1, {"a": UPGRADED}, View())

    monkeypatch.setattr(upgrade, "survey_releases", survey)
    async with LocalCluster(tmp_path) as local:
        before = await read_key(local.log, LEVEL_KEY)
        with pytest.raises(Unavailable):
            await upgrade._raise_level(SimpleNamespace(log=local.log, catch_up=AsyncMock()))
        assert await read_key(local.log, LEVEL_KEY) == before


async def test_a_worker_cannot_join_at_a_level_that_has_since_risen(tmp_path):
    async with LocalCluster(tmp_path) as local:
        info = next(iter(local.cluster.view.workers.values()))
        seen, raised = await read_key(local.log, LEVEL_KEY), levels.encode_level(LEVEL)
        for name in list(local.cluster.view.workers):
            await local.crash(name)
        await local.log.commit([Change(put=[(LEVEL_KEY, raised)])])
        late = Heartbeat("late", local.log, local.log, local.cluster, lambda: None)
        await late._join(lambda *_: info, seen)
        assert not late.is_member
        assert await read_key(local.log, LEVEL_KEY) == raised


async def test_an_owner_that_has_not_heard_keeps_the_shards_level(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path, shards=1) as local:
        with monkeypatch.context() as informed:
            informed.setattr(Worker, "level", LEVEL)
            assert await local.on_shard(0, take_up_level) == LEVEL
        await local.reopen(0)
        assert await local.on_shard(0, take_up_level) == await local.on_shard(0, level_of) == LEVEL
