"""`cairn status` takes nothing that it could not learn for good news."""

import shutil
import textwrap
import time

from cairn.cli.commands import status as status_command
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.deployment.reports import recorded_disks
from cairn.runtime.retrying import persist
from tests.node.notes import status_when
from tests.operations.watching import Metrics, watcher_token
from tests.rigs.waiting import eventually

SILENT_SHARDS = """
    from cairn.rooms.compaction.operations import DAMAGED
    from cairn.runtime.errors import Unavailable

    def under(table, *args, real=type(DAMAGED).under, **options):
        if table is DAMAGED:
            raise Unavailable("Planted")
        return real(table, *args, **options)

    type(DAMAGED).under = under
"""
CUT_IN_THE_FUTURE = """
    from cairn.rooms.compaction import surveying

    surveying._arrival_ms = lambda *_: 4_000_000_000_000
"""


def plant(source, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(textwrap.dedent(source))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))


async def test_shards_that_do_not_answer_are_not_healthy(start_cairn, tmp_path, monkeypatch):
    plant(SILENT_SHARDS, tmp_path, monkeypatch)
    monkeypatch.setattr(status_command, "SHARDS_PATIENCE_S", 0.5, raising=False)
    server = start_cairn(shards=2)
    access = Access(Home(server.data))

    async def ready_status():
        return (status := await status_command._status(access))["ready"] and status

    status = await eventually(ready_status, 60)
    await access.close()
    assert not status["healthy"]
    assert "did not answer in time" in "".join(status["warnings"])
    assert Metrics(server.client_url, watcher_token(server)).total("healthy") == 0


async def test_history_is_never_dated_in_the_future(start_cairn, new_user, tmp_path, monkeypatch):
    plant(CUT_IN_THE_FUTURE, tmp_path, monkeypatch)
    server = start_cairn(shards=2, settings={"history.min_age": "0s"})
    room_id = await (user := await new_user(server)).create_room()
    for _ in range(5):
        await user.send(room_id, {"msgtype": "m.text", "body": "hi"})
    server.run("compact", "--keep-newest", "1")
    status = await status_when(server, lambda s: (s["history"] or {}).get("complete_since_ms"))
    assert status["history"]["complete_since_ms"] <= time.time() * 1000


async def test_a_dead_node_on_another_machine_still_counts(start_cairn, tmp_path):
    server = start_cairn(nodes=3, shards=1)
    access = Access(Home(server.data))
    *_, dead = server.nodes()

    async def is_recorded():
        return (await persist(lambda: recorded_disks(access.log), 0.1, 60)).get(dead.name)

    await eventually(is_recorded, 60)
    await access.close()
    server.kill(dead)
    shutil.move(dead.directory, tmp_path / "another machine")
    await status_when(server, lambda status: status["nodes"][-1]["disk_bytes"], 60)
    shutil.rmtree(tmp_path / "another machine")
