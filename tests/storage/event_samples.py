"""Seeded rows of events of realistic shapes. Signatures are random bytes, which pack the same."""

import random
from hashlib import sha256
from itertools import accumulate, pairwise
from pydoc_data.topics import topics

from cairn.protocol.canonical import encode_plain
from cairn.protocol.hashes import content_hash, derive_event_id, reference_bytes
from cairn.protocol.signing import encode_base64
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.packs.form import label

KINDS = ("membership", "message", "megolm")
WORDS = [word for topic in sorted(topics) for word in topics[topic].split() if word.isalpha()]
FOLLOWERS = {}
for first, second in pairwise(WORDS):
    FOLLOWERS.setdefault(first, []).append(second)


def id_of(pdu, version="12"):
    rules = ROOM_VERSIONS[version]
    return derive_event_id(pdu, reference_bytes(pdu, rules), rules)


def row_of(pdu, version="12"):
    return label(int(version), id_of(pdu, version)) + encode_plain(pdu)


class Room:
    """Senders and servers are Zipf-distributed, and one event in ten has two parents."""

    def __init__(self, seed, senders, version="12"):
        self.rng = rng = random.Random(seed)
        self.version = version
        servers = [
            (f"{self.name()}.{rng.choice(['org', 'net', 'chat'])}", f"ed25519:a_{self.noise(3)}")
            for _ in range(3000)
        ]
        homes = rng.choices(servers, [1 / n for n in range(1, 3001)], k=senders)
        self.users = [(self.name(), *home) for home in homes]
        self.weights = list(accumulate(1 / n for n in range(1, senders + 1)))
        self.room_id, self.power, self.rules = "!" + self.id()[1:], self.id(), self.id()
        self.recent, self.members, self.sessions = [self.id(), self.id()], {}, {}
        self.depth, self.now = 1000, 1_800_000_000_000

    def name(self):
        return "".join(self.rng.choices(WORDS, k=2)).lower()

    def noise(self, size):
        return encode_base64(self.rng.randbytes(size))

    def id(self):
        return "$" + encode_base64(sha256(self.rng.randbytes(9)).digest(), url_safe=True)

    def sentence(self):
        words = [self.rng.choice(WORDS)]
        for _ in range(self.rng.randrange(27)):
            words.append(self.rng.choice(FOLLOWERS.get(words[-1], WORDS)))
        return " ".join(words)

    def event(self, kind):
        rng = self.rng
        weights = None if kind == "membership" else self.weights
        ((name, server, key_id),) = rng.choices(self.users, cum_weights=weights)
        sender = f"@{name}:{server}"
        self.depth, self.now = self.depth + 1, self.now + int(rng.expovariate(1 / 5000))
        pdu = {
            "room_id": self.room_id,
            "sender": sender,
            "depth": self.depth,
            "origin_server_ts": self.now,
            "origin": server,
            "prev_events": self.recent[-2:] if rng.random() < 0.1 else self.recent[-1:],
        } | getattr(self, kind)(sender, name)
        if int(self.version) > 10:
            del pdu["origin"]
        digest = content_hash(pdu, ROOM_VERSIONS[self.version])
        pdu["hashes"] = {"sha256": encode_base64(digest)}
        pdu["signatures"] = {server: {key_id: self.noise(64)}}
        self.recent = [self.recent[-1], id_of(pdu, self.version)]
        if kind == "membership":
            self.members[sender] = self.recent[-1]
        return pdu

    def rows(self, kind, count):
        return [row_of(self.event(kind), self.version) for _ in range(count)]

    def membership(self, sender, name):
        earlier = [self.members[sender]] if sender in self.members else []
        is_leaving = earlier and self.rng.random() < 0.5
        joined = {"membership": "join", "displayname": name}
        return {
            "type": "m.room.member",
            "state_key": sender,
            "content": {"membership": "leave"} if is_leaving else joined,
            "auth_events": [self.power, self.rules, *earlier],
        }

    def message(self, sender, _):
        return {
            "type": "m.room.message",
            "content": {"msgtype": "m.text", "body": self.sentence()},
            "auth_events": [self.power, self.members.setdefault(sender, self.id())],
        }

    def megolm(self, sender, name):
        session = {
            "algorithm": "m.megolm.v1.aes-sha2",
            "device_id": "".join(self.rng.choices("ABCDEFGHIJKLMNOPQRSTUVWXYZ", k=10)),
            "sender_key": self.noise(32),
            "session_id": self.noise(32),
        }
        content = self.sessions.setdefault(sender, session) | {"ciphertext": self.noise(303)}
        return self.message(sender, name) | {"type": "m.room.encrypted", "content": content}
