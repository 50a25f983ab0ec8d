"""A restored server publishes every key that it has lost, and another Cairn keeps them all."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

from cairn.federation import lost_keys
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


async def test_a_peers_copy_of_our_keys_tells_what_a_short_id_stands_for(monkeypatch):
    """An earlier release may have built an event with no room for the long one."""
    first = SigningKey.generate("a.test")
    long, short = own_keys(first, [new_rotation(first)])[1].names
    restored = own_keys(first, after_restore(first, [], NOW_MS))
    front = SimpleNamespace(
        server_name="a.test",
        service=lambda _: SimpleNamespace(all_keys=lambda: restored, public_keys=dict),
        tasks=SimpleNamespace(repeat=lambda *_: None),
        cluster=SimpleNamespace(call=AsyncMock(return_value=[])),
    )
    document = SimpleNamespace(verify_keys={long.key_id: {}}, old_verify_keys={})
    peer = SimpleNamespace(call=AsyncMock(return_value=SimpleNamespace(server_keys=[document])))
    monkeypatch.setattr(lost_keys, "remote", lambda _: peer)
    monkeypatch.setattr(lost_keys, "SHARE_INTERVAL_S", 0)
    keys = LostKeys(front)
    assert keys.find(short.key_id) == {}
    await keys.ask("b.test")
    assert keys.find(short.key_id)[short.key_id].key == long.public_key
