"""A sliding sync that is open when its device is signed out is still given a message sent
afterwards.
"""

import json
import time

from tests.known_bugs.rigs.basics import later, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import SLIDING
from tests.known_bugs.rigs.namespaces import User, WiredCluster

SECRET = "said after the sign-out"


@known_bug("requests-outlive-logout", root=True)
def test_open_sync_outlives_logout(world):
    c = WiredCluster(world)
    ada, bob, leaks = User(c.nodes[0], "ada"), User(c.nodes[1], "bob"), []
    room = bob.room()
    ada.ok("POST", f"/join/{q(room)}", {})
    only_messages = q(json.dumps({"presence": {"types": []}}))
    window = {"lists": {"all": {"ranges": [[0, 9]], "timeline_limit": 5, "required_state": []}}}
    for name, method, path, body, asked, given in (
        (
            "/sync",
            "GET",
            f"/sync?filter={only_messages}&set_presence=offline&",
            None,
            "since",
            "next_batch",
        ),
        ("sliding sync", "POST", SLIDING + "?", window, "pos", "pos"),
    ):
        phone = ada.ok("POST", "/login", ada.proof)

        def poll(query):
            return ada.once(method, path + query, body, c.nodes[2], phone["access_token"])

        time.sleep(1)
        query = f"timeout=30000&{asked}={q(poll('timeout=0')[1][given])}"
        polling = None if CONTROL else later(poll, query)
        time.sleep(1)
        ada.ok("DELETE", f"/devices/{phone['device_id']}", {"auth": ada.proof})
        time.sleep(5)
        bob.say(room, SECRET + name)
        status, reply = (polling or later(poll, query)).result()
        leaks.append(SECRET + name in json.dumps(reply))
        print(
            f"{name}: a message sent 5 s after the device's removal got its 200: expected it "
            f"withheld, got {status} {'with' if leaks[-1] else 'without'} it"
        )
    bug_if(any(leaks))
