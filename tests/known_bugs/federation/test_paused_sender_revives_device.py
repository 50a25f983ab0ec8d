"""A node that was paused sends its old transaction when it wakes, and a stock Synapse brings a
signed-out device back.

A paused node's sender repeats an old device update when it wakes, and a stock Synapse brings a
signed-out device back. In the control: the node is killed instead of paused.
"""

import json
import os
import time
from contextlib import suppress

import psutil

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.web import raw


def node_that_sent(home, request):
    for process in home.programs.living():
        with suppress(psutil.Error):
            if any(
                each.laddr.port == request.port and each.raddr and each.raddr.port == home.peer_port
                for each in process.net_connections()
            ):
                return next(node for node in home.nodes() if node.pid == os.getpgid(process.pid))
    return None


@known_bug("revived-device", strict=False, slow=True)
def test_paused_sender_revives_device(world):
    home, away = world.gated(world.cairn(nodes=3)), world.gated(world.synapse())
    world.start()
    home.peer_port = away.gate.own_port
    alice, bob = Member(home, "alice").upload_keys(), Member(away, "bob")
    room = alice.room()
    bob.join(room, home)
    bob.ok("GET", f"/rooms/{q(room)}/members")  # Returns once Synapse has the whole state.
    time.sleep(2)
    need(bob.devices_of(alice.id) == [alice.device], "alice's first device")
    for _attempt in range(3):
        # Two ordinary updates, so that Synapse follows the stream and does not fetch the list.
        alice.upload_keys()
        time.sleep(1)
        phone = Member(home, "alice", login=True)
        time.sleep(7)  # Until the shard knows that they are delivered.
        began = time.time()
        away.gate.rule = lambda request: 503 if request.is_send else None  # For a moment.
        phone.upload_keys()
        tries = need(
            until(lambda: len(found := away.gate.sends(began)) >= 2 and found, 30, 0.05),
            "a refused transaction",
        )
        node = need(node_that_sent(home, tries[-1]), "the sending node")
        (home.kill if CONTROL else home.pause)(node)
        away.gate.open()
        need(
            until(lambda: phone.device in bob.devices_of(alice.id), 60),
            "the new device at the peer",
        )

        def sign_out():
            with suppress(OSError):
                return raw(
                    home.port, "POST", "/_matrix/client/v3/logout", "{}", phone.headers, timeout=3
                )[0] in (200, 401)

        need(until(sign_out, 60), "the sign-out")
        need(
            until(lambda: bob.devices_of(alice.id) == [alice.device], 60),
            "the sign-out at the peer",
        )
        time.sleep(6)
        woke = time.time()
        (home.restart if CONTROL else home.resume)(node)
        time.sleep(10)
        home.wait_ready()
        for each in away.gate.sends(woke):
            updates = [
                (e["content"]["device_id"], e["content"]["stream_id"])
                for e in json.loads(each.body)["edus"]
                if e["edu_type"] == "m.device_list_update"
            ]
            print(f"{each.at - woke:.2f} s after waking: {each.status} for updates {updates}")
        if CONTROL or bob.devices_of(alice.id) != [alice.device]:
            break
    until(lambda: bob.devices_of(alice.id) == [alice.device], 30, 1)
    got = bob.devices_of(alice.id)
    verdict(
        f"bob's /keys/query gives {[alice.device]}",
        f"{got}, where {phone.device} has signed out",
        got == [alice.device],
    )
