"""The shard's side of `front.buried`. A later cut has taken those events, so it ends the task."""

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.fetch.shard.doubts import ANY_TIME, Inquiry, Question
from cairn.rooms.registry import open_room
from cairn.rooms.repair import old_verdicts


@operation("federation.plan_digging")
def plan_digging(shard: Shard, room_id: str, cut: int) -> Inquiry | None:
    room = open_room(shard, room_id)
    if room is None or room.head.cut != cut or (checkpoint := room.checkpoint) is None:
        return None
    events = (entry.event for entry in old_verdicts.buried(room))
    questions = sorted(Question(e.depth, e.origin_server_ts, e.event_id, 0) for e in events)
    starts = dict.fromkeys(checkpoint.extremities, ANY_TIME)
    return Inquiry(questions, starts, []) if questions else None


@operation("federation.show_buried")
def show_buried(shard: Shard, room_id: str, cut: int, covered: list[str]) -> None:
    if (room := open_room(shard, room_id)) and room.head.cut == cut:
        hidden = set(covered)
        entries = old_verdicts.buried(room)
        old_verdicts.unbury(room, [each for each in entries if each.event.event_id not in hidden])
