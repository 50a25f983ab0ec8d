"""While one write stays open on an old front, that front goes on signing and sending federation
transactions after the handover and after its key file is erased.
"""

import http.client
import threading
import time
from contextlib import suppress

from tests.known_bugs.rigs.basics import until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Guest


@known_bug("old-cluster-signs", strict=False, slow=True)
def test_old_cluster_keeps_signing(world):
    new = world.up("new", "--budget", "1GB", standby=True)
    old = world.up("old", "--budget", "1GB", "--shards", 2)
    alice, peer = Member(old), Guest(world, old)
    room = alice.room()
    peer.handshake(room)
    new.wait_up()
    old.must("move", "start", "--to", new.data)

    def upload_slowly():
        link = http.client.HTTPConnection("127.0.0.1", old.port)
        link.putrequest("POST", "/_matrix/media/v3/upload")
        link.putheader("Authorization", f"Bearer {alice.token}")
        link.putheader("Content-Length", 40_000_000)
        link.endheaders()
        with suppress(OSError):
            while True:  # A video from a phone, at 100 kB/s.
                link.send(bytes(50_000))
                time.sleep(0.5)

    if not CONTROL:
        threading.Thread(target=upload_slowly, daemon=True).start()
    peer.status = 503
    alice.say(room, "while the peer is down")
    assert until(peer.sends, 10)
    print(old.must("move", "cutover").splitlines()[-2])
    handed_over = time.time()
    assert until(lambda: not (old.data / "secrets/signing.key").exists(), 30)
    new.power_off()  # So that whatever the peer gets from now on is the old cluster's.
    time.sleep(10)
    peer.log.clear()
    peer.pdus.clear()
    peer.status = 200
    until(lambda: peer.pdus, 60)
    late = [round(each.at - handed_over) for each in peer.sends()]
    signed = [list(pdu["signatures"]) for pdu in peer.pdus]
    print(
        f"expected: no transaction from the old cluster, whose key file is gone; got: at {late} "
        f"s after the cutover, with events signed by {signed}"
    )
    bug_if(late)
