"""Scripted servers that answer from one event graph, and the members who are in its rooms."""

import json
from types import SimpleNamespace
from urllib.parse import parse_qs, unquote, urlsplit

from tests.rigs.basics import count, need, now_ms, q, until
from tests.rigs.members import Member, text
from tests.rigs.peers import Peer, hashed, id_of, ids, redacted

MEMBER, LEVELS = "m.room.member", "m.room.power_levels"
TOPIC, MESSAGE = "m.room.topic", "m.room.message"


class Federation:
    """The scripted servers around `home`, and their rooms."""

    def __init__(self, world, home):
        self.world, self.home, self.peers, self.rooms = world, home, {}, {}

    def peer(self):
        peer = Holder(self)
        self.peers[peer.name] = peer
        return peer


class Graph:
    """A public room that `founder` made. All the scripted servers answer from it."""

    def __init__(self, founder, version=11, levels=None, **more_levels):
        self.founder, self.version, self.id = founder, version, f"!r{next(count)}:{founder.name}"
        self.events, self.before, self.after, self.tips = {}, {}, {}, []
        self.withheld = set()
        """Events that are in no answer."""
        self.stated = {}
        """The state that is given for the point before an event, where it is not the true one."""
        self.admin = founder.user("admin")
        self.levels = {"users": {self.admin: 100} | (levels or {}), "invite": 0} | more_levels
        create = self.add(
            self.admin,
            "m.room.create",
            {"room_version": str(version)} | ({} if version >= 11 else {"creator": self.admin}),
            "",
        )
        self.id = "!" + create[1:] if version >= 12 else self.id
        founder.federation.rooms[self.id] = self
        self.join(self.admin)
        self.add(self.admin, LEVELS, self.levels, "")
        self.add(self.admin, "m.room.join_rules", {"join_rule": "public"}, "")
        self.add(self.admin, "m.room.history_visibility", {"history_visibility": "shared"}, "")

    def parents(self, event_id):
        return ids(self.events[event_id]["prev_events"])

    def state_after(self, parents):
        """Where branches meet, the newest event under each key, which is no true resolution."""
        state = {}
        for parent in parents:
            for key, event_id in self.after.get(parent, {}).items():
                if (
                    key not in state
                    or self.events[event_id]["origin_server_ts"]
                    > self.events[state[key]]["origin_server_ts"]
                ):
                    state[key] = event_id
        return state

    def draft(
        self, sender, kind, content, key=None, prev=None, state=None, auth=None, depth=None, ts=None
    ):
        prev = list(self.tips if prev is None else prev)
        state = self.state_after(prev) if state is None else state
        keys = [("m.room.create", "")] * (self.version < 12) + [(LEVELS, ""), (MEMBER, sender)]
        if kind == MEMBER:
            keys += [(MEMBER, key)] + [("m.room.join_rules", "")] * (
                content["membership"] in ("join", "invite")
            )
        auth = auth or [state[each] for each in dict.fromkeys(keys) if each in state]
        cite = (
            (lambda ids: ids)
            if self.version > 2
            else (lambda ids: [[each, {"sha256": "x"}] for each in ids])
        )
        depth = depth or 1 + max(
            (self.events[each]["depth"] for each in prev if each in self.events), default=0
        )
        pdu = {
            "room_id": self.id,
            "sender": sender,
            "type": kind,
            "content": self.fit(kind, content),
            "prev_events": cite(prev),
            "auth_events": cite(auth),
            "depth": depth,
            "origin_server_ts": ts or now_ms(),
        }
        if self.version >= 12 and kind == "m.room.create":
            del pdu["room_id"]
        return pdu | ({} if key is None else {"state_key": key})

    def fit(self, kind, content):
        """From version 12, power levels may not list the creator."""
        if self.version < 12 or kind != LEVELS:
            return content
        return content | {
            "users": {user: level for user, level in content["users"].items() if user != self.admin}
        }

    def add(
        self, sender, kind, content, key=None, event_id=None, aside=False, key_id="a", **options
    ):
        """Makes an event, on the tips unless `prev` is given. One made `aside` becomes no tip."""
        peer, pdu = (
            self.founder.federation.peers[sender.split(":", 1)[1]],
            self.draft(sender, kind, content, key, **options),
        )
        if self.version <= 2:
            pdu["event_id"] = event_id or f"$e{next(count)}:{peer.name}"
        pdu = hashed(pdu)
        pdu["signatures"] = peer.sign(redacted(pdu, self.version), key_id)
        return self.take(pdu, options.get("state"), aside)

    def take(self, pdu, state=None, aside=False):
        event_id = id_of(pdu, self.version)
        if event_id not in self.events:
            prev = ids(pdu["prev_events"])
            self.before[event_id] = before = self.state_after(prev) if state is None else state
            self.after[event_id] = before | (
                {(pdu["type"], pdu["state_key"]): event_id} if "state_key" in pdu else {}
            )
            if not aside:
                self.tips = [each for each in self.tips if each not in prev] + [event_id]
            self.events[event_id] = {k: v for k, v in pdu.items() if k != "unsigned"}
        return event_id

    def say(self, sender, body, **options):
        return self.add(sender, MESSAGE, text(body), **options)

    def join(self, user, name=None, **options):
        return self.add(
            user,
            MEMBER,
            {"membership": "join"} | ({"displayname": name} if name else {}),
            user,
            **options,
        )

    def chain(self, event_ids):
        found, pending = set(), list(event_ids)
        while pending:
            new = set(ids(self.events[pending.pop()]["auth_events"])) - found
            found |= new
            pending += new
        return found

    def walk(self, starts, limit, stop=()):
        found, pending = [], list(starts)
        while pending and len(found) < limit:
            event_id = pending.pop(0)
            if (
                event_id in self.events
                and event_id not in found
                and event_id not in stop
                and event_id not in self.withheld
            ):
                found.append(event_id)
                pending += self.parents(event_id)
        return found

    def bodies(self, event_ids):
        return sorted((self.events[each] for each in event_ids), key=lambda pdu: pdu["depth"])


class Holder(Peer):
    """Serves every graph, but for the events in `lacks`.

    While `is_busy`, it answers transactions with a 503. Asked for others' keys, it gives `vouches`.
    """

    def __init__(self, federation):
        self.federation, self.is_busy, self.lacks = federation, False, set()
        self.asked, self.vouches, self.pdus, self.edus = [], [], [], []
        super().__init__(federation.world, federation.home)

    def user(self, name):
        return f"@{name}:{self.name}"

    def reply_to(self, request):
        url = urlsplit(request.path)
        path = [unquote(part) for part in url.path.split("/")[2:]]
        self.asked.append(path[2:])
        return self.answer(path, parse_qs(url.query), json.loads(request.body or "{}"))

    def answer(self, path, query, body):
        if path[0] == "key":
            return 200, self.key_document(*self.published) if path[2] == "server" else {
                "server_keys": self.vouches
            }
        if self.lacks & {*path, *query.get("event_id", ()), *body.get("latest_events", ())}:
            return None
        name, rooms, stamp = (
            path[2],
            self.federation.rooms,
            {"origin": self.name, "origin_server_ts": now_ms()},
        )
        if name == "send" and self.is_busy:
            return 503, {"errcode": "M_UNKNOWN"}
        if name == "send":
            self.pdus += body["pdus"]
            self.edus += body.get("edus", [])
            for pdu in body["pdus"]:
                rooms[pdu["room_id"]].take(pdu)
            return 200, {"pdus": {}}
        if name == "event":
            found = [
                room.events[path[3]]
                for room in rooms.values()
                if path[3] in room.events and path[3] not in room.withheld
            ]
            return (200, stamp | {"pdus": found}) if found else None
        if len(path) < 4 or (room := rooms.get(path[3])) is None:
            return None
        if name == "make_join":
            return 200, {
                "room_version": str(room.version),
                "event": room.draft(path[4], MEMBER, {"membership": "join"}, path[4]),
            }
        if name == "send_join":
            join = room.take(body)
            state = room.before[join].values()
            return 200, {
                "origin": self.name,
                "state": room.bodies(state),
                "auth_chain": room.bodies(room.chain([*state, join])),
            }
        if name in ("state", "state_ids") and (event_id := query["event_id"][0]) in room.events:
            state = list(room.stated.get(event_id, room.before[event_id]).values())
            if name == "state":
                return 200, {
                    "pdus": room.bodies(state),
                    "auth_chain": room.bodies(room.chain(state)),
                }
            return 200, {"pdu_ids": state, "auth_chain_ids": list(room.chain(state))}
        if name == "event_auth" and path[4] in room.events:
            return 200, {"auth_chain": room.bodies(room.chain([path[4]]))}
        if name == "backfill":
            return 200, stamp | {
                "pdus": room.bodies(room.walk(query["v"], int(query["limit"][0])))[::-1]
            }
        if name == "get_missing_events":
            starts = [
                parent
                for each in body["latest_events"]
                if each in room.events
                for parent in room.parents(each)
            ]
            return 200, {
                "events": room.bodies(
                    room.walk(starts, body.get("limit", 10), body["earliest_events"])
                )
            }
        return None

    def send(self, room, *event_ids):
        """Gives the errors in the reply, by event ID."""
        status, reply = self.transaction(room.events[each] for each in event_ids)
        need(status == 200, f"/send gave {status} {reply}")
        return {event_id: outcome for event_id, outcome in reply["pdus"].items() if outcome}

    def tips_at_home(self, room):
        """The forward extremities of the server under test, as a join template names them."""
        status, reply = self.ask(
            "GET", f"/v1/make_join/{q(room.id)}/{q(self.user('probe'))}?ver={room.version}"
        )
        return ids(reply["event"]["prev_events"]) if status == 200 else []


class Local:
    """A member of the server under test, whose rooms are graphs or come from `own_room`."""

    def __init__(self, home, name="alice"):
        self.member = member = Member(home, name)
        self.id, self.device, self.token = member.id, member.device, member.token
        self.ask, self.ok, self.another_device = member.ask, member.ok, member.another_device

    def own_room(self, **more):
        """A public room of the default version, which no remote server is in."""
        wish = {"preset": "public_chat"} | more
        return SimpleNamespace(id=self.ok("POST", "/createRoom", wish)["room_id"])

    def join(self, room):
        self.member.join(room.id, SimpleNamespace(server_name=room.founder.name))
        need(until(lambda: (MEMBER, self.id) in self.state(room)), "the join")

    def try_say(self, room, body="hello"):
        return self.member.try_say(room.id, body)

    def post(self, room, body="hello"):
        """Does not wait for remote servers."""
        return self.member.say(room.id, body)

    def say(self, room, body="hello"):
        """Returns once the remote servers have it."""
        return _arrived(room, self.post(room, body))

    def set(self, room, kind, content, key=""):
        return _arrived(room, self.member.put_state(room.id, kind, room.fit(kind, content), key))

    def state(self, room):
        return self.member.state(room.id)

    def topic(self, room):
        return self.state(room).get((TOPIC, ""), {}).get("content", {}).get("topic")

    def membership(self, room, user):
        return self.state(room).get((MEMBER, user), {}).get("content", {}).get("membership")

    def sees(self, room, event_id):
        return self.member.sees(room.id, event_id)

    def awaits(self, room, event_id, seconds=40):
        is_shown = until(lambda: self.sees(room, event_id), seconds)
        need(is_shown, f"{room.events[event_id]['content']} was never shown")

    def history(self, room):
        return self.member.history(room.id)

    def sync_since(self, since=None):
        return self.member.sync_since(since, filter={"room": {"timeline": {"limit": 500}}})


def _arrived(room, event_id):
    need(until(lambda: event_id in room.events), "the remote servers were not sent our event")
    return event_id
