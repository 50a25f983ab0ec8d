"""Three hours after its bridge, a third server's backlog leaves a Synapse an old extremity.
It then stays silent for a day. In the control the backlog comes after one hour.
"""

import msgspec

from cairn.cluster.tasks.queue import Task
from cairn.federation.send.shard import loose_ends
from cairn.federation.send.shard.bridges import LOOK, Watch
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rooms.test_bridges import go_on
from tests.rooms.test_state_beside_open_gaps import play

HOUR_S = 3600


@known_bug("full-share-resets-synapse")
async def test_it_gets_another(tmp_path, monkeypatch):
    def story(scene):
        go_on(scene, 2)
        room, now_s = scene.room, 0
        last = room.head.last
        due = [(Task(LOOK, room.room_id, msgspec.msgpack.encode(Watch("b.test"))), 0)]
        monkeypatch.setattr(loose_ends, "finish_task", lambda *_: True)
        monkeypatch.setattr(loose_ends, "schedule_task", lambda _, *task: due.append(task))
        while due and now_s < backlog_s + 24 * HOUR_S:
            task, delay_s = due.pop()
            now_s += delay_s
            ends = [*[scene.old] * (now_s > backlog_s), *scene.line.parents]
            loose_ends.end_look(room.shard, room.room_id, task, ends)
        is_bridged.append(room.head.last > last)

    backlog_s, is_bridged = HOUR_S * (1 if CONTROL else 3), []
    await play(tmp_path, story)
    bug_unless(is_bridged[0])
