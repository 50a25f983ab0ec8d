"""Past 512 forks that no member of ours may merge, the current state is not their resolution.

Ben's topic beats Ada's, until another fork takes away his power. In the control there are 128.
"""

import asyncio

from cairn.rooms import upkeep
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive, state_ids

LEVELS, TOPIC = "m.room.power_levels", "m.room.topic"


def topics(shard):
    room = new_room(shard)
    receive(room, Branch(room).member(BEN))
    with room.writing():
        start = room.send(ADA, LEVELS, {"users": {BEN: 50}}, "")
    receive(room, Branch(room, start).say())  # The heir of our last event is never parked.
    adas, bens, others = (Branch(room, start) for _ in range(3))
    bens.clock += 1000
    receive(room, topic := adas.event(ADA, TOPIC, {}, ""), bens.event(BEN, TOPIC, {}, ""))
    for n in range(128 if CONTROL else 620):
        receive(room, Branch(room, start).event(ADA, "x", {}, str(n)))
    receive(room, others.event(ADA, LEVELS, {"users": {}}, ""))
    return topic.event_id, state_ids(room).get((TOPIC, ""))


@known_bug("folded-forks")
def test_folded_forks_change_state(tmp_path, monkeypatch):
    monkeypatch.setattr(upkeep, "MAX_SENDERS_TRIED", 0)

    async def run():
        async with LocalCluster(tmp_path, shards=1) as local:
            return await local.on_shard(0, topics)

    expected, got = asyncio.run(run())
    verdict(expected, got, got == expected)
