"""Room traffic with the mix of `everyday`, plus conflicts and late events for the oracle."""

import asyncio
import itertools
from collections import Counter
from collections.abc import Sequence

from sim.matrix.events import MEMBER, Event
from sim.matrix.signing import Json
from sim.promises.doors import Answer, path_of
from sim.promises.peers import Peer
from sim.promises.record import now
from sim.promises.world import Member, Place, World
from sim.workloads import content as contents

BEAT_SECONDS = 0.5
_MAX_OPEN_SENDS = 8
_MAX_BACKLOG = 5000
_VISITORS = 6


class Traffic:
    def __init__(self, world: World) -> None:
        self._world = world
        self._rng = world.rng
        self._open_sends: Counter[Place] = Counter()
        self._timestamp_ms = 0

    async def offer(self, rate: float) -> None:
        """Open-loop. In an outage, a room stops at `_MAX_OPEN_SENDS` waiting sends."""
        places = self._world.places
        weights = list(itertools.accumulate(1 / rank for rank in range(1, len(places) + 1)))
        rate *= weights[-1] / weights[-2]  # The room that another server hosts comes on top.
        due = now()
        while True:
            due += self._rng.expovariate(rate)
            await asyncio.sleep(due - now())
            place = self._rng.choices(places, cum_weights=weights)[0]
            if self._rng.random() < 0.25:
                self._speak_locally(place, due)
            elif (peer := self._rng.choice(self._world.peers)).backlog < _MAX_BACKLOG:
                self._speak_remotely(place, peer)

    async def beat(self) -> None:
        """A steady send in every room, however quiet, from which outages are timed."""
        for place in itertools.cycle(self._world.places):
            await asyncio.sleep(BEAT_SECONDS / len(self._world.places))
            self._start_send(place, now())

    async def send(
        self,
        place: Place,
        who: Member,
        due: float | None = None,
        name: str = "",
        is_last: bool = False,
    ) -> str:
        """One client transaction, whose ID starts the event's text. Some are sent twice at once.

        One that `is_last` before a logout waits for its repeats, which would rightly get a 401.
        """
        world, name = self._world, name or self._world.fresh_name()
        kind, body = contents.message(self._rng, f"{name} ", who.id, place.encrypted)
        path = path_of("rooms", place.id, "send", kind, name)

        async def attempt(due: float | None) -> Answer:
            answer = await world.ask(who, "PUT", path, body, hasty=True)
            event_id = answer.json["event_id"]
            world.note("sent", room=place.id, id=event_id, name=name, due=due, **answer.timing)
            return answer

        repeats = [world.spawn(attempt(None))] if self._rng.random() < 0.05 else []
        event_id = str((await attempt(due)).json["event_id"])
        place.owed.add(event_id)
        place.recent.append(event_id)
        if self._rng.random() < 0.05:
            repeats.append(world.spawn(attempt(None)))
        if is_last and repeats:
            await asyncio.wait(repeats)
        return event_id

    def _speak_locally(self, place: Place, due: float) -> None:
        world, draw = self._world, self._rng.random()
        if draw < 0.02:
            world.spawn(world.set_moderator_power(place, self._rng.choice((0, 50, 51))))
        elif draw < 0.05:
            world.spawn(world.set_state(place, "m.room.topic", {"topic": world.fresh_name()}))
        else:
            self._start_send(place, due)

    def _start_send(self, place: Place, due: float) -> None:
        async def counted() -> None:
            try:
                await self.send(place, self._rng.choice(place.members), due)
            finally:
                self._open_sends[place] -= 1

        if self._open_sends[place] < _MAX_OPEN_SENDS:
            self._open_sends[place] += 1
            self._world.spawn(counted())

    def _speak_remotely(self, place: Place, peer: Peer) -> None:
        draw, tips = self._rng.random(), self._tips(place)
        if draw < 0.01:
            self._message(place, peer, tips)  # Never pushed, so it must be fetched.
            event = self._message(place, peer, self._tips(place))
        elif draw < 0.02 and place.published:
            event = self._message(place, peer, [self._rng.choice(place.published)])
        elif draw < 0.04 and place.published:
            event = self._message(place, peer, [self._rng.choice(place.published[-8:])])
        elif draw < 0.06:
            peer = self._world.peers[0]
            event = self._contest_topic(place, peer, tips)
        elif draw < 0.31 and not place.encrypted:
            event = self._change_membership(place, peer, tips)
        else:
            event = self._message(place, peer, tips)
        peer.push_edu(contents.receipt(place.id, peer.resident, event.id))
        peer.push_edu(contents.typing(self._rng, place.id, peer.resident))
        if self._rng.random() < 0.5:
            peer.push_edu(contents.presence(self._rng, peer.resident))
        peer.push(place.graph, event)

    def _tips(self, place: Place) -> list[Event]:
        return list(place.graph.tips.values())[:9]

    def _message(self, place: Place, peer: Peer, parents: Sequence[Event]) -> Event:
        name = f"{self._world.fresh_name()} "
        kind, body = contents.message(self._rng, name, peer.resident, place.encrypted)
        event = self._publish(place, peer, peer.resident, kind, body, parents)
        place.published.append(event)
        return event

    def _contest_topic(self, place: Place, peer: Peer, parents: Sequence[Event]) -> Event:
        """The moderator's power comes and goes, so this may win, lose, soft-fail or be rejected."""
        body = {"topic": self._world.fresh_name()}
        return self._publish(place, peer, peer.moderator, "m.room.topic", body, parents, "")

    def _change_membership(self, place: Place, peer: Peer, tips: Sequence[Event]) -> Event:
        user = peer.server.user(f"visitor{self._rng.randrange(_VISITORS)}")
        last = place.visitors.get(user)
        leaves = last and last.pdu["content"]["membership"] == "join" and self._rng.random() < 0.5
        body = {"membership": "leave" if leaves else "join", "reason": self._world.fresh_name()}
        parents = [*tips, last] if last and last not in tips else tips
        place.visitors[user] = self._publish(place, peer, user, MEMBER, body, parents, user)
        return place.visitors[user]

    def _publish(
        self,
        place: Place,
        peer: Peer,
        sender: str,
        kind: str,
        body: Json,
        parents: Sequence[Event],
        state_key: str | None = None,
    ) -> Event:
        # Resolution breaks ties by time, and must not put a visitor's leave before their join.
        self._timestamp_ms = max(self._timestamp_ms + 1, int(now() * 1000))
        event = place.graph.build(
            peer.signer,
            sender,
            kind,
            body,
            state_key=state_key,
            parents=parents,
            timestamp_ms=self._timestamp_ms,
        )
        place.graph.publish(event)
        contested = sender == peer.moderator
        self._world.record_event(place.graph, event, contested=contested)
        if not contested:
            place.owed.add(event.id)
        return event
