"""Seeded random rooms with forks, signed and judged by Synapse's code. Nothing here is Cairn's.

    graph = generate(seed=7, version="12")
    for event_id, pdu in graph.pdus.items():   # parents and auth events come first
        graph.oracle.state_before[event_id], event_id in graph.oracle.rejected

Most events are plausible, so that rooms grow and forks disagree about things that matter. The
rest come from the wrong sender or cite the wrong auth events. Every event is well formed.
"""

import copy
import hashlib
import random
from dataclasses import dataclass

import signedjson.key
import signedjson.sign
from unpaddedbase64 import encode_base64

from tests.oracle.synapse_oracle import Oracle

# isort: split
from synapse.crypto.event_signing import add_hashes_and_signatures

VERSIONS = [str(number) for number in range(1, 13)]
SERVERS = ["a.test", "b.test", "c.test"]
USERS = [f"@u{number}:{SERVERS[number % 3]}" for number in range(7)]
CREATOR = USERS[0]
KEY_ID = "ed25519:1"

CREATE = ("m.room.create", "")
LEVELS = ("m.room.power_levels", "")
JOIN_RULES = ("m.room.join_rules", "")
MEMBER = "m.room.member"
OFFER = "m.room.third_party_invite"
AUTHORISER = "join_authorised_via_users_server"


def signing_key(server):
    seed = encode_base64(hashlib.sha256(server.encode()).digest())
    return signedjson.key.decode_signing_key_base64("ed25519", "1", seed)


KEYS = {server: signing_key(server) for server in [*SERVERS, "identity.test"]}


def public_key(server, key_id=KEY_ID):
    """A key lookup for every server that signs in these graphs."""
    return KEYS[server].verify_key.encode() if server in KEYS and key_id == KEY_ID else None


@dataclass
class Graph:
    version: str
    pdus: dict
    """Signed events by ID, each after its parents and auth events."""
    oracle: Oracle

    @property
    def room_id(self):
        return self.oracle.room_id


def generate(seed, version, size=40):
    """A room of `size` events after those that set it up."""
    author = Author(seed, version)
    author.set_up()
    for _ in range(size):
        author.step()
    return author.graph


class Author:
    """Grows one room. `send` also serves tests that script their own events."""

    def __init__(self, seed, version):
        self.random = random.Random(f"{version}/{seed}")
        self.number = int(version)
        self.oracle = Oracle(version)
        self.graph = Graph(version, {}, self.oracle)
        self.tips = []
        self.creators = [CREATOR]
        self._seed = seed
        self._state = {}

    def send(self, sender, kind, state_key, content, parents, auth=None, **fields):
        """Add an event and give its ID. `auth` defaults to the right events for its parents."""
        if auth is None:
            auth = self._auth_for(self.oracle.resolve(parents), sender, kind, state_key, content)
        count = len(self.graph.pdus)
        pdu = {
            "type": kind,
            "sender": sender,
            "content": content,
            "prev_events": self._references(parents),
            "auth_events": self._references(auth),
            "depth": 1 + max((self.graph.pdus[each]["depth"] for each in parents), default=0),
            # Clocks disagree and often tie, so that every tie-breaker is used.
            "origin_server_ts": 1_700_000_000_000 + 1000 * (count // 3 + self.random.randrange(4)),
            "nonce": count,
            **fields,
        }
        if state_key is not None:
            pdu["state_key"] = state_key
        if self.oracle.room_id or self.number < 12:
            pdu["room_id"] = self.oracle.room_id or f"!room{self._seed}:{SERVERS[0]}"
        if self.number < 3:
            pdu["event_id"] = f"${self.random.getrandbits(64):x}:{_server(sender)}"
        self._sign(pdu)
        event_id = self.oracle.add(pdu)
        self.graph.pdus[event_id] = pdu
        return event_id

    def set_up(self):
        content = {"room_version": self.graph.version}
        if self.number < 11:
            content["creator"] = CREATOR
        if self.number >= 12 and self._chance(0.3):
            self.creators.append(USERS[1])
            content["additional_creators"] = [USERS[1]]
        if self._chance(0.03):
            content["m.federate"] = False
        events = [(CREATOR, *CREATE, content), (CREATOR, MEMBER, CREATOR, {"membership": "join"})]
        if self._chance(0.9):
            users = {CREATOR: 100, USERS[1]: self.random.choice([50, 100]), USERS[2]: 50}
            events.append((CREATOR, *LEVELS, {"users": self._without_creators(users)}))
        if self._chance(0.9):
            events.append((CREATOR, *JOIN_RULES, {"join_rule": "public"}))
            joiners = USERS[1 : self.random.randint(3, 6)]
            events += [(user, MEMBER, user, {"membership": "join"}) for user in joiners]
        for event in events:
            self.tips = [self.send(*event, self.tips)]

    def step(self):
        parents = self._choose_parents()
        self._state = self.oracle.resolve(parents)
        actions, weights = zip(*_ACTIONS.items(), strict=True)
        sender, kind, state_key, content = self.random.choices(actions, weights)[0](self)
        if self._chance(0.07):
            sender = self.random.choice(USERS)
        auth = self._auth_for(self._state, sender, kind, state_key, content)
        if self._chance(0.12):
            auth = self._spoil(auth, sender, kind, state_key, content)
        fields = {}
        if kind == "m.room.redaction" and self.number < 11:
            fields["redacts"] = content.pop("redacts")
        event_id = self.send(sender, kind, state_key, content, parents, auth, **fields)
        self.tips = [tip for tip in self.tips if tip not in parents] + [event_id]

    def _choose_parents(self):
        if len(self.tips) > 1 and self._chance(0.2 if len(self.tips) < 4 else 0.6):
            return self.random.sample(self.tips, self.random.randint(2, min(4, len(self.tips))))
        if self._chance(0.2):
            earlier = list(self.graph.pdus)[1:]
            return [self.random.choice(earlier if self._chance(0.4) else earlier[-8:])]
        return [self.random.choice(self.tips)]

    def _auth_for(self, state, sender, kind, state_key, content):
        keys = [LEVELS, (MEMBER, sender)] + ([CREATE] if self.number < 12 else [])
        if kind == MEMBER:
            membership = content.get("membership")
            keys.append((MEMBER, state_key))
            if membership in ("join", "invite", "knock"):
                keys.append(JOIN_RULES)
            if membership == "join" and self.number >= 8 and AUTHORISER in content:
                keys.append((MEMBER, content[AUTHORISER]))
            if membership == "invite" and "third_party_invite" in content:
                keys.append((OFFER, content["third_party_invite"]["signed"]["token"]))
        return [state[key] for key in dict.fromkeys(keys) if key in state]

    def _spoil(self, auth, *event):
        """Auth events from another point in the room, or with one too few or too many."""
        other = self.random.choice(list(self.graph.pdus)[1:])
        way = self.random.randrange(4)
        if way == 0:
            return self._auth_for(self.oracle.state_after[other], *event)
        if way == 1:
            return self.random.sample(auth, max(0, len(auth) - 1))
        if way == 2:
            # This may put a rejected event, or one from another fork, in the right one's place.
            auth = [each for each in auth if self._key(each) != self._key(other)]
        return [*auth, other]

    def _key(self, event_id):
        pdu = self.graph.pdus[event_id]
        return pdu["type"], pdu.get("state_key")

    def _references(self, event_ids):
        return [[each, {}] for each in event_ids] if self.number < 3 else list(event_ids)

    def _sign(self, pdu):
        signatures = {}
        signers = [pdu["sender"], pdu["content"].get(AUTHORISER, pdu["sender"])]
        for server in dict.fromkeys(map(_server, signers)):
            add_hashes_and_signatures(self.oracle.version, pdu, server, KEYS[server])
            signatures.update(pdu.pop("signatures"))
        pdu["signatures"] = signatures

    def _chance(self, probability):
        return self.random.random() < probability

    def _content(self, key):
        event_id = self._state.get(key)
        return self.graph.pdus[event_id]["content"] if event_id else {}

    def _someone(self, *memberships):
        """A user with one of these memberships, or anyone if there is none."""
        fits = [u for u in USERS if self._content((MEMBER, u)).get("membership") in memberships]
        return self.random.choice(fits or USERS)

    def _moderator(self):
        levels = self._content(LEVELS).get("users", {})

        def level(user):
            return 200 if self.number >= 12 and user in self.creators else int(levels.get(user, 0))

        return max((self._someone("join") for _ in range(3)), key=level)

    def _without_creators(self, users):
        barred = self.creators if self.number >= 12 else []
        return {user: level for user, level in users.items() if user not in barred}

    # Each action gives a sender, a type, a state key and content.

    def _join(self):
        user = self._someone(None, "leave", "invite", "knock", "ban")
        content = {"membership": "join"}
        is_restricted = "restricted" in self._content(JOIN_RULES).get("join_rule", "")
        if self._chance(0.8 if is_restricted else 0.05):
            content[AUTHORISER] = self._someone("join")
        return user, MEMBER, user, content

    def _rename(self):
        user = self._someone("join")
        return user, MEMBER, user, {"membership": "join", "displayname": f"é{self.random.random()}"}

    def _leave(self):
        user = self._someone("join", "invite", "knock")
        return user, MEMBER, user, {"membership": "leave"}

    def _knock(self):
        user = self._someone(None, "leave", "knock", "invite")
        return user, MEMBER, user, {"membership": "knock"}

    def _invite(self):
        target = self._someone(None, "leave", "knock", "ban")
        return self._someone("join"), MEMBER, target, {"membership": "invite"}

    def _moderate(self):
        membership = self.random.choice(["ban", "leave", "leave"])
        return self._moderator(), MEMBER, self.random.choice(USERS[1:]), {"membership": membership}

    def _change_levels(self):
        content = copy.deepcopy(self._content(LEVELS))
        for _ in range(self.random.randint(1, 2)):
            table, name = self.random.choice(_LEVEL_NAMES)
            holder = content.setdefault(table, {}) if table else content
            level = self.random.choice([0, 0, 25, 50, 50, 75, 100])
            if self._chance(0.15):
                holder.pop(name, None)
            else:
                holder[name] = str(level) if self._chance(0.05) else level
        if self._chance(0.9):
            content["users"] = self._without_creators(content.get("users", {}))
        return self._moderator(), LEVELS[0], "" if self._chance(0.97) else "other", content

    def _change_join_rule(self):
        rules = ["public", "public", "invite", "knock", "restricted", "knock_restricted", "private"]
        content = {"join_rule": self.random.choice(rules), "allow": []}
        return self._moderator(), *JOIN_RULES, content

    def _third_party(self):
        """Offer an invite, or redeem the offer that is there."""
        token = self.random.choice(["one", "one", "two"])
        offer_id = self._state.get((OFFER, token))
        if offer_id is None or self._chance(0.2):
            key = {"public_key": encode_base64(public_key("identity.test"))}
            content = self.random.choice([key, key, {"public_keys": [key]}, {}])
            return self._someone("join"), OFFER, token, content
        target = self._someone(None, "leave", "ban")
        signed = {"mxid": target if self._chance(0.9) else CREATOR, "token": token}
        signer = KEYS["identity.test" if self._chance(0.9) else SERVERS[0]]
        signedjson.sign.sign_json(signed, "identity.test", signer)
        content = {"membership": "invite", "third_party_invite": {"signed": signed}}
        return self.graph.pdus[offer_id]["sender"], MEMBER, target, content

    def _set_state(self):
        sender = self._moderator()
        kind, state_key = self.random.choice(
            [
                *[("m.room.topic", "")] * 3,
                ("m.room.name", ""),
                ("m.room.aliases", self.random.choice(SERVERS)),
                ("test.custom", self.random.choice([sender, *USERS[:2]])),
            ]
        )
        return sender, kind, state_key, {"topic": str(self.random.random())}

    def _say(self):
        return self._someone("join"), "m.room.message", None, {"msgtype": "m.text", "body": "hi"}

    def _redact(self):
        """Only messages are targets: servers disagree about when redacted auth events count."""
        said = [each for each, pdu in self.graph.pdus.items() if pdu["type"] == "m.room.message"]
        target = self.random.choice(said or ["$unknown:b.test"])
        return self._someone("join"), "m.room.redaction", None, {"redacts": target}


def _server(user_id):
    return user_id.partition(":")[2]


_LEVEL_NAMES = [
    *(("users", user) for user in USERS * 2),
    *((None, name) for name in ("ban", "kick", "invite", "redact")),
    *((None, f"{name}_default") for name in ("users", "events", "state")),
    *(("events", kind) for kind in ("m.room.topic", LEVELS[0], JOIN_RULES[0])),
    ("notifications", "room"),
]
_ACTIONS = {
    Author._join: 14,
    Author._rename: 6,
    Author._leave: 5,
    Author._knock: 4,
    Author._invite: 6,
    Author._moderate: 12,
    Author._change_levels: 16,
    Author._change_join_rule: 9,
    Author._third_party: 7,
    Author._set_state: 12,
    Author._say: 7,
    Author._redact: 2,
}
