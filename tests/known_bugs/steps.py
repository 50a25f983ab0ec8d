"""Steps that several tests of open bugs take."""

import json
import socket
from http.client import HTTPConnection

from tests.importing.test_accounts_move_in import Gateway
from tests.rigs.basics import count, need, q
from tests.rigs.members import text
from tests.rigs.web import raw


def in_thread(root):
    return {"m.relates_to": {"rel_type": "m.thread", "event_id": root}}


def edit(original, body):
    relation = {"rel_type": "m.replace", "event_id": original}
    return {"m.relates_to": relation, "m.new_content": text(body)}


def redact(member, room, event_id):
    return member.ok("PUT", f"/rooms/{q(room)}/redact/{q(event_id)}/{next(count)}", {})["event_id"]


def compact(server, room, keep):
    server.run("compact", "--room", room, "--keep-newest", str(keep), "--at-once", "--yes")


def upload(member, data, kind="video/mp4"):
    """Gives `server/id`."""
    headers = member.headers | {"Content-Type": kind}
    status, reply, _ = raw(member.address, "POST", "/_matrix/media/v3/upload", data, headers)
    need(status == 200, reply)
    return json.loads(reply)["content_uri"].removeprefix("mxc://")


def begin(world, member, method, path, data=b"", length=None):
    """An open request, with so small a buffer that most of a large reply has yet to be sent."""
    link = HTTPConnection(*member.address, timeout=90)
    world.cleanups.callback(link.close)
    link.connect()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    link.request(method, path, data, member.headers | {"Content-Length": length or len(data)})
    return link


def pair(world, settings, budget="1GB"):
    """A server with these settings, and a standby for it."""
    old = world.cairn(settings, shards=2, budget=budget)
    new = world.cairn(shards=None, budget=budget, standby=True, server_name=old.server_name)
    world.start()
    return old, new


def set_pusher(member, host):
    """Gives the status."""
    names = "app_id", "pushkey", "app_display_name", "device_display_name", "lang"
    wish = {"kind": "http", "data": {"url": f"http://{host}/_matrix/push/v1/notify"}}
    wish["append"] = True  # So that two members can have one each.
    return member.answered("POST", "/pushers/set", dict.fromkeys(names, "en") | wish)[0]


def gateway_for(world, member):
    need(set_pusher(member, (gateway := Gateway(world)).name) == 200, "the pusher")
    return gateway
