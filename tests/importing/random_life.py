"""Members of a Synapse who act at random, and the questions that they and a peer then ask."""

import random
from itertools import product
from typing import NamedTuple

from cairn.protocol.signing import SigningKey, sign_json
from tests.importing.test_accounts_move_in import ADMIN, become_admin
from tests.importing.test_nothing_is_lost_in_silence import download
from tests.rigs.basics import need, q, until
from tests.rigs.members import PASSWORD, Member, proof, sign_in, text
from tests.rigs.web import call

VISIBILITIES = "shared", "invited", "joined"
CONTEXTS = 4
"""How many of a room's messages each reader asks for with their neighbours."""


class Rights(NamedTuple):
    """The texts that the specification lets one user read in a room."""

    paged: set
    """Up to their last change of membership."""
    ever: set
    topic: set
    """When they were last joined."""


class Life:
    """Ada founds each room and stays. Pat is another server's member. The stranger joins none."""

    def __init__(self, synapse, peer, seed):
        self.chance, self.synapse, self.steps = random.Random(seed), synapse, 0
        self.peers_key = SigningKey.from_text(peer.server_name, peer._signing_key)
        self.ada, self.pat = become_admin(synapse, "ada"), Member(peer, "pat")
        self.members = [Member(synapse, f"member{number}").upload_keys() for number in range(4)]
        self.stranger, self.said, self.media, self.paths = Member(synapse, "stranger"), [], [], []
        self.devices, self.passwords = [], {(each.name, PASSWORD) for each in self.members}
        self.shared = [self.ada.room(version=version) for version in ("6", "10", "12")]
        self.rooms = [*self.shared, self.ada.room()]
        for room in self.shared:
            self.pat.join(room, synapse)
        for room, member in product(self.rooms, self.members):
            member.join(room)

    def go_on(self, steps):
        """Synapse may refuse a step, as when its member is not in the room."""
        deeds = [self.say] * 4 + [self.move] * 3 + [self.store] * 2
        deeds += [self.relate, self.redact, self.rule, self.upload, self.name, self.secure]
        for _ in range(steps):
            self.steps += 1
            deed, member, room = map(self.chance.choice, (deeds, self.members, self.rooms))
            deed(member, room)

    def say(self, member, room, **more):
        path = f"/rooms/{q(room)}/send/m.room.message/{self.steps}"
        if event_id := member.ask("PUT", path, text(str(self.steps)) | more)[1].get("event_id"):
            self.said.append((room, event_id))

    def relate(self, member, _):
        if self.said:
            room, target = self.chance.choice(self.said)
            kind = self.chance.choice(("m.thread", "m.reference"))
            self.say(member, room, **{"m.relates_to": {"rel_type": kind, "event_id": target}})

    def redact(self, *_):
        if self.said:
            room, target = self.chance.choice(self.said)
            reply = self.ada.ok("PUT", f"/rooms/{q(room)}/redact/{q(target)}/{self.steps}", {})
            self.said.append((room, reply["event_id"]))

    def move(self, member, room):
        verb = self.chance.choice(
            ("join", "join", "join", "leave", "invite", "kick", "ban", "unban")
        )
        actor = member if verb in ("join", "leave") else self.ada
        actor.ask("POST", f"/rooms/{q(room)}/{verb}", {"user_id": member.id})

    def kick_ban_and_unban(self):
        """Chance seldom does this."""
        member, room = Member(self.synapse, "pardoned"), self.chance.choice(self.rooms)
        self.members.append(member)
        self.ada.put_state(room, "m.room.history_visibility", {"history_visibility": "shared"})
        member.join(room)
        for verb in "kick", "ban", "unban":
            self.steps += 1
            self.say(self.ada, room)
            self.ada.do(room, verb, member.id)

    def rule(self, _, room):
        setting = {"history_visibility": self.chance.choice(VISIBILITIES)}
        self.ada.put_state(room, "m.room.history_visibility", setting)

    def name(self, _, room):
        self.ada.put_state(room, "m.room.topic", {"topic": str(self.steps)})
        alias = q(f"#{self.chance.choice('abc')}:{self.synapse.server_name}")
        method = self.chance.choice(("PUT", "PUT", "DELETE"))
        self.ada.ask(method, f"/directory/room/{alias}", {"room_id": room})
        listing = {"visibility": self.chance.choice(("public", "private"))}
        self.ada.ok("PUT", path := f"/directory/list/room/{q(room)}", listing)
        self.paths.append((self.stranger, path))

    def store(self, member, room):
        own, name = f"/user/{q(member.id)}", self.chance.choice("ab")
        path, body = self.chance.choice(
            (
                (f"{own}/account_data/test.{name}", {"is": self.steps}),
                (f"{own}/rooms/{q(room)}/account_data/test.{name}", {"is": self.steps}),
                (f"/pushrules/global/content/{name}", {"pattern": str(self.steps), "actions": []}),
                (f"/profile/{q(member.id)}/test.{name}", {f"test.{name}": self.steps}),
            )
        )
        member.ok("PUT", path, body)
        self.paths += [(member, path), (self.stranger, path)]
        if self.chance.random() < 0.2 and not path.startswith(own):
            member.ok("DELETE", path)

    def secure(self, member, room):
        match self.chance.choice(("password", "sign in", "sign out", "new backup", "room key")):
            case "password":
                wish = {"new_password": (new := f"{PASSWORD} {self.steps}"), "auth": member.proof}
                member.ok("POST", "/account/password", wish)
                member.proof = proof(member.name, new)
                self.passwords.add((member.name, new))
            case "sign in":
                device = Member(self.synapse, member.name, member.proof["password"], login=True)
                self.devices.append(device.upload_keys())
            case "sign out" if self.devices:
                self.chance.choice(self.devices).ask("POST", "/logout", {})
            case "new backup":
                member.ok("POST", "/room_keys/version", {"algorithm": "a", "auth_data": {}})
        if version := member.ask("GET", "/room_keys/version")[1].get("version"):
            key = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True}
            path = f"/room_keys/keys/{q(room)}/{self.steps}?version={version}"
            member.ok("PUT", path, key | {"session_data": {"is": self.steps}})
            self.paths.append((member, path))

    def upload(self, member, _):
        reply = member.ok("POST", "/_matrix/media/v3/upload", self.chance.randbytes(20))
        self.media.append(reply["content_uri"].removeprefix("mxc://"))
        method, verb = self.chance.choice(
            (("POST", "quarantine/"), ("POST", "unquarantine/"), ("DELETE", ""))
        )
        self.ada.ask(method, f"{ADMIN}/media/{verb}{self.chance.choice(self.media)}", {})

    def answers(self):
        """To everyone, but of a room only to its members."""
        found = {medium: _body_if_ok(*download(self.ada, medium)) for medium in self.media}
        found |= {(who.id, path): _body_if_ok(*who.ask("GET", path)) for who, path in self.paths}
        found |= {each.device: each.ask("GET", "/account/whoami")[0] for each in self.devices}
        found |= {each: self._signs_in(*each) for each in sorted(self.passwords)}
        for name in "abc":
            path = f"/directory/room/{q(f'#{name}:{self.synapse.server_name}')}"
            found[name] = self.stranger.ask("GET", path)[1].get("room_id")
        for who in (self.ada, self.stranger, *self.members):
            found[who.id] = joined = sorted(who.ok("GET", "/joined_rooms")["joined_rooms"])
            found[who.id, "devices"] = self.ada.devices_of(who.id)
            rooms = who.sync(fresh=True).get("rooms", {})
            found[who.id, "sync"] = [sorted(rooms.get(kind, ())) for kind in ("join", "invite")]
            for room in joined:
                found[who.id, room] = who.state_ids(room)
        return found

    def read_rooms(self):
        readers = self.ada, self.stranger, *self.members
        return {each: self._read(*each) for each in product(readers, self.rooms)}

    def answers_to_the_peer(self):
        """Also about the room that it is not in."""
        found = {}
        for who in (self.ada, self.stranger, *self.members):
            devices = self._as_peer(f"user/devices/{q(who.id)}")["devices"]
            found[who.id] = {each["device_id"]: each["keys"] for each in devices if "keys" in each}
            profile = self._as_peer(f"query/profile?user_id={q(who.id)}")
            found[who.id, "profile"] = {key: value for key, value in profile.items() if value}
        for room, event_id in self.said:
            found[event_id] = _pdus_in(self._as_peer(f"event/{q(event_id)}"))
            state = self._as_peer(f"state_ids/{q(room)}?event_id={q(event_id)}")
            found[event_id, "state"] = sorted(state.get("pdu_ids", ()))
        for room, last in dict(self.said).items():
            found[room] = _pdus_in(self._as_peer(f"backfill/{q(room)}?v={q(last)}&limit=100"))
        return found

    def rights_of(self, user_id, room):
        topic, last_topic = set(), set()
        setting, membership, texts, shared, as_invitee = "shared", "leave", set(), set(), set()
        for event in self.ada.history(room):
            content = event["content"]
            setting, body = content.get("history_visibility", setting), _text_of(event)
            topic = {body} if event["type"] == "m.room.topic" else topic
            last_topic = topic if membership == "join" else last_topic
            if event.get("state_key") == user_id:
                membership = content["membership"]
                texts |= as_invitee | (shared if membership == "join" else set())
            elif body and membership == "join":
                texts.add(body)
            elif body and setting == "shared":
                shared.add(body)
            elif body and (setting, membership) == ("invited", "invite"):
                as_invitee.add(body)
        return Rights(texts, texts | as_invitee, last_topic)

    def threads_read_by(self, who, room):
        """The texts of the roots."""
        events = who.history(room)
        links = [event["content"].get("m.relates_to", {}) for event in events]
        roots = {link["event_id"] for link in links if link.get("rel_type") == "m.thread"}
        return {_text_of(event) for event in events if event["event_id"] in roots}

    def agrees_with_the_peer(self):
        for room in self.shared:
            for one, other in ((self.ada, self.pat), (self.pat, self.ada)):
                said = one.say(room)
                need(until(lambda: other.sees(room, said), 90), "federation")  # noqa: B023
        return all(self.ada.state_ids(room) == self.pat.state_ids(room) for room in self.shared)

    def _signs_in(self, name, password):
        status, reply = sign_in(self.synapse, name, password)
        if status == 200:
            self.ada.ok("POST", "/logout", {}, token=reply["access_token"])
        return status

    def _read(self, who, room):
        """The texts and topics that each way of reading the room gives."""
        said = [q(event_id) for where, event_id in self.said if where == room]
        ways = {
            "messages": ["v3/{}/messages?dir=b&limit=1000"],
            "state": ["v3/{}/state"],
            "threads": ["v1/{}/threads?limit=100"],
            "event": [f"v3/{{}}/event/{each}" for each in said],
            "relations": [f"v1/{{}}/relations/{each}?limit=100" for each in said],
            "context": [f"v3/{{}}/context/{each}?limit=1000" for each in said[-CONTEXTS:]],
        }

        def texts_at(path):
            reply = who.answered("GET", "/_matrix/client/" + path.format(f"rooms/{q(room)}"))[1]
            events = reply if isinstance(reply, list) else [reply, reply.get("event", {})]
            for key in ("chunk", "events_before", "events_after"):
                events += [] if isinstance(reply, list) else reply.get(key, [])
            return set(filter(None, map(_text_of, events)))

        return {way: set().union(*map(texts_at, paths)) for way, paths in ways.items()}

    def _as_peer(self, path):
        key, uri = self.peers_key, f"/_matrix/federation/v1/{path}"
        ends = {"origin": key.server_name, "destination": self.synapse.server_name}
        signed = sign_json({"method": "GET", "uri": uri} | ends, key)
        fields = ends | {
            "key": key.key_id,
            "sig": signed["signatures"][key.server_name][key.key_id],
        }
        header = "X-Matrix " + ",".join(f'{name}="{value}"' for name, value in fields.items())
        status, reply = call(self.synapse.port, "GET", uri, auth=header)
        need(status in (200, 403, 404), f"{uri} gave {status} {reply}")
        return reply if status == 200 else {}


def _body_if_ok(status, body):
    return body if status == 200 else status


def _text_of(event):
    return event.get("content", {}).get("body") or event.get("content", {}).get("topic")


def _pdus_in(reply):
    pdus = [pdu | {"unsigned": None} for pdu in reply.get("pdus", ())]
    return {pdu["hashes"]["sha256"]: pdu for pdu in pdus}
