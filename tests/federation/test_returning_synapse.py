"""A Synapse returns to rooms whose paths a full share could not keep. No ban or join is lost.

The stories are those of `test_twins_cut_and_uncut`. Rooms share their servers, which are slow.
"""

import asyncio
from functools import partial

import pytest

from tests.federation.test_past_the_horizon import expire_now
from tests.federation.test_twins_cut_and_uncut import (
    LEVELS,
    Story,
    Wordy,
    bridge_beside_a_late_join,
)
from tests.rigs.basics import need, parallel, q, until
from tests.rigs.members import Member

DUMMY, MEMBER = "org.matrix.dummy_event", "m.room.member"
NO_DUMMY = {"events": {DUMMY: 50}}
ONLY_MESSAGES = {"events_default": 50, "events": {"m.room.message": 0}}
LONG = (36, 40)
"""More messages than a cut keeps skeletons of."""


def cast(world, home=None, patience="1h"):
    settings = {"shares.outbound": "0.0003", "federation.patience": patience}
    home = home or world.cairn(settings, shards=1, budget="1GB")
    third, away = world.cairn(), world.synapse()
    world.start()
    names = {"alice": home, "dave": home, "bob": away, "admin": third}
    return [*(Member(server, name) for name, server in names.items()), Wordy(third, "moderator")]


def story_under(members, seed, levels):
    story = Story(members, seed, is_cut=True)
    story.levels |= levels | {"invite": 1}
    story.reaches(story.rank_moderator(50), story.alice, story.bob)
    return story


def await_write_off(home):
    need(until(lambda: (home.status()["federation"] or {}).get("absent_servers"), 60), "write-off")


def come_back(story):
    story.admin.server.stop()
    story.bob.server.start()
    story.bob.ask("GET", f"/profile/{q(story.alice.id)}")


def expire_anchors(alice, old_events):
    def has_expired(room, event_id):
        """What the outbound log needs stays, until that has been trimmed."""
        asyncio.run(expire_now(alice.server, room))
        answer = alice.ask("GET", f"/rooms/{q(room)}/event/{q(event_id)}")
        return "unknown_or_expired" in str(answer)

    await_write_off(alice.server)
    for room, event_id in old_events.items():
        need(until(partial(has_expired, room, event_id), 60), "expiry")


def miss(story, count):
    """So many events, among which a demotion follows a ban. Gives their IDs."""
    room, moderator, chance = story.room, story.moderator, story.chance
    speakers = chance.choices([moderator, story.alice], [3, 1], k=count)
    steps = [partial(speaker.say, room) for speaker in speakers]
    if count > 1:
        first, second = sorted(chance.sample(range(count), 2))
        steps[first] = partial(story.set_membership, moderator, "@spammer:elsewhere.test", "ban")
        steps[second] = partial(story.rank_moderator, 0)
    missed = []
    for step in steps:
        missed.append(step())
        story.reaches(missed[-1], story.alice, story.admin)
    story.wanted = story.alice.state_ids(room)
    story.alice.server.must("compact", "--room", room, "--keep-newest", 0)
    return missed


def test_every_absence_that_synapse_can_fetch_is_given_whole_even_past_the_horizon(world):
    alice, _, bob, *_ = members = cast(world, patience="1s")
    stories = parallel(lambda seed: story_under(members, seed, ONLY_MESSAGES), range(1, 11), 4)
    oldest = {story.room: story.admin.say(story.room) for story in stories}
    for story in stories:
        story.reaches([story.admin.say(story.room) for _ in range(32)][-1], alice, bob)
        story.reaches(alice.say(story.room), bob, story.admin)
    bob.server.stop()
    missed = parallel(lambda pair: miss(pair[1], pair[0]), list(enumerate(stories, 1)), 4)
    expire_anchors(alice, oldest)
    come_back(stories[0])
    assert list(parallel(Story.resume, stories)) == [[True, True]] * len(stories)
    for story, event_ids in zip(stories, missed, strict=True):
        assert all(bob.sees(story.room, event_id) for event_id in event_ids)


def picture(member, room):
    """A repeated join has a new ID, and changes nothing else."""
    state = member.ok("GET", f"/rooms/{q(room)}/state")
    return {
        (e["type"], e["state_key"]): e["content"] if e["type"] == MEMBER else e["event_id"]
        for e in state
    }


@pytest.mark.parametrize("is_expired", [False, True])
def test_a_longer_one_gets_a_bridge_whatever_our_members_may_send(world, is_expired):
    alice, _, bob, *_ = members = cast(world, patience="1s" if is_expired else "1h")
    cases = list(enumerate([{}, NO_DUMMY, ONLY_MESSAGES, ONLY_MESSAGES]))
    stories = parallel(lambda case: story_under(members, *case), cases, 4)
    last_seen = {story.room: alice.say(story.room) for story in stories}
    for story in stories:
        story.reaches(last_seen[story.room], bob, story.admin)
    bob.server.stop()
    parallel(lambda story: story.play(run=LONG), stories, 4)
    wanted = [picture(alice, story.room) for story in stories]
    if is_expired:
        expire_anchors(alice, last_seen)
    come_back(stories[0])
    assert list(parallel(Story.resume, stories))[:2] == [[True, True]] * 2
    for member in alice, bob:
        assert [picture(member, story.room) for story in stories] == wanted


@pytest.mark.parametrize("later", [0, 40])
def test_a_third_servers_backlog_does_not_undo_it(world, later):
    """Our message and ban follow messages that it then gets from the third server."""
    alice, _, bob, admin, wordy = members = cast(world)
    story = Story(members, 2, is_cut=False)
    room, levels, third = story.room, admin.state_content(story.room, LEVELS), admin.server
    promoted = levels | {"users": levels["users"] | {alice.id: 50}}
    story.reaches(admin.put_state(room, LEVELS, promoted), alice, bob)
    bob.server.stop()
    story.reaches(last := [wordy.say(room) for _ in range(5)][-1], alice)
    for _ in range(1 + later):
        alice.say(room, "x" * 60_000 if later else "hi")
    story.reaches(story.set_membership(alice, "@spammer:elsewhere.test", "ban"), admin)
    admin.put_state(room, LEVELS, levels)
    story.reaches(admin.say(room), alice)
    story.wanted = alice.state_ids(room)
    alice.server.must("compact", "--room", room, "--keep-newest", 0)
    come_back(story)
    story.reaches(alice.say(room), bob)
    assert until(lambda: bob.state_ids(room) == story.wanted, 120)
    third.start()
    bob.ask("GET", f"/profile/{q(admin.id)}")
    story.reaches(last, bob)
    assert until(lambda: bob.state_ids(room) == story.wanted, 120)
    assert story.resume() == [True, True]


def test_a_second_synapse_that_fetches_the_bridge_from_the_first_stays_in_the_room(world):
    """Only its log shows every time that it was out, as later spans may bring it back."""
    story, late = bridge_beside_a_late_join(world)
    story.alice.server.stop()
    late.server.start()
    late.ask("GET", f"/profile/{q(story.bob.id)}")
    story.reaches(story.bob.say(story.room), late)
    assert f"Server no longer in room {story.room}" not in late.server.log.read_text()


def test_one_that_hears_from_another_synapse_first_is_mended_after_our_replay(world):
    other = world.synapse()
    alice, _, bob, *_ = members = cast(world, patience="1s")
    story, tom = Story(members, 2, is_cut=False), Member(other, "tom")
    tom.join(story.room, alice.server)
    need(until(lambda: bob.membership(story.room, tom.id), 60), "the join")
    story.reaches(tom.say(story.room), alice, bob, story.admin)
    bob.server.stop()
    story.play(run=(14, 20))
    need(until(lambda: tom.state_ids(story.room) == story.wanted, 60), "the story")
    story.reaches(alice.say(story.room), tom)
    await_write_off(alice.server)
    alice.server.stop()
    story.admin.server.stop()
    bob.server.start()
    bob.ask("GET", f"/profile/{q(tom.id)}")
    story.reaches(tom.say(story.room), bob)
    need(bob.state_ids(story.room) != story.wanted, "its reset")
    alice.server.start()
    bob.ask("GET", f"/profile/{q(alice.id)}")
    assert until(lambda: bob.state_ids(story.room) == story.wanted, 120)
    assert story.resume() == [True, True]


def test_a_stock_synapse_in_our_place_loses_the_ban(world):
    """So it is lost if the returning server hears first from one, and speaks before we can ask."""
    story = Story(cast(world, world.synapse()), 3, is_cut=False)
    story.bob.server.stop()
    story.play(run=(14, 20))
    come_back(story)
    assert story.resume() == [False, False]
    assert story.alice.membership(story.room, f"@spammer:{story.admin.server.server_name}") != "ban"
