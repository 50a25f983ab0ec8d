"""Which servers are asked about which restored rooms, with the tasks run by hand."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cairn.cluster.restores import LAST_RESTORE, Restore
from cairn.cluster.tasks.queue import SCHEDULED, TASKS
from cairn.monitoring.after_restore import restore_warnings
from cairn.rooms.registry import require_room
from cairn.rooms.write import unwitnessed
from cairn.rooms.write.unwitnessed import ASK_SERVER, ASKED, ask_server
from cairn.runtime.clock import now_ms
from cairn.services.history import later_servers
from cairn.services.history.restored import settle_restore
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import Branch, new_room, receive

ROOMS, FAR = 5, "far.test"


@pytest.fixture
async def local(tmp_path):
    def prepare(shard):
        local.rooms = [new_room(shard, name=f"r{n}").room_id for n in range(ROOMS)]
        LAST_RESTORE.put(shard, value=Restore(now_ms() - 2, now_ms()))

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, prepare)
        await local.reopen(0)
        await local.on_shard(0, settle_restore)
        yield local


@pytest.fixture
def asked(monkeypatch):
    async def event_at(front, server, event_id):
        asked.append(event_id)
        return []

    asked = []
    monkeypatch.setattr(later_servers, "event_at", event_at)
    return asked


async def take_tasks(local):
    """Whether or not they are due."""

    def take(shard):
        found = [(rows, *row) for rows in (TASKS, SCHEDULED) for row in rows.under(shard)]
        for rows, key, _ in found:
            rows.table.delete(shard, key)
        return [task for *_, task in found if task.kind == ASK_SERVER]

    return await local.on_shard(0, take)


async def run(local, task):
    await later_servers.ask_about_rooms(SimpleNamespace(cluster=local.cluster), task)


async def test_every_room_is_asked_about_a_page_at_a_time(local, asked, monkeypatch):
    monkeypatch.setattr(later_servers, "PAGE_ROOMS", 2)
    await local.call(ask_server, FAR, True)
    pages = []
    while tasks := await take_tasks(local):
        [task] = tasks
        await run(local, task)
        pages.append(asked[:])
        await run(local, task)  # As after a front's death.
        asked.clear()
    assert list(map(len, pages)) == [2, 2, 1]
    assert len(set().union(*pages)) == ROOMS


@pytest.mark.parametrize("is_known", [True, False])
async def test_a_server_that_was_long_down_is_asked_in_the_end(local, asked, is_known):
    await local.call(ask_server, FAR, False)
    await local.call(ask_server, FAR, is_known)
    [task] = await take_tasks(local)
    await run(local, replace(task, failures=later_servers.MAX_FAILURES))
    if not is_known:
        assert not asked
        await local.call(ask_server, FAR, False)
        await run(local, *await take_tasks(local))
    assert len(asked) == ROOMS


async def test_strangers_take_turns_and_bounded_room(local, monkeypatch):
    monkeypatch.setattr(unwitnessed, "STRANGERS_A_DAY", 2)
    monkeypatch.setattr(unwitnessed, "STRANGERS_KEPT", 4)
    waiting, day_ms = [f"s{n}.test" for n in range(8)], [0]
    monkeypatch.setattr(unwitnessed, "stamp_ms", lambda shard: day_ms[0])
    monkeypatch.setattr(unwitnessed, "ago_ms", lambda shard, span_ms: day_ms[0] - span_ms)
    while waiting:
        for server in waiting:
            await local.call(ask_server, server, False)
        assert sorted(task.subject for task in await take_tasks(local)) == waiting[:2]
        del waiting[:2]
        day_ms[0] += unwitnessed.DAY_MS
    assert await local.on_shard(0, lambda shard: len(list(ASKED.under(shard)))) == 4


@pytest.mark.parametrize("has_joined_since", [True, False])
async def test_only_a_server_of_the_lost_time_ends_the_search(local, has_joined_since):
    def join(shard):
        branch = Branch(room := require_room(shard, local.rooms[0]))
        branch.clock = LAST_RESTORE.get(shard).restored_ms - (0 if has_joined_since else 2)
        receive(room, branch.member(f"@bob:{FAR}"))

    await local.on_shard(0, join)
    await local.call(later_servers.note_witness, local.rooms[0], FAR)
    [warning] = await restore_warnings(local.cluster)
    assert f"at least {ROOMS if has_joined_since else ROOMS - 1} restored rooms" in warning
