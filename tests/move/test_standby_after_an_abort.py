"""DNS may already lead to the standby when a move is aborted."""

from sim.clients import Client
from sim.target import Target
from tests.move.moving_rig import in_thread, move, start_pair, target_of, tracebacks


async def test_the_standby_goes_on_forwarding_and_the_move_can_resume(start_cairn):
    old, new = await start_pair(start_cairn, {"shards": 2})
    ada = await Client(Target.of(old)).register("ada")
    await move(old, "start", "--to", new.data)
    await in_thread(old.run, "move", "abort")
    # So that no front can still be acting on the move.
    await in_thread(old.stop)
    await in_thread(old.start)

    forwarded = Client(target_of(new, old))
    forwarded.access_token = ada.access_token
    room_id = await forwarded.create_room()
    ben = await Client(target_of(new, old)).register("ben")
    (device,) = (await ben.call("GET", "devices"))["devices"]
    assert device["last_seen_ip"] == "0.0.0.0", "The standby's word for an address counts no more"

    await move(old, "start", "--to", new.data)
    await move(old, "cutover")
    assert (await forwarded.call("GET", "joined_rooms"))["joined_rooms"] == [room_id]
    assert not tracebacks(old)
    assert not tracebacks(new)
