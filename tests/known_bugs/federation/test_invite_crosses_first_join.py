"""An invite that we sign during our first join to its room is shown, but can be neither accepted
nor declined.

The host is scripted, and sends no event that nobody asked for. In the control the invites come just
before the join.
"""

import json
import time
from urllib.parse import parse_qs, unquote

from sim.matrix.events import Event
from sim.remote import hosting
from sim.remote.history import ROOM_READS, Read
from sim.remote.room import Room
from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Resident


class Host:
    """A room's only other server. It answers handshakes and reads of history, and signs
    what the test tells it to.
    """

    def __init__(self, world, home):
        self.peer, self.before_join = Resident(world, home), []
        self.server_name, self.peer.script = self.peer.name, self.answer
        self.room = hosting.found(Room, self.peer.signer, self.peer.user, 11, {})
        self.room.add(
            self.peer.signer, self.peer.user, "m.room.join_rules", {"join_rule": "invite"}, ""
        )

    def invite(self, user):
        event = self.room.build(
            self.peer.signer,
            self.peer.user,
            "m.room.member",
            {"membership": "invite"},
            state_key=user,
        )
        body = {"event": event.pdu, "room_version": "11", "invite_room_state": []}
        status, reply = self.peer.ask("PUT", f"/v2/invite/{q(self.room.id)}/{q(event.id)}", body)
        need(status == 200, reply)
        del self.room.events[event.id]
        self.room.publish(Event.parse(reply["event"], 11))

    def membership(self, user):
        return self.room.state["m.room.member", user].pdu["content"]["membership"]

    def answer(self, request):
        path, _, query = request.path.partition("?")
        endpoint, *arguments = [*map(unquote, path.split("/")[4:]), "", ""]
        body = json.loads(request.body or "{}")
        if endpoint in ("make_join", "make_leave"):
            offer, content = (
                hosting.offer_join(self.room, arguments[1]),
                {"membership": endpoint[5:]},
            )
            auth = self.room.auth_events(arguments[1], "m.room.member", content, arguments[1])
            return offer | {
                "event": offer["event"]
                | {"content": content, "auth_events": [each.id for each in auth]}
            }
        if endpoint == "send_join":
            while self.before_join:
                self.before_join.pop()()
            return hosting.accept_join(self.room, body)
        if endpoint in ("send_leave", "send"):
            for pdu in body.get("pdus", [body]):
                self.room.publish(Event.parse(pdu, 11))
            return {"pdus": {}}
        if endpoint == "event":
            return {
                "origin": self.peer.name,
                "origin_server_ts": 1,
                "pdus": [self.room.get(arguments[0]).pdu],
            }
        if endpoint in ROOM_READS:
            return ROOM_READS[endpoint](Read(self.room, arguments[1], parse_qs(query), body))
        return None


@known_bug("crossed-invites", slow=True)
def test_invite_crosses_first_join(world):
    home = world.cairn()
    world.start()
    alice, carol, dave, once = (
        Member(home, "alice"),
        Member(home, "carol"),
        Member(home, "dave"),
        [],
    )
    away = Host(world, home)
    room, invite, membership, once = away.room.id, away.invite, away.membership, away.before_join

    def invite_both():
        for who in (carol, dave):
            invite(who.id)

    invite(alice.id)
    if CONTROL:
        invite_both()
    else:  # Between make_join and send_join.
        once.append(invite_both)
    alice.join(room, away)
    need(membership(carol.id) == membership(dave.id) == "invite", "the invites")
    need(
        until(lambda: room in carol.invites() and room in dave.invites(), 60),
        "the invites in /sync",
    )
    answers, began = {}, time.time()

    def answer():
        if answers.get("carol accepts", (0,))[0] != 200:
            answers["carol accepts"] = carol.try_join(room, away)
        if answers.get("dave declines", (0,))[0] != 200:
            answers["dave declines"] = dave.ask("POST", f"/rooms/{q(room)}/leave", {})
        return all(status == 200 for status, _ in answers.values())

    is_answered = until(answer, 100, 2)  # Longer than an overdue invite waits.
    waited = time.time() - began
    is_right = is_answered and until(
        lambda: (membership(carol.id), membership(dave.id)) == ("join", "leave"), 20
    )
    verdict(
        "carol joins and dave declines",
        f"after {waited:.0f} s, {answers}; dave's invites {dave.invites()}",
        is_right,
    )
