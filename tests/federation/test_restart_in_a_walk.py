"""A gap's last event is sent to us late, and we die halfway through fetching its ancestors.
The messages of a member who left in the gap are shown all the same."""

import asyncio
import json
from urllib.parse import unquote

from tests.federation.hosted import (
    before_answering,
    found_room,
    peers_of,
    say,
    set_membership,
    withhold,
)
from tests.rigs.waiting import eventually


async def test_a_leavers_messages_outlast_a_crash_in_a_walk(world, new_user):
    home = world.cairn().start()
    alice, halfway, released = await new_user(home), asyncio.Event(), asyncio.Event()

    async def stop_halfway(request):
        latest = json.loads(request.body or "{}").get("latest_events", ())
        if said[1].id in latest or unquote(request.path).endswith(f"/{said[0].id}"):
            halfway.set()
            await released.wait()

    async def are_all_shown():
        shown = [event["event_id"] for event in await alice.history(room.id)]
        return all(shown.count(event.id) == 1 for event in said)

    with peers_of(home) as peers:
        peer, slow = await peers.add_server(), await peers.add_server()
        room = found_room(peers, peer)
        set_membership(room, peer, "user")
        set_membership(room, slow, "late")
        await alice.join(room.id)
        said = [say(room, peer, "user", f"message {n}") for n in range(3)]
        leave = set_membership(room, peer, "user", "leave")
        link = say(room, slow, "late", "from a slow server")
        child = say(room, peer, "admin", "across the gap")
        gap = [*said, leave, link]
        room._state_before |= {each.id: room.state_before(each.id) for each in gap}
        withhold(room, *gap)
        await peers.link(peer).send([child])
        await alice.wait_for_event(room.id, child.id, 40)

        for event in gap[1:]:
            room.hold(event)
        before_answering(peers, slow, stop_halfway)
        sending = asyncio.create_task(peers.link(slow).send([link]))
        await asyncio.wait_for(halfway.wait(), 30)
        home.power_off()
        sending.cancel()
        room.hold(said[0])
        released.set()
        await asyncio.to_thread(home.start)
        await peers.link(slow).send([link])
        await alice.wait_for_event(room.id, link.id, 40)
        await eventually(are_all_shown, 60)
