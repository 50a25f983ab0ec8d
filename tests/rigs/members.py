"""Members, who use the client API from plain threads."""

import http.client
import json
import os
import time
from urllib.parse import urlencode

from tests.rigs.basics import b64, count, need, q
from tests.rigs.web import call, may_retry

PASSWORD = "a long password"


def text(body):
    return {"msgtype": "m.text", "body": body}


def proof(name, password=PASSWORD):
    identifier = {"type": "m.id.user", "user": name}
    return {"type": "m.login.password", "identifier": identifier, "password": password}


def sign_in(server, name, password):
    return call(server.port, "POST", "/login", proof(name, password))


class Member:
    """One device. With `login`, another device of a user who exists.

    `server` is a server or a node, or a host and port. Assign to it to turn to another.
    """

    ROOM_VERSION = "11"

    def __init__(self, server, name="alice", password=PASSWORD, login=False, **more):
        self.server, self.name, self.token, self.since = server, name, None, None
        self.proof = proof(name, password)
        wish = {"username": name, "password": password, "auth": {"type": "m.login.dummy"}} | more
        self.login = self.ok("POST", *(("/login", self.proof) if login else ("/register", wish)))
        self.id, self.device = self.login["user_id"], self.login["device_id"]
        self.token = self.login["access_token"]

    @property
    def address(self):
        return _address_of(self.server)

    @property
    def headers(self):
        return {"Authorization": f"Bearer {self.token}"}

    def another_device(self):
        return type(self)(self.server, self.name, login=True)

    def ask(self, method, path, body=None, at=None, token=None, timeout=90):
        """One try, which gives the status and the body."""
        address = _address_of(at or self.server)
        return call(address, method, path, body, token or self.token, timeout)

    def once(self, method, path, body=None, at=None, token=None, timeout=70):
        """As `ask`, but a lost connection or a timeout gives status 0."""
        try:
            return self.ask(method, path, body, at, token, timeout)
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}

    def patiently(self, method, path, body=None, at=None, token=None, seconds=120, timeout=70):
        """Tries again, as a client does, after a lost connection, a 429 or a 5xx."""
        deadline = time.monotonic() + seconds
        while True:
            status, reply = self.once(method, path, body, at, token, min(timeout, max(seconds, 2)))
            if not may_retry(status) or time.monotonic() > deadline:
                return status, reply
            time.sleep(0.3)

    def answered(self, method, path, body=None, at=None, token=None):
        """As `patiently`, but the test breaks if no answer comes."""
        status, reply = self.patiently(method, path, body, at, token)
        need(not may_retry(status), f"{method} {path} never got an answer: {status} {reply}")
        return status, reply

    def ok(self, method, path, body=None, at=None, token=None):
        """For a step that must succeed."""
        status, reply = self.patiently(method, path, body, at, token)
        need(status == 200, f"{method} {path} gave {status} {reply}")
        return reply

    def room(self, preset="public_chat", version=None, **more):
        version = version or self.ROOM_VERSION
        wish = {"preset": preset} | ({"room_version": version} if version else {}) | more
        return self.ok("POST", "/createRoom", wish)["room_id"]

    def try_join(self, room, via=None):
        return self.ask("POST", _join_path(room, via), {})

    def join(self, room, via=None):
        self.ok("POST", _join_path(room, via), {})

    def do(self, room, verb, user_id=None):
        """Join, leave, invite, kick, ban and so on."""
        return self.ok("POST", f"/rooms/{q(room)}/{verb}", {"user_id": user_id} if user_id else {})

    def send(self, room, kind, content, txn=None):
        path = f"/rooms/{q(room)}/send/{kind}/{txn or next(count)}"
        return self.ok("PUT", path, content)["event_id"]

    def say(self, room, body="hi", txn=None, **more):
        return self.send(room, "m.room.message", text(body) | more, txn)

    def put_state(self, room, kind, content, key=""):
        return self.ok("PUT", f"/rooms/{q(room)}/state/{kind}/{q(key)}", content)["event_id"]

    def state(self, room):
        return {(e["type"], e["state_key"]): e for e in self.ok("GET", f"/rooms/{q(room)}/state")}

    def state_ids(self, room):
        return {key: event["event_id"] for key, event in self.state(room).items()}

    def state_content(self, room, kind, key="", at=None):
        status, content = self.answered("GET", f"/rooms/{q(room)}/state/{kind}/{q(key)}", at=at)
        return content if status == 200 else {}

    def membership(self, room, user):
        return self.state_content(room, "m.room.member", user).get("membership")

    def sees(self, room, event_id):
        return self.ask("GET", f"/rooms/{q(room)}/event/{q(event_id)}")[0] == 200

    def history(self, room):
        """All that paging back gives, oldest first."""
        events, start = [], ""
        for _ in range(100):
            page = self.ok("GET", f"/rooms/{q(room)}/messages?dir=b&limit=100{start}")
            events += page["chunk"]
            if not page.get("end") or (not page["chunk"] and start == f"&from={q(page['end'])}"):
                break
            start = f"&from={q(page['end'])}"
        return events[::-1]

    def sync(self, timeout=0, fresh=False, **more):
        """The device's next sync. A `fresh` one has no token, and leaves the device's alone."""
        query = {"timeout": timeout} | ({"since": self.since} if self.since and not fresh else {})
        query |= {k: json.dumps(v) if isinstance(v, dict) else v for k, v in more.items()}
        reply = self.ok("GET", "/sync?" + urlencode(query))
        if not fresh:
            self.since = reply["next_batch"]
        return reply

    def sync_since(self, since=None, **more):
        return self.sync(fresh=True, **({"since": since} if since else {}), **more)

    def upload_keys(self, **more):
        keys = {
            "user_id": self.id,
            "device_id": self.device,
            "algorithms": ["m.olm.v1.curve25519-aes-sha2"],
            "keys": {f"{k}:{self.device}": b64(os.urandom(32)) for k in ("curve25519", "ed25519")},
            "signatures": {self.id: {f"ed25519:{self.device}": b64(os.urandom(64))}},
        }
        self.ok("POST", "/keys/upload", {"device_keys": keys | more})
        return self

    def devices_of(self, user):
        reply = self.ok("POST", "/keys/query", {"device_keys": {user: []}})
        return sorted(reply["device_keys"].get(user, {}))


def _address_of(server):
    return server if isinstance(server, tuple) else getattr(server, "address", None) or server.port


def _join_path(room, via):
    return f"/join/{q(room)}" + (f"?server_name={q(via.server_name)}" if via else "")


def section(sync, name, room):
    return sync.get("rooms", {}).get(name, {}).get(room)
