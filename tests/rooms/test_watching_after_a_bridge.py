"""A third server's backlog can leave a Synapse an old extremity at any time after its bridge."""

import heapq

import msgspec
import pytest

from cairn.cluster.tasks.queue import Task
from cairn.federation.send.shard import loose_ends
from cairn.federation.send.shard.bridges import LOOK, Watch
from tests.rooms.test_bridges import go_on, is_sound
from tests.rooms.test_state_beside_open_gaps import play

HOUR_S = 3600


def look(room, monkeypatch, watches, until_s, ends_at):
    """Runs the watches as the queue would. Gives the time of each look."""
    due, times = [(0, msgspec.msgpack.encode(watch)) for watch in watches], []

    def schedule(_, task, delay_s):
        heapq.heappush(due, (times[-1] + delay_s, task.details))

    monkeypatch.setattr(loose_ends, "finish_task", lambda *_: True)
    monkeypatch.setattr(loose_ends, "schedule_task", schedule)
    while due and due[0][0] < until_s:
        now_s, details = heapq.heappop(due)
        times.append(now_s)
        task = Task(LOOK, room.room_id, details)
        loose_ends.end_look(room.shard, room.room_id, task, ends_at(now_s))
    return times


@pytest.mark.parametrize("hours", [1, 3, 40 * 24])
async def test_it_gets_another_bridge_at_the_next_look(tmp_path, monkeypatch, hours):
    def story(scene):
        def ends_at(now_s):
            return [*[scene.old] * (now_s > hours * HOUR_S), *scene.line.parents]

        go_on(scene, 2)
        last = scene.room.head.last
        look(scene.room, monkeypatch, [Watch("b.test")], (hours + 1) * HOUR_S + 2, ends_at)
        assert scene.room.head.last > last and is_sound(scene, [scene.old])

    await play(tmp_path, story)


@pytest.mark.parametrize(("is_brief", "expected"), [(False, 24), (True, 0)])
async def test_one_watch_lasts_and_only_after_a_bridge(tmp_path, monkeypatch, is_brief, expected):
    def story(scene):
        watches = [Watch("b.test", is_brief)] * 3
        times = look(scene.room, monkeypatch, watches, 48 * HOUR_S, lambda _: None)
        assert sum(each >= 24 * HOUR_S for each in times) == expected

    await play(tmp_path, story)
