"""Matrix cannot withdraw the cross-signing key of a stranger who took a lost name. The owner's next
key replaces it at a real Synapse."""

from tests.accounts.members import Key
from tests.rigs.basics import q, until
from tests.rigs.members import PASSWORD, Member


def test_the_owners_new_key_reaches_a_peer_that_has_the_strangers(world):
    old, peer = world.blank().create(), world.synapse()
    peer.start()
    bob = Member(peer, "bob")
    old.must("user", "add", "root", "--password", PASSWORD, "--admin")
    old.must("backup", "--to", world.backups)
    (carol := Member(old, "carol")).join(room := bob.room(), peer)
    (new := world.restored(old)).must("user", "reopen-registration")

    def publish_a_key(member):
        def seen_by_bob():
            keys = bob.ok("POST", "/keys/query", {"device_keys": {carol.id: []}})
            return keys.get("master_keys", {}).get(carol.id, {}).get("keys")

        master = Key(carol.id).published("master")
        member.upload_keys().ok("POST", "/keys/device_signing/upload", {"master_key": master})
        assert until(lambda: seen_by_bob() == master["keys"])

    (stranger := Member(new, "carol", "a stranger's")).join(bob.room(), peer)
    publish_a_key(stranger)
    stranger.try_join(room, peer)
    assert until(lambda: stranger.ask("GET", "/account/whoami")[0] == 401)

    reset = {"new_password": PASSWORD, "keep_data": False}
    admin = Member(new, "root", login=True)
    admin.ok("POST", f"/_synapse/admin/v1/reset_password/{q(carol.id)}", reset)
    publish_a_key(Member(new, "carol", login=True))
