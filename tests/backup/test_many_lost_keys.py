"""A restored server publishes every key that it has lost, and another Cairn keeps them all."""

from types import SimpleNamespace

from cairn.federation.key_store import merge_keys, read_keys
from cairn.federation.lost_keys import LostKeys
from cairn.federation.own_keys import after_restore, new_rotation, own_keys
from cairn.protocol.signing import SigningKey, encode_base64, sign_json

NOW_MS = 1_800_000_000_000


def test_a_peer_has_each_of_a_hundred_lost_keys():
    first = SigningKey.generate("a.test")
    lost = own_keys(first, [new_rotation(first) for _ in range(100)])[1:]
    restored = own_keys(first, after_restore(first, [], NOW_MS))
    front = SimpleNamespace(
        service=lambda _: SimpleNamespace(all_keys=lambda: restored),
        tasks=SimpleNamespace(repeat=lambda *_: None),
    )
    keys, current = LostKeys(front), restored[-1].key
    for own in lost:
        keys.find(own.key.key_id)
    document = {
        "server_name": "a.test",
        "valid_until_ts": NOW_MS,
        "verify_keys": {current.key_id: {"key": encode_base64(current.public_key)}},
        "old_verify_keys": {
            key_id: {"key": encode_base64(old.key), "expired_ts": old.valid_until_ms}
            for key_id, old in keys.seen().items()
        },
    }
    held = merge_keys({}, read_keys(sign_json(document, current), "a.test", NOW_MS))
    names = {key.key_id: key.public_key for own in lost for key in own.names}
    assert {name: held[name].key for name in names if name in held} == names
