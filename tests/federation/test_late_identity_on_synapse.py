"""An update of cross-signing keys lands after a newer one, and Synapse keeps the newer keys.

No signal can be aimed between a sender's check and its write. So Synapse's proxy holds the
transaction, as a pause there would, while the sender is replaced and Synapse is written off.
"""

import threading
import time

import orjson
from nacl.signing import SigningKey

from tests.federation.test_replay_to_a_real_peer import has_written_off
from tests.rigs.basics import b64, need, q, until
from tests.rigs.members import Member, proof


def test_a_late_update_restores_no_identity(world):
    home, away = world.cairn({"federation.patience": "1s"}), world.gated(world.synapse())
    world.start()
    alice, bob = Member(home, "alice").upload_keys(), Member(away, "bob")
    bob.join(room := alice.room(), home)
    bob.ok("GET", f"/rooms/{q(room)}/members")  # Returns once Synapse has the whole state.
    need(until(lambda: bob.devices_of(alice.id)), "her device at the peer")
    held, released = [], threading.Event()
    world.cleanups.callback(released.set)

    def key_for(usage, secret):
        public = b64(bytes(secret.verify_key))
        return {"keys": {f"ed25519:{public}": public}, "usage": [usage], "user_id": alice.id}

    def reset_identity():
        master = key_for("master", secret := SigningKey.generate())
        own = key_for("self_signing", SigningKey.generate())
        signature = b64(secret.sign(orjson.dumps(own)).signature)
        own["signatures"] = {alice.id: dict.fromkeys(master["keys"], signature)}
        keys = {"master_key": master, "self_signing_key": own, "auth": proof("alice")}
        alice.ok("POST", "/keys/device_signing/upload", keys)
        return master["keys"]

    def shown():
        reply = bob.ok("POST", "/keys/query", {"device_keys": {alice.id: []}})
        return reply.get("master_keys", {}).get(alice.id, {}).get("keys")

    def hold(request):
        if request.is_send and min(ninth.values()).encode() in request.body and not held:
            held.append(request)
            released.wait()
            return None
        return 503 if request.is_send and held else None

    away.gate.rule = lambda request: 503 if request.is_send else None
    ninth = [reset_identity() for _ in range(9)][-1]
    need(until(lambda: has_written_off(home), 60), "the write-off")
    away.gate.rule = hold
    bob.say(room)
    need(until(lambda: held, 120), "the held update")
    home.power_off()
    home.start()
    new, reset_at = reset_identity(), time.time()
    bob.say(room)
    need(until(lambda: away.gate.sends(reset_at), 120), "another failure")
    away.gate.open()
    bob.say(room)
    need(until(lambda: shown() == new, 120), "the new key at the peer")
    released.set()
    need(until(lambda: hasattr(held[0], "status")), "the late update's answer")
    assert (held[0].status, shown()) == (200, new)
