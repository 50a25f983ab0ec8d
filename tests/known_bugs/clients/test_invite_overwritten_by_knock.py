"""An invite that answers a knock is acknowledged and then overwritten by the knock, if it
arrives before the answer to send_knock.

A remote room accepts a knock at once, and its invite gets here before the answer to send_knock
does.
"""

import hashlib
import json
import time

from tests.known_bugs.rigs.basics import b64, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Peer, hashed, id_of


class Host(Peer):
    """A scripted server with a room of version 11 whose moderator invites whoever knocks."""

    def __init__(self, world, home):
        super().__init__(world, home)
        self.invited = self.knock = None
        self.room, self.moderator = f"!door:{self.name}", f"@moderator:{self.name}"
        self.auth = ["$" + b64(hashlib.sha256(bytes([n])).digest(), b"-_") for n in range(3)]
        self.preview = [
            {
                "type": "m.room.create",
                "state_key": "",
                "sender": self.moderator,
                "content": {"room_version": "11"},
            },
            {
                "type": "m.room.join_rules",
                "state_key": "",
                "sender": self.moderator,
                "content": {"join_rule": "knock"},
            },
        ]

    def reply_to(self, request):
        path, body = request.path, json.loads(request.body or "{}")
        if "/make_knock/" in path:
            return 200, {
                "room_version": "11",
                "event": {"auth_events": self.auth, "prev_events": self.auth[-1:], "depth": 7},
            }
        if "/send_knock/" in path:
            self.knock = path.rpartition("/")[2].replace("%24", "$"), body["sender"]
            if not CONTROL:
                # The answer is slower than the invite, which travels on another connection.
                self.invite()
            return 200, {"knock_room_state": self.preview}
        return super().reply_to(request)

    def invite(self):
        knock, user = self.knock
        pdu = {
            "type": "m.room.member",
            "room_id": self.room,
            "sender": self.moderator,
            "state_key": user,
            "content": {"membership": "invite"},
            "auth_events": [*self.auth, knock],
            "prev_events": [knock],
            "depth": 8,
            "origin_server_ts": int(time.time() * 1000),
        }
        pdu = hashed(pdu)
        path = f"/v2/invite/{q(self.room)}/{q(id_of(pdu, 11))}"
        body = {
            "room_version": "11",
            "event": pdu | {"signatures": self.sign(pdu)},
            "invite_room_state": self.preview,
        }
        self.invited = self.ask("PUT", path, body)


@known_bug("crossed-invites")
def test_invite_overwritten_by_knock(world):
    c = world.serve()
    host, bob = Host(world, c), Member(c, "bob")
    bob.sync()
    knocked = bob.ask("POST", f"/knock/{q(host.room)}?server_name={q(host.name)}", {})
    if CONTROL or host.invited[0] in (429, 503):
        host.invite()
    assert host.invited[0] == 200, host.invited
    time.sleep(3)
    shown = [
        [name for name, rooms in reply.get("rooms", {}).items() if host.room in rooms]
        for reply in (bob.sync(), bob.sync(fresh=True))
    ]
    print(
        f"/knock answered {knocked[0]}, and the invite that follows the knock answered "
        f"{host.invited[0]}"
    )
    print("expected: the room is under ['invite'] in the next sync and in a first sync")
    print(f"got: {shown[0]} and {shown[1]}")
    bug_if("invite" not in shown[1])
