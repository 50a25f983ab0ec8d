"""A request whose head came before a logout is carried out when its body comes after it, even
one that makes a new admin.

A request's head is sent with a good token, the token is revoked, and only then is the body sent.
"""

import http.client
import time

from tests.known_bugs.rigs.basics import NAME, canon, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.servers import RATE_LIMITS


def hold(client, method, path, body):
    """Sends the head now, and gives a function that sends the body and gives the status."""
    data, link = canon(body), http.client.HTTPConnection(*client.address, timeout=30)
    link.putrequest(method, path)
    link.putheader("Authorization", f"Bearer {client.token}")
    link.putheader("Content-Length", str(len(data)))
    if not CONTROL:
        link.endheaders()

    def finish():
        try:
            if CONTROL:
                link.endheaders()
            link.send(data)
            return link.getresponse().status
        except (ConnectionError, http.client.HTTPException):
            return "the connection closed"

    return finish


@known_bug("requests-outlive-logout")
def test_revoked_token_finishes_request(world):
    cairn = world.serve(RATE_LIMITS)
    owner = Member(cairn, "alice", "old password")
    assert (
        cairn.admin("PUT", f"/_synapse/admin/v1/users/{q(owner.id)}/admin", {"admin": True})[0]
        == 200
    )
    thief, room = Member(cairn, "alice", "old password", login=True), owner.room()
    held = {
        "a message": hold(
            thief,
            "PUT",
            f"/_matrix/client/v3/rooms/{q(room)}/send/m.room.message/t",
            {"msgtype": "m.text", "body": "late"},
        ),
        "a new admin account": hold(
            thief,
            "PUT",
            f"/_synapse/admin/v2/users/{q('@backdoor:' + NAME)}",
            {"password": "back door", "admin": True},
        ),
    }
    time.sleep(1)
    auth = {
        "type": "m.login.password",
        "identifier": {"type": "m.id.user", "user": "alice"},
        "password": "old password",
    }
    owner.ok(
        "POST",
        "/account/password",
        {"new_password": "new password", "logout_devices": True, "auth": auth},
    )
    assert thief.ask("GET", "/account/whoami")[0] == 401
    time.sleep(10)
    for name, finish in held.items():
        print(f"{name}, 10 s after the device was signed out: expected 401, got {finish()}")
    wrong = []
    if any(e["content"].get("body") == "late" for e in owner.messages(room)):
        wrong.append("a signed-out device's message is in the room")
    if cairn.admin("GET", f"/_synapse/admin/v2/users/{q('@backdoor:' + NAME)}")[1].get("admin"):
        wrong.append("a signed-out device made a new admin account")
    bug_if(wrong)
