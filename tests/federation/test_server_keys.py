from cairn.federation import key_store
from cairn.federation.key_store import MAX_VALIDITY_MS, read_keys
from cairn.federation.request_signing import Claim, parse_authorisation
from cairn.protocol.signing import SigningKey, encode_base64, sign_json
from sim.matrix.signing import Signer
from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.scenes import Scene, bodies, crash
from tests.rigs.local import LocalCluster


def document(key, **changes):
    published = {
        "server_name": key.server_name,
        "valid_until_ts": 2**52,
        "verify_keys": {key.key_id: {"key": encode_base64(key.public_key)}},
        "old_verify_keys": {"ed25519:old": {"key": encode_base64(bytes(32)), "expired_ts": 5}},
    }
    return sign_json(published | changes, key)


def test_keys_are_believed_only_if_signed_and_for_a_week_at_most():
    key = SigningKey.generate("a.test")
    keys = read_keys(document(key), "a.test", 1000)
    assert keys[key.key_id].valid_until_ms == 1000 + MAX_VALIDITY_MS
    assert keys["ed25519:old"].valid_until_ms == 5
    assert not read_keys(document(key), "b.test", 0)
    assert not read_keys(document(key) | {"valid_until_ts": 7}, "a.test", 0)
    assert not read_keys(document(key, verify_keys=[]), "a.test", 0)


async def test_a_silence_is_long_only_if_it_was_watched_for_a_day(tmp_path, monkeypatch):
    hour = 0
    for name in ("aged_ms", "stamp_ms"):
        monkeypatch.setattr(key_store, name, lambda _: (1000 + hour) * 3_600_000)

    def check(shard):
        nonlocal hour
        assert key_store.note_silence(shard, "a.test")
        keys, long_at = read_keys(document(SigningKey.generate("a.test")), "a.test", 0), []
        for hour in (0, 48, 54, 60, 66, 72, 78, 84):
            if hour in (0, 78):
                key_store.store_keys(shard, "a.test", keys)
            long_at += [hour] * key_store.note_silence(shard, "a.test")
        assert long_at == [72]

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, check)


def test_every_form_of_the_authorisation_header_is_read():
    claim = Claim("a.test:1", "b.test", "ed25519:k", "c/2+")
    for header in (
        'X-Matrix origin="a.test:1",destination="b.test",key="ed25519:k",sig="c/2+"',
        'x-matrix  SIG="c\\/2+" , Key=ed25519:k,\torigin=a.test:1,destination=b.test,more="x,y"',
    ):
        assert parse_authorisation(header) == claim


async def test_a_new_key_is_fetched_and_the_old_one_still_vouches(cairn, peers, new_user):
    scene = await Scene.set(await new_user(cairn), peers)
    before = scene.say("old key")
    scene.peer.signer = scene.link.signer = Signer(scene.peer.name, seed=1)
    assert await scene.link.send([before, scene.say("new key")]) == {}
    assert await bodies(scene.alice, scene.room.id) == ["old key", "new key"]


async def test_fronts_share_the_keys_that_one_has_fetched(start_cairn, authority, new_user):
    cairn = start_cairn()
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        scene = await Scene.set(await new_user(cairn), peers)
        peers.kill(scene.peer)
        crash(cairn)
        assert await scene.link.send([scene.say("still known")]) == {}
        assert await bodies(scene.alice, scene.room.id) == ["still known"]
