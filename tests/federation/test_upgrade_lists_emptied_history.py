"""A migration lists the emptied messages that the scrollback of 0.6.0 had stored."""

from cairn.cluster.tasks.queue import SCHEDULED, TASKS
from cairn.federation.judge.shard import emptied
from cairn.migrations import m151_emptied_history  # noqa: F401
from cairn.protocol.events import redact_event
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import migrate_again
from tests.rooms.room_rig import Branch, new_room, receive

BOB = "@bob:far.test"


async def test_only_they_are_asked_for_again_and_by_one_task(tmp_path):
    def work(shard):
        branch = Branch(room := new_room(shard))
        receive(room, branch.member(BOB))
        *missed, last = (branch.say(BOB, str(n)) for n in range(4))
        fetched = [missed[0], *(redact_event(each, room.version) for each in missed[1:])]
        with room.writing():
            room.receive(last, {missed[-1].event_id: room.current})
            room.backfill(fetched)
        assert not emptied.list_emptied(shard, room.room_id, "far.test", 0)

        for _ in range(2):
            migrate_again(151)(shard)
        listed = emptied.list_emptied(shard, room.room_id, "far.test", 0)
        assert listed.keys() == {each.event_id for each in missed[1:]}
        tasks = [task for rows in (TASKS, SCHEDULED) for _, task in rows.under(shard)]
        assert [task.details for task in tasks if task.kind == emptied.ASK_AGAIN] == [b"far.test"]

    async with LocalCluster(tmp_path, shards=1, level=7) as local:
        await local.on_shard(0, work)
