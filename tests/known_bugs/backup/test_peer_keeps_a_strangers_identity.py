"""A stranger takes a lost account's name and publishes a cross-signing key. The account is locked
and loses that key, but Synapse goes on giving it out. In the control the stranger publishes none.
"""

from tests.accounts.members import Key
from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("restored-accounts", slow=True)
def test_peer_keeps_a_strangers_identity(world):
    old, peer = world.blank().create(), world.synapse()
    peer.start()
    bob = Member(peer, "bob")
    old.must("backup", "--to", world.backups)
    Member(old, "carol").join(room := bob.room(), peer)

    stranger = Member(world.restored(old), "carol", "a stranger's").upload_keys()
    stranger.join(bob.room(), peer)

    def published():
        keys = bob.ok("POST", "/keys/query", {"device_keys": {stranger.id: []}})
        return keys.get("master_keys", {}).get(stranger.id)

    if not CONTROL:
        master = {"master_key": Key(stranger.id).published("master")}
        stranger.ok("POST", "/keys/device_signing/upload", master)
        need(until(published), "the stranger's key at the peer")
    stranger.try_join(room, peer)
    need(until(lambda: stranger.ask("GET", "/account/whoami")[0] == 401), "the lock")
    verdict(None, published(), until(lambda: not published(), 20))
