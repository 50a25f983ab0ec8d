"""A restored room asks the servers that its backup has only invited."""

from sim.clients import Client
from sim.target import Target
from tests.backup.backup_rig import back_up, restored, say
from tests.move.moving_rig import in_thread, tracebacks


async def test_a_new_direct_chat_catches_up_before_anyone_speaks(start_cairn, tmp_path):
    old, peer = start_cairn(shards=2), start_cairn(shards=2)
    ada = await Client(Target.of(old)).register("ada")
    bob = await Client(Target.of(peer)).register("bob")
    accepted, ignored = [await ada.create_room(preset="private_chat") for _ in range(2)]
    for room_id in accepted, ignored:
        await ada.call("POST", "rooms", room_id, "invite", body={"user_id": bob.user_id})
    await back_up(old, tmp_path / "backups")
    await bob.join(accepted)
    await bob.wait_for_event(accepted, lost := await say(ada, accepted, "lost"))
    await in_thread(old.stop)
    ada.close()
    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        later = await say(ada, accepted, "later")
        member = await ada.call("GET", "rooms", accepted, "state", "m.room.member", bob.user_id)
        assert member["membership"] == "join"
        await ada.call("GET", "rooms", accepted, "event", lost)
        await bob.wait_for_event(accepted, later)
        await say(ada, ignored, "anyone?")
        assert not tracebacks(new)
