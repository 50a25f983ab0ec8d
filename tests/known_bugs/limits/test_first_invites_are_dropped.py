"""Another admin kicks a room's creator while an invite is owed. In the control it is sent first."""

import json

from cairn.services.rooms.creation import NewRoom, create_room
from cairn.services.rooms.membership import change_membership
from tests.actions import test_interrupted_requests as scene
from tests.actions.test_interrupted_requests import ADA, GUESTS, front, no_head_start  # noqa: F401
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("first-invites-can-be-dropped")
async def test_every_invitee_is_invited(front, no_head_start):  # noqa: F811
    admin, guest = GUESTS
    scene.put_off_until(front, lambda invitee: invitee != guest)
    levels = {"users": {ADA: 50, admin: 100}}
    wish = NewRoom(room_alias_name="hall", invite=GUESTS, room_version="11")
    room_id = await create_room(front, ADA, wish)
    front.cluster.call = front.call
    await front.call(
        scene.send_state, room_id, ADA, "m.room.power_levels", "", json.dumps(levels).encode()
    )
    await change_membership(front, admin, room_id, admin, "join", {})
    if CONTROL:
        await scene.run_scheduled(front)
    await change_membership(front, admin, room_id, ADA, "leave", {})
    await scene.run_scheduled(front)
    verdict("invite", got := (await scene.memberships(front))[1], got == "invite")
