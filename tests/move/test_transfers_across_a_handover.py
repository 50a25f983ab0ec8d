"""A reply or an upload that is under way at the handover ends whole."""

import asyncio
import json
import socket
from http.client import HTTPConnection
from urllib.parse import urlsplit

from sim.clients import Client
from sim.target import Target
from tests.move.moving_rig import download, in_thread, move, start_pair

KEYS = 2000
KEY = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True}


def begin(cluster, client, method, path, length=0):
    """With so small a buffer that most of a large reply has yet to be made."""
    link = HTTPConnection(urlsplit(cluster.client_url).netloc, timeout=120)
    link.connect()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    headers = {"Authorization": f"Bearer {client.access_token}", "Content-Length": length}
    link.request(method, path, bytes(length // 2), headers)
    return link


async def test_a_streamed_reply_and_an_upload_outlast_it_unless_their_sender_is_out(start_cairn):
    old, new = await start_pair(start_cairn, {"shards": 1, "budget": "8GB"}, {"budget": "8GB"})
    ada, eve = [await Client(Target.of(old)).register(name) for name in ("ada", "eve")]
    await ada.call("POST", "room_keys", "version", body={"algorithm": "x", "auth_data": {}})
    for first in range(0, KEYS, 200):
        key = KEY | {"session_data": {"a": "a" * 15_000}}
        body = {"rooms": {"!a:b": {"sessions": {str(n): key for n in range(first, first + 200)}}}}
        assert (await ada.request("PUT", "/room_keys/keys?version=1", body)).status == 200
    await move(old, "start", "--to", new.data)

    uploads = [begin(old, who, "POST", "/_matrix/media/v3/upload", 2000) for who in (ada, eve)]
    reading = begin(old, ada, "GET", "/_matrix/client/v3/room_keys/keys?version=1")
    backup = await in_thread(reading.getresponse)
    await move(old, "cutover")
    await eve.call("POST", "logout", body={})

    for each in uploads:
        each.send(bytes(1000))
    taken, refused = await asyncio.gather(*(in_thread(each.getresponse) for each in uploads))
    assert len(json.loads(await in_thread(backup.read))["rooms"]["!a:b"]["sessions"]) == KEYS
    assert (taken.status, refused.status) == (200, 401)
    assert await download(new, ada, json.load(taken)["content_uri"][6:]) == bytes(2000)
    for link in *uploads, reading:
        link.close()
