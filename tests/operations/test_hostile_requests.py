"""Made-up tokens and oversized requests, to a server of our own whose memory is capped."""

import contextlib
import json
import random
import resource
import socket
from base64 import urlsafe_b64encode
from urllib.parse import quote

import msgspec
import pytest

from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.scenes import Scene, text
from tests.move.moving_rig import in_thread
from tests.operations.watching import ask

CLIENT = "/_matrix/client/v3"
SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
UPLOAD = "/_matrix/media/v3/upload"
TRANSACTION = "/_matrix/federation/v1/send/1"
ALLOWANCE_BYTES = 300 << 20
PATIENCE_S = 20
EXTREMES = [0, 1, -1, 3, 4, 249, 255, 2**31, 2**62, 2**63, 2**64 - 1]


@pytest.fixture
def capped(start_cairn):
    """No process may allocate much more than it has at rest. One that tries fails the test."""
    cairn = start_cairn(shards=4)
    processes = cairn.programs.living()
    for process in processes:
        limit = process.memory_info().data + ALLOWANCE_BYTES
        process.rlimit(resource.RLIMIT_DATA, (limit, limit))
    yield cairn
    assert all(process.is_running() for process in processes)
    assert "Traceback" not in cairn.log.read_text(), cairn.log.read_text()[-6000:]


def variations(genuine, chance):
    """Tokens that are damaged as text, and ones that are well formed but were never issued."""
    yield from ("", "\0", "é", "9" * 5000, "-1", "²", "c", "p" + "9" * 19, "c" + "ff" * 1000)
    for _ in range(25):
        start = chance.randrange(len(genuine) + 1)
        patch = "".join(chance.choices("0123456789abcdefAZ_-.~", k=chance.randrange(4)))
        yield genuine[:start] + patch + genuine[start + chance.randrange(4) :]
    for _ in range(25):
        pick = lambda: chance.choice(EXTREMES)  # noqa: E731
        streams = {name: pick() for name in chance.sample("adptrx", 2)}
        value = [pick(), streams, {pick(): pick()}, {pick(): pick()}][: chance.randrange(1, 5)]
        yield genuine[:2] + urlsafe_b64encode(msgspec.msgpack.encode(value)).decode().rstrip("=")


async def test_no_token_breaks_a_reader(capped, new_user):
    ada = await new_user(capped)
    room_id = await ada.create_room(visibility="public")
    said = [await ada.send(room_id, text(number)) for number in range(10)]
    capped.run("compact", "--keep-newest", "5")
    room, v1_room = f"{CLIENT}/rooms/{room_id}", f"/_matrix/client/v1/rooms/{room_id}"
    state = (
        f"/_matrix/client/unstable/coop.kettleworth.compaction/rooms/{room_id}/checkpoints/1/state"
    )
    window = {"lists": {"all": {"ranges": [[0, 9]], "timeline_limit": 2, "required_state": []}}}

    def call(path, body=None):
        method = "POST" if body else "GET"
        return ask(capped.client_url, path, ada.access_token, method, body, timeout_s=PATIENCE_S)

    since, page = (
        call(f"{CLIENT}/sync").json()["next_batch"],
        call(f"{room}/messages?dir=b&limit=2").json()["end"],
    )
    position = call(SLIDING, window).json()["pos"]
    state_page = b"m.room.create".hex() + "."
    places = [
        (f"{CLIENT}/sync?timeout=0&since=", [since]),
        (f"{CLIENT}/keys/changes?to={since}&from=", [since]),
        (f"{CLIENT}/keys/changes?from={since}&to=", [since]),
        (f"{room}/messages?dir=b&from=", [since, page]),
        (f"{room}/messages?dir=f&from=", [page]),
        (f"{room}/messages?dir=b&to=", [since, page]),
        (f"{room}/members?at=", [since, page]),
        (f"{v1_room}/relations/{quote(said[-1])}?from=", [since, page]),
        (f"{v1_room}/threads?from=", [page]),
        (f"{v1_room}/hierarchy?from=", ["1"]),
        (f"{CLIENT}/notifications?from=", [since]),
        (f"{CLIENT}/publicRooms?since=", ["1"]),
        (f"{state}?from=", [state_page]),
        (f"{SLIDING}?timeout=0&pos=", [position]),
    ]
    chance, broken = random.Random(1), {}
    for path, tokens in places:
        for token in (each for genuine in tokens for each in variations(genuine, chance)):
            answer = call(path + quote(token, safe=""), window if SLIDING in path else None)
            if answer.status not in (200, 400, 404):
                broken[path, token[:80]] = answer.status
    for token in variations("1", chance):
        extension = {"extensions": {"to_device": {"enabled": True, "since": token}}}
        if (status := call(f"{SLIDING}?timeout=0", extension).status) not in (200, 400):
            broken["to_device", token[:80]] = status
    assert broken == {}
    assert call(f"{CLIENT}/sync?timeout=0&since={since}").status == 200


def array(item, count):
    return b"[%b]" % b",".join([item] * count)


def reply_to_endless(cairn, method, path, token, size):
    """The body has no stated length and never ends, so the reply must come at the limit."""
    head = f"{method} {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
    with socket.create_connection(("127.0.0.1", cairn.port), PATIENCE_S) as stream:
        stream.sendall(head.encode() + b"Transfer-Encoding: chunked\r\n\r\n")
        with contextlib.suppress(ConnectionError):
            stream.sendall(b"10000\r\n%b\r\n" % bytes(1 << 16) * (size >> 16))
        return stream.recv(12)


async def a_large_transaction_is_taken(scene):
    events = [scene.say("x" * 60_000) for _ in range(50)]
    await scene.link.send(events)
    await scene.alice.wait_for_event(scene.room.id, events[-1].id)


async def test_oversized_requests_are_refused_and_the_server_carries_on(
    capped, new_user, authority
):
    ada = await new_user(capped)
    room_id = await ada.create_room()
    send = f"{CLIENT}/rooms/{room_id}/send/m.room.message/"
    gigabyte = {"Content-Length": str(1 << 30)}
    deep = b'{"a":' * 100_000 + b"1" + b"}" * 100_000
    with Federation(authority.issue(), Target.of(capped)) as peers:
        peer = await peers.add_server()
        claim = f'X-Matrix origin="{peer.name}",key="{peer.signer.key_id}",sig="AA"'
        signed = {"Authorization": claim}
        cases = [
            ("PUT", send + "1", None, gigabyte),
            ("PUT", send + "2", deep, {}),
            ("PUT", send + "3", json.dumps(text("x" * 70_000)), {}),
            ("PUT", send + "4", b'{"a":' + b"9" * 500_000 + b"}", {}),
            ("PUT", send + "5", b'{"a":"\xff\xfe"}', {}),
            ("PUT", send + "6", b'{"a":"\\ud800"}', {}),
            ("PUT", send + "7" * 20_000, b"{}", {}),
            ("POST", f"{CLIENT}/login", deep, {}),
            ("POST", f"{CLIENT}/createRoom", b'{"creation_content":' + deep + b"}", {}),
            ("POST", f"{CLIENT}/user/{ada.user_id}/filter", deep, {}),
            ("PUT", f"{CLIENT}/user/{ada.user_id}/account_data/x", deep, {}),
            ("POST", SLIDING, json.dumps({"lists": {n: {} for n in range(50_000)}}), {}),
            ("GET", f"{CLIENT}/sync?filter=" + quote('{"a":' * 4000), None, {}),
            ("GET", f"{CLIENT}/rooms/{room_id}/messages?dir=b&limit=" + "9" * 5000, None, {}),
            ("POST", UPLOAD, None, gigabyte),
            ("PUT", TRANSACTION, None, signed | gigabyte),
            ("PUT", TRANSACTION, deep, signed),
            ("PUT", TRANSACTION, b'{"pdus":%b}' % array(b"{}", 3_000_000), signed),
            ("PUT", TRANSACTION, b'{"other":%b}' % array(b"{}", 3_000_000), signed),
            ("PUT", TRANSACTION, b'{"edus":%b}' % array(array(b"{}", 42_000), 100), signed),
        ]
        for method, path, body, headers in cases:
            arguments = capped.client_url, path, ada.access_token, method, body, headers, PATIENCE_S
            answer = await in_thread(ask, *arguments)
            assert answer.status in (400, 401, 413), (path[:100], answer)
        await a_large_transaction_is_taken(await Scene.set(ada, peers))
    for method, path, size in (("PUT", send + "8", 2 << 20), ("POST", UPLOAD, 51 << 20)):
        assert reply_to_endless(capped, method, path, ada.access_token, size) == b"HTTP/1.1 413"
    await ada.send(room_id, text("still here"))
