"""Members, who use the client API from plain threads."""

import http.client
import json
import os
import threading
import time
from urllib.parse import urlencode

from tests.rigs.basics import b64, count, digest, junk, need, parallel, q
from tests.rigs.web import call, may_retry

PASSWORD = "a long password"
SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"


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

    def try_say(self, room, body="hi", timeout=90):
        path = f"/rooms/{q(room)}/send/m.room.message/{next(count)}"
        return self.ask("PUT", path, text(body), timeout=timeout)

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

    def messages(self, room, limit=50):
        """One page, newest first."""
        return self.ok("GET", f"/rooms/{q(room)}/messages?dir=b&limit={limit}")["chunk"]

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

    def bodies(self, room):
        """The texts of `history`, without the server's own notices."""
        said = (e for e in self.history(room) if not e["event_id"].startswith("$notice-"))
        return [e["content"]["body"] for e in said if "body" in e["content"]]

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

    def invites(self):
        return list(self.sync_since().get("rooms", {}).get("invite", {}))

    def ignore(self, user):
        path = f"/user/{q(self.id)}/account_data/m.ignored_user_list"
        self.ok("PUT", path, {"ignored_users": {user.id: {}}})

    def pusher(self, url):
        names = {"app_id": "test.app", "app_display_name": "Test", "device_display_name": "Phone"}
        wish = {"kind": "http", "pushkey": f"key-{self.name}", "lang": "en", "data": {"url": url}}
        self.ok("POST", "/pushers/set", names | wish)

    def to_device(self, user, content, kind="m.test"):
        body = {"messages": {user: {"*": content}}}
        return self.ask("PUT", f"/sendToDevice/{q(kind)}/{next(count)}", body)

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

    def upload(self, data):
        return self.ok("POST", "/_matrix/media/v3/upload", data)["content_uri"]

    def download(self, uri, timeout=20):
        """The bytes, or None."""
        status, data = self.once("GET", download_path(uri), timeout=timeout)
        return data if status == 200 else None

    def fill(self, rooms, total, size=40_000, over_s=0.0):
        """Sends messages round the rooms, in no less than `over_s`. Gives their rooms and IDs."""
        began = time.monotonic()

        def send(n):
            time.sleep(max(0.0, began + over_s * n / total - time.monotonic()))
            return rooms[n % len(rooms)], self.say(rooms[n % len(rooms)], junk(size))

        return parallel(send, range(total), 6)

    def kept(self, sent):
        """How many of those that `fill` gave can still be read by paging back."""
        rooms = {room for room, _ in sent}
        seen = {event["event_id"] for room in rooms for event in self.history(room)}
        return sum(event_id in seen for _, event_id in sent)


def _address_of(server):
    return server if isinstance(server, tuple) else getattr(server, "address", None) or server.port


def _join_path(room, via):
    return f"/join/{q(room)}" + (f"?server_name={q(via.server_name)}" if via else "")


def download_path(uri):
    return "/_matrix/client/v1/media/download/" + uri.removeprefix("mxc://")


def upload_many(members, total, size):
    """Each upload's URI, with its digest."""

    def upload(n):
        data = os.urandom(size)
        return members[n % len(members)].upload(data), digest(data)

    return dict(parallel(upload, range(total), 4))


def unreadable(member, uploads):
    got = parallel(lambda uri: digest(member.download(uri, 8) or b""), uploads, 16)
    return [uri for uri, found in zip(uploads, got, strict=True) if found != uploads[uri]]


def section(sync, name, room):
    return sync.get("rooms", {}).get(name, {}).get(room)


def timeline(sync, room):
    return (section(sync, "join", room) or {}).get("timeline", {}).get("events", [])


def window(size, limit=5, lazy=False, **more):
    """A request of sliding sync, with one list."""
    state = [["m.room.name", ""], ["m.room.member", "$ME"], *[["m.room.member", "$LAZY"]] * lazy]
    rooms = {"ranges": [[0, size - 1]], "timeline_limit": limit, "required_state": state}
    return {"lists": {"all": rooms}} | more


class Sliding:
    """One connection of sliding sync. Calling it gives the next reply."""

    def __init__(self, member, body):
        self.member, self.body, self.pos = member, body, None

    def __call__(self, timeout=0):
        query = urlencode({"timeout": timeout} | ({"pos": self.pos} if self.pos else {}))
        reply = self.member.ok("POST", f"{SLIDING}?{query}", self.body)
        self.pos = reply["pos"]
        if to_device := reply.get("extensions", {}).get("to_device"):
            self.body["extensions"]["to_device"]["since"] = to_device["next_batch"]
        return reply


class Bystander(threading.Thread):
    """A member who keeps sending into a room of their own, and notes each wait and failure."""

    def __init__(self, world, member):
        super().__init__(daemon=True)
        self.member, self.room, self.waits, self.failures = member, member.room(), [], []
        self.done = threading.Event()
        world.cleanups.callback(self.done.set)
        self.start()

    def run(self):
        while not self.done.is_set():
            began = time.monotonic()
            try:
                status = self.member.try_say(self.room, timeout=100)[0]
            except (OSError, http.client.HTTPException) as error:
                status = repr(error)
            self.waits.append(time.monotonic() - began)
            if status != 200:
                self.failures.append(status)
            time.sleep(0.25)

    def finish(self):
        """The longest wait."""
        self.done.set()
        self.join(110)
        return max(self.waits)
