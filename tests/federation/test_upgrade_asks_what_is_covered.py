"""Late <- refused, and a cut. 0.5.0 hid the late one, even if no checkpoint stood for it."""

import pytest

from cairn.cluster.tasks.queue import Task, unfinished_tasks
from cairn.federation.fetch.front import buried
from cairn.rooms.compaction.operations import verify_room
from cairn.rooms.model import Verdict
from cairn.rooms.repair.old_verdicts import ASK_ABOUT_BURIED, judge_again
from cairn.rooms.write import provisional
from cairn.runtime.errors import Unavailable
from tests.rigs.peer_history import PeerHistory
from tests.rooms.room_rig import Branch, receive, whole_timeline
from tests.rooms.test_closing_gaps import MOD, across, peopled


@pytest.fixture
async def peer(tmp_path, monkeypatch):
    async with PeerHistory.running(tmp_path, monkeypatch) as peer:
        yield peer


async def upgraded(peer, monkeypatch, is_covered):
    """Gives the task, and a way to see whether the late message is shown."""

    def tell(shard):
        branch = Branch(room := peopled(shard))
        late, refused = branch.say(MOD, "late"), branch.say("@nobody:peer.test")
        assert across(room, refused, room.current).verdict is Verdict.REJECTED
        if is_covered:
            receive(room, branch.say(MOD))
        peer.hold(late, refused)
        peer.compact(room)
        with monkeypatch.context() as old:
            old.setattr(provisional, "is_in_checkpoint", lambda *_: True)
            receive(room, late)
        judge_again(room)
        return room, late, [t for t in unfinished_tasks(shard, 0) if t.kind == ASK_ABOUT_BURIED]

    def look(shard):
        assert verify_room(shard, room.room_id).problems == []
        return whole_timeline(room)[0][0].event == late

    room, late, tasks = await peer.local.on_shard(0, tell)
    assert not await peer.local.on_shard(0, look)
    return tasks[0], lambda: peer.local.on_shard(0, look)


@pytest.mark.parametrize("is_covered", [True, False])
async def test_other_servers_history_decides(peer, monkeypatch, is_covered):
    task, is_shown = await upgraded(peer, monkeypatch, is_covered)
    for _ in range(2):
        await buried.ask_about_buried(peer.front, task)
        assert await is_shown() != is_covered


async def test_it_is_shown_if_nobody_gives_that_history(peer, monkeypatch):
    task, is_shown = await upgraded(peer, monkeypatch, is_covered=False)
    peer.events.clear()
    with pytest.raises(Unavailable):
        await buried.ask_about_buried(peer.front, task)
    assert not await is_shown()
    last_try = Task(task.kind, task.subject, task.details, failures=buried.TRIES - 1)
    await buried.ask_about_buried(peer.front, last_try)
    assert await is_shown()
