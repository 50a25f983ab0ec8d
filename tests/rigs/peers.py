"""Scripted remote servers, for room versions 1 to 12. They sign whatever a test tells them to."""

import json
import time
from urllib.parse import unquote

from sim.matrix.events import Event, countersign, event_id_of, redact, with_hash
from sim.matrix.signing import Signer, canonical
from sim.remote.room import Room
from tests.rigs.basics import b64, canon, count, need, now_ms, q
from tests.rigs.web import JSON, Listener, call

NOT_FOUND = 404, {"errcode": "M_NOT_FOUND"}


def redacted(pdu, version):
    """What a signature covers."""
    return {key: value for key, value in redact(pdu, version).items() if key != "signatures"}


hashed, id_of = with_hash, event_id_of


def ids(references):
    return [each if isinstance(each, str) else each[0] for each in references]


class Peer(Listener):
    """Publishes its keys, and signs its requests to `home`. It has a key "b" that it keeps back."""

    def __init__(self, world, home, host="127.0.0.1"):
        self.home, self.is_down, self.published = home, False, ["a"]
        super().__init__(world, host=host)
        self.signers = {each: Signer(self.name, seed) for seed, each in enumerate("ab")}
        for each, signer in self.signers.items():
            signer.key_id = f"ed25519:{each}"

    def respond(self, request):
        if self.is_down:
            return None
        status, reply = self.reply_to(request) or NOT_FOUND
        return status, canon(reply), JSON

    def reply_to(self, request):
        """A status and JSON, or None for a 404."""
        if request.path.startswith("/_matrix/key/v2/server"):
            return 200, self.key_document(*self.published)
        return None

    def sign(self, value, *key_ids):
        signers = [self.signers[each] for each in key_ids or "a"]
        return {self.name: {each.key_id: each.signature(canon(value)) for each in signers}}

    def key_document(self, *key_ids):
        signers = [self.signers[each] for each in key_ids]
        public = {each.key_id: {"key": b64(each.public_key)} for each in signers}
        keys = {"server_name": self.name, "verify_keys": public, "old_verify_keys": {}}
        keys["valid_until_ts"] = int(time.time() + 6e5) * 1000
        return keys | {"signatures": self.sign(keys, *key_ids)}

    def ask(self, method, path, body=None, at=None):
        path, to = "/_matrix/federation" + path, self.home.server_name
        header = self.signers["a"].authorization(
            method, path, to, b"" if body is None else canon(body)
        )
        return call((at or self.home).address, method, path, body, header)

    def transaction(self, pdus=(), edus=(), number=None, at=None):
        body = {"origin": self.name, "origin_server_ts": now_ms()}
        body |= {"pdus": list(pdus), "edus": list(edus)}
        return self.ask("PUT", f"/v1/send/{number or next(count)}", body, at)

    def taken(self):
        """The transactions that it has accepted."""
        return [json.loads(each.body) for each in self.sends() if each.status == 200]


class Guest(Peer):
    """Has one user, and keeps no room: it builds each event on a template from `home`.

    `routes` maps a part of a path to a function that answers. Transactions get `status`.
    """

    def __init__(self, world, home, host="127.0.0.1"):
        self.routes, self.pdus, self.status = {}, [], 200
        super().__init__(world, home, host)
        self.user = f"@bob:{self.name}"

    def reply_to(self, request):
        body = json.loads(request.body or "{}")
        if route := next((f for part, f in self.routes.items() if part in request.path), None):
            return route(unquote(request.path), body)
        if request.is_send:
            self.pdus += body["pdus"] * (self.status == 200)
            return self.status, {"pdus": {}}
        if "/v2/invite/" in request.path:
            self.pdus.append(event := body["event"])
            return 200, {"event": countersign(event, int(body["room_version"]), self.signers["a"])}
        return super().reply_to(request)

    def finish(self, draft, version, event_id=None):
        """The ID and the signed event, in the format of that version."""
        dropped = "unsigned", "origin", "hashes", "signatures", "event_id"
        pdu = {k: v for k, v in draft.items() if k not in dropped} | {"origin_server_ts": now_ms()}
        for name in ("prev_events", "auth_events"):
            pdu[name] = [[each, {}] if version <= 2 else each for each in ids(pdu[name])]
        if version <= 2:
            pdu["event_id"] = event_id or f"$e{next(count)}:{self.name}"
        pdu = hashed(pdu)
        return id_of(pdu, version), pdu | {"signatures": self.sign(redacted(pdu, version))}

    def template(self, room, kind="join"):
        versions = "&".join(f"ver={version}" for version in range(1, 13))
        status, reply = self.ask("GET", f"/v1/make_{kind}/{q(room)}/{q(self.user)}?{versions}")
        need(status == 200, reply)
        return reply["event"], int(reply["room_version"])

    def shake(self, room, kind, event_id, pdu, query=""):
        api = "v1" if kind == "knock" else "v2"
        return self.ask("PUT", f"/{api}/send_{kind}/{q(room)}/{q(event_id)}{query}", pdu)

    def handshake(self, room, kind="join"):
        event_id, pdu = self.finish(*self.template(room, kind))
        status, reply = self.shake(room, kind, event_id, pdu)
        need(status == 200, reply)
        return event_id, pdu

    def draft(self, room, kind, content, **more):
        """For a member: an event on the room's newest tips, and the room's version."""
        draft, version = self.template(room)
        del draft["state_key"]
        auth = [
            each
            for each in ids(draft["auth_events"])
            if self.ask("GET", f"/v1/event/{q(each)}")[1]["pdus"][0]["type"] != "m.room.join_rules"
        ]
        return draft | {"type": kind, "content": content, "auth_events": auth} | more, version

    def send(self, room, kind, content, **more):
        event_id, pdu = self.finish(*self.draft(room, kind, content, **more))
        status, reply = self.transaction([pdu])
        need(status == 200, reply)
        return event_id


class Resident(Peer):
    """Has one user, whose rooms are the simulator's. `script(request)` may give a reply."""

    def __init__(self, world, home):
        self.status, self.script = 200, lambda request: None
        super().__init__(world, home)
        self.signer, self.user = Signer(self.name), f"@bob:{self.name}"

    def reply_to(self, request):
        if (scripted := self.script(request)) is not None:
            return 200, scripted
        return (self.status, {"pdus": {}}) if request.is_send else super().reply_to(request)

    def respond(self, request):
        status, reply = self.reply_to(request) or NOT_FOUND
        return status, canonical(reply), JSON  # The simulator's replies hold encoded events.

    def key_document(self, *key_ids):
        keys = super().key_document(*key_ids)
        del keys["signatures"]
        keys["verify_keys"][self.signer.key_id] = {"key": b64(self.signer.public_key)}
        signatures = self.sign(keys)[self.name] | self.signer.sign(keys)["signatures"][self.name]
        return keys | {"signatures": {self.name: signatures}}

    def join(self, room_id):
        path = f"/v1/make_join/{q(room_id)}/{q(self.user)}?ver=10&ver=11&ver=12"
        offer = self.ask("GET", path)[1]
        room = Room(room_id, int(offer["room_version"]))
        fields = {k: v for k, v in offer["event"].items() if k not in ("origin", "unsigned")}
        join = Event.sign(fields, room.version, self.signer)
        status, reply = self.ask("PUT", f"/v2/send_join/{q(room_id)}/{q(join.id)}", join.pdu)
        need(status == 200, reply)
        parts = ([Event.parse(p, room.version) for p in reply[k]] for k in ("state", "auth_chain"))
        room.enter(join, *parts, partial=False)
        return room
