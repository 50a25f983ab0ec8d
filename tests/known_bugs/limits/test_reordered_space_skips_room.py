"""Between two pages, a space's last child moves to the top. In the control it stays last."""

from tests.moderation.moderating import newcomer
from tests.rigs.basics import q
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("reordered-space-skips-room")
def test_it_is_on_the_second_page(cairn):
    member = newcomer(cairn)
    space, link = member.room(creation_content={"type": "m.space"}), {"via": [cairn.server_name]}
    for order in "123":
        member.put_state(space, "m.space.child", link | {"order": order}, room := member.room())
    path = f"/_matrix/client/v1/rooms/{q(space)}/hierarchy?limit=3"
    path += "&from=" + member.ok("GET", path)["next_batch"]
    member.put_state(space, "m.space.child", link | {"order": "9" if CONTROL else "0"}, room)
    for _ in range(2):  # A paused walk serves only one of these.
        bug_unless(room in [each["room_id"] for each in member.ok("GET", path)["rooms"]])
