"""A Synapse lives at random, also while it is copied. Both servers are asked the same questions."""

import random

import pytest

from tests.importing.test_accounts_move_in import ADMIN, become_admin
from tests.importing.test_nothing_is_lost_in_silence import download
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import need, q, until
from tests.rigs.members import Member, text
from tests.rigs.moving_in import OldServer

VISIBILITIES = "shared", "invited", "joined"


class Life:
    """Ada founds each room and stays. Pat is another server's member. The stranger joins none."""

    def __init__(self, synapse, peer, seed):
        self.chance, self.synapse, self.steps = random.Random(seed), synapse, 0
        self.ada, self.pat = become_admin(synapse, "ada"), Member(peer, "pat")
        self.members = [Member(synapse, f"member{number}").upload_keys() for number in range(4)]
        self.stranger, self.said, self.media, self.paths = Member(synapse, "stranger"), [], [], []
        self.rooms = [self.ada.room(version=version) for version in ("6", "10", "12")]
        for room in self.rooms:
            self.pat.join(room, synapse)
            for member in self.members:
                member.join(room)

    def go_on(self, steps):
        """Synapse may refuse a step, as when its member is not in the room."""
        deeds = [self.say] * 4 + [
            self.redact,
            self.move,
            self.move,
            self.rule,
            self.store,
            self.upload,
        ]
        for _ in range(steps):
            self.steps += 1
            self.chance.choice(deeds)(
                self.chance.choice(self.members), self.chance.choice(self.rooms)
            )

    def say(self, member, room):
        path = f"/rooms/{q(room)}/send/m.room.message/{self.steps}"
        if event_id := member.ask("PUT", path, text(str(self.steps)))[1].get("event_id"):
            self.said.append((room, event_id))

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

    def rule(self, _, room):
        setting = {"history_visibility": self.chance.choice(VISIBILITIES)}
        self.ada.put_state(room, "m.room.history_visibility", setting)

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
        self.paths.append((member, path))
        if self.chance.random() < 0.2 and not path.startswith(own):
            member.ok("DELETE", path)

    def upload(self, member, _):
        reply = member.ok("POST", "/_matrix/media/v3/upload", self.chance.randbytes(20))
        self.media.append(reply["content_uri"].removeprefix("mxc://"))
        method, verb = self.chance.choice(
            (("POST", "quarantine/"), ("POST", "unquarantine/"), ("DELETE", ""))
        )
        self.ada.ask(method, f"{ADMIN}/media/{verb}{self.chance.choice(self.media)}", {})

    def answers(self):
        found = {medium: _body_if_ok(*download(self.ada, medium)) for medium in self.media}
        found |= {(who.id, path): _body_if_ok(*who.ask("GET", path)) for who, path in self.paths}
        for who in (self.ada, self.stranger, *self.members):
            found[who.id] = joined = sorted(who.ok("GET", "/joined_rooms")["joined_rooms"])
            found[who.id, "devices"] = list(self.ada.devices_of(who.id))
            for room in joined:
                found[who.id, room] = who.state_ids(room), _texts(who, room)
        return found

    def read_from_outside(self):
        """By former members and the stranger."""
        return {
            (who.id, room): _texts(who, room)
            for who in (self.stranger, *self.members)
            for room in set(self.rooms) - set(who.ok("GET", "/joined_rooms")["joined_rooms"])
        }

    def may_read(self, user_id, room):
        """By the specification, up to the member's last change of membership."""
        setting, membership, texts, shared, as_invitee = "shared", "leave", set(), set(), set()
        for event in self.ada.history(room):
            content = event["content"]
            setting, body = content.get("history_visibility", setting), content.get("body")
            if event.get("state_key") == user_id:
                membership = content["membership"]
                texts |= as_invitee | (shared if membership == "join" else set())
            elif body and membership == "join":
                texts.add(body)
            elif body and setting == "shared":
                shared.add(body)
            elif body and (setting, membership) == ("invited", "invite"):
                as_invitee.add(body)
        return sorted(texts)

    def agrees_with_the_peer(self):
        for room in self.rooms:
            for one, other in ((self.ada, self.pat), (self.pat, self.ada)):
                said = one.say(room)
                need(until(lambda: other.sees(room, said), 90), "federation")  # noqa: B023
        return all(self.ada.state_ids(room) == self.pat.state_ids(room) for room in self.rooms)


def _body_if_ok(status, body):
    return body if status == 200 else status


def _texts(member, room):
    page = member.ask("GET", f"/rooms/{q(room)}/messages?dir=b&limit=1000")[1].get("chunk", ())
    return sorted(event["content"]["body"] for event in page if "body" in event["content"])


@pytest.mark.parametrize("seed", [1, 2])
def test_everyone_gets_the_same_answers_after_the_move(world, seed):
    synapse, peer = OldServer(world), world.synapse()
    world.start()
    life = Life(synapse, peer, seed)
    for _ in range(2):
        life.go_on(70)
        synapse.copy_so_far("live")
    life.go_on(70)
    before, read_before = life.answers(), life.read_from_outside()

    cairn = synapse.move()
    assert life.answers() == before
    for (user_id, room), texts in life.read_from_outside().items():
        assert texts == life.may_read(user_id, room)
        # The one difference: Synapse gives no page at all to one who is now banned or invited.
        is_refused = life.ada.membership(room, user_id) in ("ban", "invite")
        assert read_before[user_id, room] == ([] if is_refused else texts)
    assert life.agrees_with_the_peer()
    cairn.must("verify")
    assert not tracebacks(cairn)
