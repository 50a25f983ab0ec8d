"""A room with an open invite and no joined member is shut down. In the control, one is joined."""

from tests.membership.test_servers_agree import shown
from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.rigs.basics import need, q, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("shutdown-leaves-invites")
def test_the_invite_ends(cairn):
    host, guest, operator = newcomer(cairn), newcomer(cairn), Operator(cairn)
    room = host.room(invite=[guest.id])
    need(until(lambda: shown(guest, room) == "invite"), "the invite")
    if not CONTROL:
        host.do(room, "leave")
    job = operator.ok("DELETE", f"{ADMIN}/v2/rooms/{q(room)}", {"block": True, "purge": False})
    path = f"{ADMIN}/v2/rooms/delete_status/{job['delete_id']}"
    need(until(lambda: operator.ok("GET", path)["status"] == "complete", 60), "the shutdown")
    bug_unless(until(lambda: shown(guest, room) != "invite", 3))
