"""Repeating /upgrade after a lost reply makes a second replacement: the alias and the listing
lead to one room, and the tombstone to the other.
"""

import http.client
import json
import time

from tests.known_bugs.rigs.basics import NAME, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.namespaces import User, WiredCluster


@known_bug("repeated-requests", root=True)
def test_repeated_upgrade_splits_room(world):
    c = WiredCluster(world)
    ada, bob = User(c.nodes[0], "ada"), User(c.nodes[1], "bob")
    old = ada.room(room_alias_name="hall", visibility="public", room_version="11")
    bob.ok("POST", f"/join/{q(old)}", {})
    path, wish = f"/_matrix/client/v3/rooms/{q(old)}/upgrade", {"new_version": "12"}
    if not CONTROL:
        link = http.client.HTTPConnection(c.nodes[0].host, 8008)
        link.request("POST", path, json.dumps(wish), {"Authorization": f"Bearer {ada.token}"})
        time.sleep(3)
        link.close()  # The reply is never read.
    status, reply = ada.answered("POST", path, wish, at=c.nodes[1])
    time.sleep(1)
    got = {
        "tombstone": bob.state_content(old, "m.room.tombstone").get("replacement_room"),
        "alias": bob.ok("GET", f"/directory/room/{q('#hall:' + NAME)}")["room_id"],
        "listing": " ".join(room["room_id"] for room in bob.ok("GET", "/publicRooms")["chunk"]),
    }
    if status == 200:
        got["reply"] = reply["replacement_room"]
    print(
        f"The upgrade gave {status}. Expected one replacement, got {len(set(got.values()))}: "
        f"{json.dumps(got, indent=1)}"
    )
    bug_if(len(set(got.values())) > 1)
