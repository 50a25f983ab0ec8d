"""Ten rooms share a server that is away. In each, a third server sends large messages, a member of
ours changes their name, and cuts follow. In the control, no server is away.
"""

from cairn.rooms.compaction.causes import compact_one_room
from cairn.rooms.compaction.growth import begin_counting, floor_growth
from cairn.rooms.outbox import debts
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.services.budget import owned
from tests.budget.floods import noise
from tests.budget.test_floods_of_rows import no_rest
from tests.budget.test_frozen_rooms import send
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say

__all__ = ["no_rest"]
BUDGET, CY = 30_000_000, "@cy:third.test"


def shared_room(shard, number):
    branch = Branch(room := new_room(shard, "11", name=f"r{number}"))
    receive(room, branch.member("@bob:away.test"), branch.member(CY))
    begin_counting(room)
    first = say(room).number
    if not CONTROL:
        debts.owe(shard, 0, "away.test", {room.room_id: first})
    return room


def talk_and_cut(room):
    for _ in range(2):
        branch, name = Branch(room), {"membership": "join", "displayname": noise(8)}
        receive(room, *[branch.say(CY, noise(20_000)) for _ in range(4)])
        send(room, ADA, "m.room.member", name, ADA)
        room.shard.pause()
    compact_one_room(room.shard, room.room_id, None, None, False)


@known_bug("dead-server-freezes-many-rooms")
async def test_later_cuts_add_little_to_their_floors(tmp_path, monkeypatch):
    def work(shard):
        rooms, floors = [shared_room(shard, number) for number in range(10)], []
        owned.survey(shard, 0)
        for _ in range(4):
            for room in rooms:
                talk_and_cut(room)
            owned.survey(shard, 0)
            floors.append(sum(map(floor_growth, rooms)))
        return floors[-1] - floors[0]

    monkeypatch.setattr(OutboundLog, "oldest_event", lambda *_: None)
    settings = {"limits": {"rate": False}}
    async with LocalCluster(tmp_path, shards=1, budget=BUDGET, settings=settings) as local:
        grown = await local.on_shard(0, work)
    verdict("under 2% of the budget", grown, grown < BUDGET / 50)
