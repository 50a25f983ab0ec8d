"""Eight rooms each pin 200 kB among messages that pack to nothing. The control has only pins."""

from contextlib import suppress

from cairn.rooms.compaction import worth
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.store.schema import PINNED
from tests.budget.floods import noise
from tests.budget.test_cuts_that_would_grow import pin
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import new_room, say


@known_bug("padded-pins-add-up")
async def test_their_cuts_copy_little(tmp_path):
    def work(shard):
        for number in range(8):
            room = new_room(shard, name=str(number))
            for _ in range(0 if CONTROL else 16):
                say(room, "a" * 60_000)
            pin(room, [say(room, noise(50_000)).event.event_id for _ in range(4)])
            with suppress(worth.NotWorthIt):
                compact_room(shard, room.room_id)
            shard.pause()
        return sum(len(body) for _, body in PINNED.under(shard))

    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        bug_unless(await local.on_shard(0, work) < 2 * worth.LEAST_HARMLESS_BYTES)
