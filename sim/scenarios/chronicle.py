"""A line of events too long to hold: it remembers only what the next event must cite."""

import functools
import random
from collections.abc import Iterator, Sequence

import msgspec

from sim.matrix.events import MEMBER, Event, server_of
from sim.matrix.signing import Json, Signer
from sim.workloads.content import message

VERSION = 12
BAN_SHARE, LEAVE_SHARE = 0.02, 0.7


class Line(msgspec.Struct):
    """One branch of a public room."""

    room_id: str
    tip: str
    depth: int
    power_levels: str
    join_rules: str
    members: dict[str, tuple[str, str]]
    """Each user's event ID and membership."""
    clock_ms: int
    """Timestamps break ties in resolution, so each event's is one more than the last."""
    heard: list[str] = []
    """Other servers' events, which the next one cites too."""

    def fork(self) -> "Line":
        return msgspec.structs.replace(self, members=dict(self.members))

    def member(
        self, user: str, membership: str, sender: str | None = None, **content: str
    ) -> Event:
        sender = sender or user
        auth = [self.members[each][0] for each in {sender, user} if each in self.members]
        auth += [self.join_rules] if membership == "join" else []
        fields = {"type": MEMBER, "state_key": user}
        event = self._add(sender, fields, content | {"membership": membership}, sorted(auth))
        self.members[user] = (event.id, membership)
        return event

    def set_power(self, sender: str, content: Json) -> Event:
        fields = {"type": "m.room.power_levels", "state_key": ""}
        event = self._add(sender, fields, content, [self.members[sender][0]])
        self.power_levels = event.id
        return event

    def say(self, rng: random.Random, sender: str, encrypted: bool = False) -> Event:
        kind, content = message(rng, "", sender, encrypted)
        return self.send(sender, kind, content)

    def send(self, sender: str, kind: str, content: Json) -> Event:
        return self._add(sender, {"type": kind}, content, [self.members[sender][0]])

    def churn(
        self, rng: random.Random, users: Sequence[str], moderator: str | None
    ) -> Iterator[Event]:
        """Joins, leaves, renames and, with a moderator, a few bans, without end."""
        while True:
            user, roll = rng.choice(users), rng.random()
            membership = self.members.get(user, ("", "leave"))[1]
            name = user[1:].partition(":")[0]
            if membership == "ban":
                yield self.member(user, "leave", moderator)
            elif membership == "leave":
                yield self.member(user, "join", displayname=name)
            elif roll < BAN_SHARE and moderator:
                yield self.member(user, "ban", moderator)
            elif roll < LEAVE_SHARE:
                yield self.member(user, "leave")
            else:
                yield self.member(user, "join", displayname=f"{name} {rng.randrange(100)}")

    def _add(self, sender: str, fields: Json, content: Json, auth: list[str]) -> Event:
        self.depth, self.clock_ms = self.depth + 1, self.clock_ms + 1
        fields |= {
            "room_id": self.room_id,
            "sender": sender,
            "content": content,
            "prev_events": [self.tip, *self.heard[-1:]],
            "auth_events": [self.power_levels, *auth],
            "depth": self.depth,
            "origin_server_ts": self.clock_ms,
        }
        event = Event.sign(fields, VERSION, signer_of(server_of(sender)))
        self.tip, self.heard = event.id, []
        return event


@functools.cache
def signer_of(server_name: str) -> Signer:
    return Signer(server_name)
