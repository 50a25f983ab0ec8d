"""A hundred forks each set state, and nobody may merge them. The bound of about 512 states is
lowered to 80. The control has 50 forks.
"""

from cairn.rooms import upkeep
from cairn.rooms.write import parking
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room, receive


@known_bug("many-forks-lose-state")
async def test_the_state_of_every_fork_counts(tmp_path, monkeypatch):
    monkeypatch.setattr(upkeep, "MAX_SENDERS_TRIED", 0)
    monkeypatch.setattr(upkeep, "MAX_PARKED_STATES", 15)
    monkeypatch.setattr(parking, "MAX_STATES", 80)
    forks = 50 if CONTROL else 100

    def fork(shard):
        room = new_room(shard)
        with room.writing():
            start = room.send(ADA, "m.room.topic", {"topic": ""}, "")
        for number, branch in enumerate([Branch(room, start) for _ in range(forks)]):
            receive(room, branch.event(ADA, "x", {}, str(number)))
            upkeep.merge(room)
        return len(list(room.state_items(type="x")))

    async with LocalCluster(tmp_path, shards=1) as local:
        verdict(forks, got := await local.on_shard(0, fork), got == forks)
