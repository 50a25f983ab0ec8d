"""How a front hands the parts of one transaction to their shards."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.federation.receive.front.receiver import Receiver
from cairn.federation.receive.shard.receiving import version_of
from cairn.federation.verify.front.verifier import Verifier
from cairn.protocol.canonical import decode_object, encode_canonical
from cairn.protocol.events import sign_event
from cairn.protocol.hashes import content_hash
from cairn.protocol.signing import SigningKey, encode_base64
from cairn.protocol.versions import ROOM_VERSIONS

VERSION, KEY = ROOM_VERSIONS["11"], SigningKey.generate("a.test")


def messages(shard, count, key=KEY):
    for depth in range(count):
        pdu = {"type": "m.room.message", "sender": "@a:a.test", "room_id": f"!{shard}:a.test"}
        pdu |= {"depth": depth, "origin_server_ts": 1, "content": {}}
        pdu |= {"prev_events": [], "auth_events": []}
        pdu["hashes"] = {"sha256": encode_base64(content_hash(pdu, VERSION))}
        yield decode_object(sign_event(encode_canonical(pdu), VERSION, key))


@pytest.fixture
def front():
    async def call(operation, *arguments):
        if operation is version_of:
            return "11", True
        shard, _, events, *_ = arguments
        # As a connection does.
        asyncio.get_running_loop().call_soon(front.sent.append, (shard, len(events)))
        await asyncio.sleep(0)
        return {}

    keyring = SimpleNamespace(cached=lambda *_: KEY.public_key)
    cluster = SimpleNamespace(call=call, shard_of=lambda room_id: int(room_id[1]))
    front = SimpleNamespace(cluster=cluster, server_name="b.test", service=lambda _: keyring)
    front.sent = []
    return front


async def test_small_shares_leave_before_a_large_one_is_checked(front, monkeypatch):
    verify, sent_before = Verifier.verify, {}

    def watched(self, unverified, version):
        sent_before.setdefault(unverified.room_id, len(front.sent))
        return verify(self, unverified, version)

    monkeypatch.setattr(Verifier, "verify", watched)
    forged = messages(3, 1, SigningKey("a.test", KEY.key_id, bytes(32)))
    pdus = [*messages(0, 40), *messages(1, 3), *messages(2, 1), *forged]
    results = await Receiver(front).receive("a.test", {"pdus": pdus})
    assert front.sent == [(2, 1), (1, 3), (0, 40)]
    assert sent_before["!0:a.test"] == 2
    assert sorted(map(bool, results.values())) == [False] * 44 + [True]
