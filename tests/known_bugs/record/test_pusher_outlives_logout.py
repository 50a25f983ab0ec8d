"""A pusher that is set while its device is being signed out stays for good, and its gateway is
sent the text of later messages.
"""

import json
import time

from tests.known_bugs.rigs.basics import later, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.namespaces import HERE, User, WiredCluster
from tests.known_bugs.rigs.web import Gateway

ROUNDS = 12


@known_bug("half-done-sign-out", strict=False, root=True)
def test_pusher_outlives_logout(world):
    c = WiredCluster(world)
    gateway = Gateway(world, HERE)
    ada, bob = User(c.nodes[0], "ada"), User(c.nodes[1], "bob")
    room = bob.room()
    ada.ok("POST", f"/join/{q(room)}", {})
    for number in range(ROUNDS):
        token = ada.ok("POST", "/login", ada.proof)["access_token"]
        ada.ok("GET", "/account/whoami", token=token)
        pusher = {
            "kind": "http",
            "app_id": "app",
            "pushkey": f"phone{number}",
            "app_display_name": "a",
            "device_display_name": "d",
            "lang": "en",
            "data": {"url": gateway.url},
        }
        setting = later(ada.once, "POST", "/pushers/set", pusher, token=token)
        if CONTROL and setting.result()[0] != 200:
            raise RuntimeError(f"no pusher: {setting.result()}")
        time.sleep(number * 0.0005)
        ada.ok("POST", "/logout", {}, token=token)
        setting.result()
    time.sleep(3)
    bob.say(room, "after the logouts")
    time.sleep(5)
    left = ada.ok("GET", "/pushers")["pushers"]
    told = [push for push in gateway.taken if "after the logouts" in json.dumps(push)]
    print(
        f"{ROUNDS} devices were signed out. Expected 0 pushers and 0 pushes with a later "
        f"message's text, got {len(left)} and {len(told)}"
    )
    bug_if(bool(left or told))
