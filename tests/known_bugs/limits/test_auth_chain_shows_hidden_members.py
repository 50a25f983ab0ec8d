"""With `joined` history, a member has a name and replaces it before another server joins.
That server asks for an auth chain. In the control it asks for the old event itself.
"""

import json
from urllib.parse import quote

from tests.federation.conftest import new_user, peers
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug

__all__ = ["new_user", "peers"]


@known_bug("auth-chains-show-hidden-members")
async def test_the_old_name_stays_hidden(cairn, peers, new_user):
    alice, peer = await new_user(cairn), await peers.add_server()
    setting = {"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}}
    room_id = await alice.create_room(initial_state=[setting])
    path = "rooms", room_id, "state", "m.room.member", alice.user_id
    old, new = [
        (await alice.call("PUT", *path, body={"membership": "join", "displayname": name}))
        for name in ("Her old name", "Alice")
    ]
    await (link := peers.link(peer)).join(room_id, peer.user("bob"))
    asked = f"/v1/event_auth/{quote(room_id)}/{quote(new['event_id'])}"
    if CONTROL:
        asked = f"/v1/event/{quote(old['event_id'])}"
    bug_if("Her old name" in json.dumps((await link.request("GET", asked)).ok()))
