"""A join to a room of version 1 fails here after the room's server has taken it, and that server is
never told. In the control the version is 2.
"""

import json
from urllib.parse import quote, unquote

from sim.wire.client import Response
from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.dead_servers import MEMBER
from tests.known_bugs.rigs.basics import need
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.rigs.waiting import eventually


@known_bug("half-joined")
async def test_failed_join_in_version_1_stays(cairn, peers, new_user):  # noqa: F811
    host, alice, asked = await peers.add_server(), await new_user(cairn), []
    alice.patience_seconds = 0

    async def answer(request):
        """It takes a join to a public room, and gives a state that lacks the create event."""
        _, _, _, _, name, room_id, *_ = unquote(request.path).split("/")
        asked.append((name, room_id))
        user_id, content = alice.user_id, {"membership": "join"}
        join = {"type": MEMBER, "room_id": room_id, "sender": user_id, "state_key": user_id}
        join |= {"content": content, "depth": 9, "auth_events": [], "prev_events": []}
        rule = {"type": "m.room.join_rules", "state_key": "", "content": {"join_rule": "public"}}
        bodies = {
            "make_join": {"room_version": room_id[1], "event": join},
            "send_join": {"state": [rule], "auth_chain": []},
        }
        return Response(200 if name in bodies else 404, json.dumps(bodies.get(name, {})).encode())

    peers._listeners[host.name].handler = answer
    room, later = f"!{2 if CONTROL else 1}:{host.name}", f"!2-later:{host.name}"
    for room_id in room, later:
        path = f"/join/{quote(room_id)}?via={host.name}"
        need((await alice.request("POST", path, {})).status == 502, "a failed join")
        need(("send_join", room_id) in asked, "a join that was taken")
    await eventually(lambda: ("make_leave", room if CONTROL else later) in asked, 60)
    bug_unless(("make_leave", room) in asked)
