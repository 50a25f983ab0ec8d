"""A shutdown ends the invites to a room in which none of our members is joined."""

import pytest

from tests.membership.test_servers_agree import shown
from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.rigs.basics import q, until


@pytest.mark.parametrize("is_remote", [False, True], ids=["deserted", "never joined"])
def test_the_invite_ends(world, is_remote):
    home = world.cairn()
    far = world.cairn() if is_remote else home
    world.start()
    host, guest, operator = newcomer(far), newcomer(home), Operator(home)
    room, other = host.room(invite=[guest.id]), host.room(invite=[guest.id])
    assert until(lambda: shown(guest, room) == "invite")
    if not is_remote:
        host.do(room, "leave")
    job = operator.ok("DELETE", f"{ADMIN}/v2/rooms/{q(room)}", {"block": True, "purge": False})
    path = f"{ADMIN}/v2/rooms/delete_status/{job['delete_id']}"
    assert until(lambda: operator.ok("GET", path)["status"] == "complete", 60)
    assert until(lambda: shown(guest, room) != "invite")
    assert shown(guest, other) == "invite"
