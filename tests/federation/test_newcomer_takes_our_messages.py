"""Our member joins a room and speaks, and another server joins beside that message. That server
then asks what Synapse asks on our next one.
"""

from sim.matrix.events import Event
from tests.federation.hosted import found_room, say, set_membership
from tests.federation.scenes import text


async def test_we_give_the_state_at_each_parent_that_a_list_lacks(cairn, peers, new_user):
    founder, newcomer = await peers.add_server(), await peers.add_server()
    alice, room, link = await new_user(cairn), found_room(peers, founder), peers.link(newcomer)
    say(room, founder, "admin", "old")
    await alice.join(room.id)
    # It is made before our message, and reaches us after it.
    join = set_membership(room, newcomer, "carol")
    first = await alice.send(room.id, text("first"))
    assert await link.send([join]) == {}
    await alice.wait_for_event(room.id, join.id, 60)
    second = await alice.send(room.id, text("second"))

    pdus = (await link.get_missing_events(room.id, [join.id], [second], 50)).ok()["events"]
    listed = [Event.parse(pdu, room.version) for pdu in pdus]
    ids = {event.id for event in listed}
    assert first in ids
    lacking = {parent for event in listed for parent in event.parents} - ids
    got = [(await link.read("state_ids", room.id, event_id=each)).status for each in lacking]
    assert set(got) == {200}
