"""State that we signed with a key which is newer than the backup."""

import asyncio
import time

from sim.clients import Client
from sim.target import Target
from tests.backup.backup_rig import back_up, restored, say
from tests.federation.scenes import same_state
from tests.move.moving_rig import in_thread
from tests.rigs.waiting import eventually


async def test_it_is_reported_and_returns_with_the_key(start_cairn, start_synapse, tmp_path):
    old, synapse = await asyncio.gather(in_thread(start_cairn, shards=3), in_thread(start_synapse))
    ada, bob = [await Client(Target.of(s)).register(n) for s, n in ((old, "ada"), (synapse, "bob"))]
    room_id = await ada.create_room(room_alias_name="hall", topic="before")
    await bob.join(f"#hall:{old.server_name}")
    await back_up(old, tmp_path / "backups")
    key = (await in_thread(old.report, "key", "rotate"))["keys"][-1]
    await asyncio.sleep(2)  # Until every front signs with it.
    await bob.wait_for_event(room_id, await ada.set_state(room_id, "m.room.topic", {"topic": "b"}))
    theirs = await say(bob, room_id, "after the backup")
    await ada.wait_for_event(room_id, theirs)
    await in_thread(old.stop)
    ada.close()

    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        await ada.wait_for_event(room_id, theirs)
        assert await ada.state(room_id) != await bob.state(room_id)
        await eventually(lambda: not new.status()["healthy"])
        await in_thread(new.stop)
        ada.close()
        listed = f'{{key = "{key["public_key"]}", expired_ts = {int(time.time() * 1000)}}}'
        new.settings["federation.old_keys"] = f'{{"{key["key_id"]}" = {listed}}}'
        await in_thread(new.start)
        await same_state(room_id, ada, bob, timeout_s=60)
