"""A bridge that keeps what it is sent, and the means to act with its token."""

import json
import secrets
from contextlib import ExitStack
from functools import cache
from types import SimpleNamespace
from urllib.parse import unquote

from tests.rigs.basics import need, q, until
from tests.rigs.members import Member
from tests.rigs.web import JSON, Listener

BY_BRIDGE = "m.login.application_service"


class Puppet(Member):
    def __init__(self, bridge, user_id, device=None):
        self.server, self.token, self.since = bridge.server, bridge.token, None
        self.id, self.device = user_id, device

    def ask(self, method, path, *more, **options):
        path += f"{'&' if '?' in path else '?'}user_id={q(self.id)}"
        path += f"&device_id={self.device}" if self.device else ""
        return super().ask(method, path, *more, **options)


class ScriptedBridge(Listener):
    """It owns the names that begin with its ID. `rule(request)` may give a status and a body."""

    def __init__(self, world, server=None, name=None, **fields):
        self.rule = lambda request: None
        self.transactions, self.tries = {}, []
        super().__init__(world, tls=False)
        self.server, self.id = server, name or f"b{secrets.token_hex(4)}"
        self.token, self.file = secrets.token_urlsafe(), world.root / f"{self.id}.yaml"
        self.fields = {
            "id": self.id,
            "url": f"http://{self.name}",
            "as_token": self.token,
            "hs_token": f"to {self.id}",
            "sender_localpart": self.id,
            "namespaces": {
                "users": [{"regex": f"@{self.id}_.*", "exclusive": True}],
                "aliases": [{"regex": f"#{self.id}_.*", "exclusive": True}],
            },
        } | fields
        self.file.write_text(json.dumps(self.fields))

    def add(self):
        self.server.must("bridge", "add", self.file)
        return self

    @property
    def bot(self):
        return Puppet(self, f"@{self.id}:{self.server.server_name}")

    def name_of(self, name):
        return f"@{self.id}_{name}:{self.server.server_name}"

    def puppet(self, name):
        wish = {"type": BY_BRIDGE, "username": f"{self.id}_{name}", "inhibit_login": True}
        return Puppet(self, self.bot.ok("POST", "/register", wish)["user_id"])

    def stop_taking(self):
        self.rule = lambda request: (503, {})

    def take_again(self):
        self.rule = lambda request: None

    def respond(self, request):
        if request.headers["Authorization"] != f"Bearer {self.fields['hs_token']}":
            return 403, b'{"errcode":"M_FORBIDDEN"}', JSON
        request.asked = unquote(request.path).removeprefix("/_matrix/app/v1/")
        kind, _, name = request.asked.partition("/")
        if kind == "transactions":
            self.tries.append((name, json.loads(request.body)))
        if answer := self.rule(request):
            return answer[0], json.dumps(answer[1]).encode(), JSON
        if kind == "transactions":
            self.transactions.setdefault(name, json.loads(request.body))
        return 200 if kind in ("transactions", "ping") else 404, b"{}", JSON

    def got(self, field="events"):
        """As a bridge sees them, which skips a transaction whose ID it knows."""
        return [each for body in list(self.transactions.values()) for each in body.get(field, ())]

    def lines(self, room=None):
        said = (e for e in self.got() if room in (None, e["room_id"]) and "body" in e["content"])
        return [each["content"]["body"] for each in said]

    def awaits(self, line, seconds=90):
        assert until(lambda: line in self.lines(), seconds, 0.05), self.lines()[-5:]

    def repeats_differ(self):
        """The IDs that came with different events."""
        seen = {}
        ids = [(name, [e["event_id"] for e in body["events"]]) for name, body in list(self.tries)]
        return [name for name, events in ids if seen.setdefault(name, events) != events]

    def queue(self):
        listed = self.server.json("bridge", "list")["bridges"]
        return need(next((e for e in listed if e["id"] == self.id), None), "the list")["queue"]


@cache
def _agreeing_url():
    class Agreeing(Listener):
        def respond(self, request):
            return 200, b"{}", JSON

    return f"http://{Agreeing(SimpleNamespace(listeners=ExitStack()), tls=False).name}"


def answering_bridge(name, token):
    """The registration of one that agrees to everything, for as long as this process lasts."""
    names = {"id": name, "sender_localpart": name, "as_token": token, "hs_token": "hs"}
    return names | {"url": _agreeing_url(), "namespaces": {}, "protocols": ["irc"]}
