"""An event of the largest size still fits once a rotated key has signed it."""

import contextlib

import orjson
import pytest
from msgspec.structs import replace

from cairn.cluster import directory
from cairn.cluster.client import Cluster
from cairn.cluster.front import Front
from cairn.cluster.settings import Settings
from cairn.federation.keyring import Keyring
from cairn.federation.own_keys import new_rotation, public_key_in
from cairn.federation.signer import Signer
from cairn.net.rpc.peers import Dialer
from cairn.protocol.building import build_event
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import sign_event
from cairn.protocol.hashes import reference_bytes
from cairn.protocol.parsing import MAX_EVENT_BYTES
from cairn.protocol.signing import SigningKey, decode_base64, verify_signature
from cairn.protocol.versions import ROOM_VERSIONS

VERSION = ROOM_VERSIONS["10"]
ADDED_BY_SYNAPSE = b',"unsigned":{"age_ts":1800000000000}'


def largest_event(most=MAX_EVENT_BYTES, is_join=False):
    for size in range(most, 0, -1):
        with contextlib.suppress(MatrixError):
            return build_event(
                VERSION,
                room_id="!r:a.test",
                sender="@a:a.test",
                type="m.room.member" if is_join else "m.room.message",
                state_key="@a:a.test" if is_join else None,
                content={"body": "x" * size, "membership": "join"},
                prev_events=["$" + "p" * 43],
                depth=2,
                origin_server_ts=1,
                state_id=lambda key: None,
            )
    raise AssertionError("No size fits")


def largest_of_an_earlier_release(less=0):
    """Those left 160 bytes, and as many as the sender's ID has."""
    event = largest_event()
    more = MAX_EVENT_BYTES - 160 - len(event.sender) - len(event.json) - less
    padded = event.json.replace(b'"body":"' + b"x" * 200, b'"body":"' + b"x" * (200 + more))
    return replace(event, json=padded)


def rotated(tmp_path):
    """A front whose key has been rotated, and its first key."""
    first = SigningKey.generate("a.test")
    (tmp_path / "key").write_text(first.to_text())
    front = Front("f", "a.test", tmp_path / "key", Settings({}), Cluster("n", 1, Dialer(None)))
    rotations = [replace(new_rotation(first), began_ms=5)]
    front.cluster.adopt(directory.View(rotations=directory.encode(rotations)))
    return front, first


@pytest.mark.parametrize("is_join", [False, True])
async def test_the_largest_that_we_build_has_the_long_id(tmp_path, is_join):
    (front, first), event = rotated(tmp_path), largest_event(is_join=is_join)
    if is_join:
        authoriser = new_rotation(first).key_id
        other = SigningKey.generate("b" * 255).renamed(authoriser)
        event = replace(event, json=sign_event(event.json, VERSION, other))
    sent = front.service(Signer).pdu(event, VERSION)
    [key_id] = orjson.loads(sent)["signatures"]["a.test"]
    assert MAX_EVENT_BYTES - 1024 < len(sent + ADDED_BY_SYNAPSE) <= MAX_EVENT_BYTES
    assert public_key_in(key_id, first)


async def test_of_an_earlier_releases_only_the_very_largest_lack_it(tmp_path):
    front, first = rotated(tmp_path)
    for less in range(200):
        sent = front.service(Signer).pdu(largest_of_an_earlier_release(less), VERSION)
        [key_id] = orjson.loads(sent)["signatures"]["a.test"]
        assert len(sent + ADDED_BY_SYNAPSE) <= MAX_EVENT_BYTES
        assert less < 100 or public_key_in(key_id, first)


@pytest.mark.parametrize("has_come_back", [False, True])
async def test_it_fits_and_verifies(tmp_path, has_come_back):
    (front, first), event = rotated(tmp_path), largest_of_an_earlier_release()
    if has_come_back:
        event = replace(event, json=sign_event(event.json, VERSION, first))

    sent = front.service(Signer).pdu(event, VERSION)
    assert len(sent + ADDED_BY_SYNAPSE) <= MAX_EVENT_BYTES
    pdu = orjson.loads(sent)
    [(key_id, signature)] = pdu["signatures"]["a.test"].items()
    key = decode_base64(front.service(Keyring).published()["verify_keys"][key_id]["key"])
    assert verify_signature(key, reference_bytes(pdu, VERSION), signature)
