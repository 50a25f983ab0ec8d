"""Each story is played in two rooms while a server is down, and one of the two is compacted.

The third server that spoke has gone by the time that one returns. Then it speaks, which brings
whatever it has made of the room to us. Both rooms must have the story's state on both servers.
"""

import random

import pytest

from tests.rigs.basics import need, parallel, q, until
from tests.rigs.members import Member

LEVELS, RULES = "m.room.power_levels", "m.room.join_rules"


class Story:
    """It has no fork. It begins with a `run` of messages, of which Synapse fetches up to ten."""

    def __init__(self, members, seed, is_cut):
        self.alice, self.dave, self.bob, self.admin, self.moderator = members
        self.chance, self.is_cut, self.is_silent = random.Random(seed), is_cut, seed % 3 == 0
        self.room = self.admin.room(version=("12", "10", "11", "6")[seed % 4])
        self.levels = self.admin.state_content(self.room, LEVELS)
        self.rank_moderator(50)
        for member in self.moderator, self.alice, self.bob:
            member.join(self.room, self.admin.server)
        need(until(lambda: self.alice.membership(self.room, self.bob.id)), "the join")
        self.reaches(self.alice.say(self.room), self.bob, self.admin)

    def rank_moderator(self, level):
        users = self.levels["users"] | {self.moderator.id: level}
        return self.admin.put_state(self.room, LEVELS, self.levels | {"users": users})

    def set_membership(self, sender, user_id, membership):
        return sender.put_state(self.room, "m.room.member", {"membership": membership}, user_id)

    def reaches(self, event_id, *members):
        has_come = until(lambda: all(each.sees(self.room, event_id) for each in members), 120, 0.05)
        need(has_come, "delivery")

    def play(self, run=(4, 6)):
        room, moderator, chance = self.room, self.moderator, self.chance
        spammer = f"@spammer:{moderator.server.server_name}"
        steps = [lambda: self.set_membership(moderator, spammer, "ban")]
        if not self.is_silent:
            steps.append(lambda: self.set_membership(self.dave, self.dave.id, "join"))
            steps += [lambda: self.alice.say(room)] * chance.randrange(3)
        closing = [
            lambda: self.admin.put_state(room, RULES, {"join_rule": "invite"}),
            lambda: self.rank_moderator(0),
        ]
        chance.shuffle(steps)
        chance.shuffle(closing)
        for step in [lambda: moderator.say(room)] * chance.randint(*run) + steps + closing:
            self.reaches(step(), self.alice, self.admin)
        self.wanted = self.alice.state_ids(room)
        if self.is_cut:
            self.alice.server.must("compact", "--room", room, "--keep-newest", chance.randrange(3))

    def resume(self):
        self.reaches(self.alice.say(self.room), self.bob)
        self.reaches(self.bob.say(self.room), self.alice)
        return [member.state_ids(self.room) == self.wanted for member in (self.alice, self.bob)]


@pytest.mark.parametrize("software", ["synapse", "cairn"])
def test_a_cut_changes_no_servers_state(world, software):
    home, third, away = world.cairn(), world.cairn(), getattr(world, software)()
    world.start()
    names = {"alice": home, "dave": home, "bob": away, "admin": third, "moderator": third}
    alice, _, bob, *_ = members = [Member(server, name) for name, server in names.items()]
    cases = [(seed, is_cut) for seed in range(4) for is_cut in (False, True)]
    stories = parallel(lambda case: Story(members, *case), cases, 4)
    away.stop()
    parallel(Story.play, stories, 4)
    third.stop()
    away.start()
    bob.ask("GET", f"/profile/{q(alice.id)}")  # Any request says that it is back.
    outcomes = dict(zip(cases, parallel(Story.resume, stories), strict=True))
    assert outcomes == {case: [True, True] for case in cases}


def test_nor_does_a_path_that_is_longer_than_synapse_fetches(world):
    home, third, away = world.cairn(), world.cairn(), world.synapse()
    world.start()
    names = {"alice": home, "dave": home, "bob": away, "admin": third, "moderator": third}
    alice, _, bob, *_ = members = [Member(server, name) for name, server in names.items()]
    stories = [Story(members, seed, is_cut=seed > 1) for seed in range(4)]
    away.stop()
    parallel(lambda story: story.play(run=(14, 20)), stories, 4)
    third.stop()
    away.start()
    bob.ask("GET", f"/profile/{q(alice.id)}")
    assert list(parallel(Story.resume, stories)) == [[True, True]] * len(stories)


def bridge_beside_a_late_join(world):
    """Gives the story and the late member, whose Synapse was down while the bridge was made."""
    home, third, away, other = world.cairn(), world.cairn(), world.synapse(), world.synapse()
    world.start()
    names = {"alice": home, "dave": home, "bob": away, "admin": third, "moderator": third}
    alice, _, bob, admin, _ = members = [Member(server, name) for name, server in names.items()]
    story, late = Story(members, 2, is_cut=False), Member(other, "late")
    for asker, subject in (late, bob), (bob, late):  # So that each server has the other's key.
        asker.ok("GET", f"/profile/{q(subject.id)}")
    away.stop()
    story.reaches([admin.say(story.room) for _ in range(14)][-1], alice)
    late.join(story.room, home)
    story.reaches(late.say(story.room), alice, admin)
    story.reaches(admin.put_state(story.room, RULES, {"join_rule": "invite"}), alice, late)
    story.wanted = alice.state_ids(story.room)
    need(until(lambda: late.state_ids(story.room) == story.wanted, 60), "the whole join")
    third.stop()
    other.stop()  # Or the returning server might hear from it first.
    away.start()
    bob.ask("GET", f"/profile/{q(alice.id)}")
    story.reaches(alice.say(story.room), bob)
    return story, late


def test_a_bridge_puts_no_other_server_out(world):
    story, late = bridge_beside_a_late_join(world)
    alice = story.alice
    late.server.start()
    late.ask("GET", f"/profile/{q(alice.id)}")
    story.reaches(alice.say(story.room), late)
    assert late.state_ids(story.room) == story.wanted
    assert story.resume() == [True, True]


class Wordy(Member):
    def say(self, room, body="x" * 60_000, txn=None, **more):
        return super().say(room, body, txn, **more)


@pytest.mark.parametrize("software", ["synapse", "cairn"])
def test_nor_does_one_that_has_no_space_for_the_path(world, software):
    home = world.cairn({"shares.outbound": "0.0003"}, shards=1, budget="1GB")
    third, away = world.cairn(), getattr(world, software)()
    world.start()
    names = {"alice": home, "dave": home, "bob": away, "admin": third}
    alice, _, bob, _ = members = [Member(server, name) for name, server in names.items()]
    members.append(Wordy(third, "moderator"))
    stories = [Story(members, seed, is_cut=True) for seed in range(4)]
    away.stop()
    parallel(Story.play, stories, 4)
    third.stop()
    away.start()
    bob.ask("GET", f"/profile/{q(alice.id)}")
    assert list(parallel(Story.resume, stories)) == [[True, True]] * len(stories)
