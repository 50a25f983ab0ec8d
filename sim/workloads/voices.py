"""The rooms of a cell while they are live, and the remote servers that speak in them."""

import random
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

from sim.clients import Client
from sim.matrix.events import MEMBER, Event
from sim.matrix.signing import Json
from sim.remote.link import Link
from sim.remote.room import MAX_PARENTS, Room
from sim.workloads.world import RoomPlan

_JOIN_SHARE = 0.5
_LEAVE_SHARE = 0.35
_REJOIN_SHARE = 0.2


@dataclass(slots=True, eq=False)
class LiveRoom:
    plan: RoomPlan
    graph: Room
    steward: Client
    senders: list[Client]
    voices: list["Voice"] = field(default_factory=list)
    crowd: list["Voice"] = field(default_factory=list)
    steward_devices: list[str] = field(default_factory=list)


@dataclass(slots=True)
class _User:
    id: str
    changed_ms: int = 0


class Voice:
    """One remote server in one room, with the users that come and go there.

    Its events form one chain, and only it touches its users. So each is valid at its parents,
    however the room forks.
    """

    def __init__(self, room: LiveRoom, link: Link, resident: str) -> None:
        self.room = room
        self.link = link
        self.last: Event = room.graph.state[MEMBER, resident]
        self.answered = self.last
        """The newest event whose transaction has ended."""
        self._present = [_User(resident)]
        self._departed: list[_User] = []

    @property
    def is_waiting(self) -> bool:
        return self.last is not self.answered

    def tips(self) -> list[Event]:
        """If there are too many to cite, its own last event keeps its chain whole."""
        tips = list(self.room.graph.tips.values())
        if len(tips) <= MAX_PARENTS:
            return tips
        return [self.last, *(tip for tip in tips if tip.id != self.last.id)][:MAX_PARENTS]

    def someone(self, rng: random.Random) -> str:
        return rng.choice(self._present).id

    def say(self, sender: str, kind: str, content: Json, parents: Sequence[Event]) -> Event:
        self.last = self.room.graph.build(self.link.signer, sender, kind, content, parents=parents)
        return self.last

    def change_membership(
        self, rng: random.Random, text: str, parents: Sequence[Event]
    ) -> tuple[str, Event]:
        """A join, leave or new display name that carries `text`. Returns its sender too."""
        user, content = self._next_change(rng, text)
        # Resolution orders a user's changes by time, so two must never share a millisecond.
        user.changed_ms = max(time.time_ns() // 1_000_000, user.changed_ms + 1)
        graph = self.room.graph
        self.last = graph.build(
            self.link.signer,
            user.id,
            MEMBER,
            content,
            state_key=user.id,
            parents=parents,
            timestamp_ms=user.changed_ms,
        )
        graph.apply(self.last)
        return user.id, self.last

    def _next_change(self, rng: random.Random, text: str) -> tuple[_User, Json]:
        """The resident, first in the list, stays as it is: the server never leaves the room."""
        dice = rng.random()
        if dice < _JOIN_SHARE or len(self._present) == 1:
            if self._departed and rng.random() < _REJOIN_SHARE:
                user = _take(self._departed, rng.randrange(len(self._departed)))
            else:
                number = len(self._present) + len(self._departed)
                user = _User(f"@guest{number}:{self.link.signer.server_name}")
            self._present.append(user)
            return user, {"membership": "join", "displayname": text}
        index = rng.randrange(1, len(self._present))
        if dice < _JOIN_SHARE + _LEAVE_SHARE:
            self._departed.append(_take(self._present, index))
            return self._departed[-1], {"membership": "leave", "reason": text}
        return self._present[index], {"membership": "join", "displayname": text}


def _take(users: list[_User], index: int) -> _User:
    users[index], users[-1] = users[-1], users[index]
    return users.pop()
