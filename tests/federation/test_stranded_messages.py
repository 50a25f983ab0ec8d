"""Messages whose parent nobody gives are shown behind a gap, and hold up nothing else."""

import pytest

from cairn.federation.inbound import fetch_plans, inbox, stranding
from cairn.federation.inbound import fetch_requests as errands
from cairn.federation.inbound.fetch_plans import Answer
from cairn.federation.inbound.gaps import Stashed
from cairn.federation.inbound.inbox import DEAD_END, EVENTS, Inbox
from cairn.protocol.errors import MatrixError
from cairn.rooms.client.news import Viewer
from cairn.rooms.client.sight import Sight
from cairn.rooms.model import Verdict
from cairn.rooms.registry import require_room
from cairn.runtime import clock
from tests.federation.test_inbox_trays import NOBODY, Scene, errors, topic_by, verdicts
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive, state_ids, whole_timeline

CAROL = "@carol:a.test"


@pytest.fixture
async def scene(tmp_path, monkeypatch):
    monkeypatch.setattr(errands, "FIRST_REST_S", 0.01)
    monkeypatch.setattr(fetch_plans, "BYPASS_AFTER_S", 3600)
    monkeypatch.setattr(stranding, "AFTER_REFUSAL_S", 0)
    monkeypatch.setattr(stranding, "AFTER_SILENCE_S", 0)
    async with LocalCluster(tmp_path) as local:
        yield Scene(local)


async def branch_in(scene, answer=Answer.REFUSED, name="a"):
    def build(shard):
        room = new_room(shard, name=name)
        receive(room, Branch(room).member(CAROL))
        return Branch(room)

    branch = await scene.run(build)
    scene.room_id, scene.answer = branch.room_id, answer
    await scene.attend()
    return branch


def in_room(scene, work):
    return scene.run(lambda shard: work(require_room(shard, scene.room_id)))


def is_shown(scene, event):
    async def look():
        return await verdicts(scene, event) == [Verdict.ACCEPTED]

    return eventually(look)


def last_events(scene, count):
    def read(room):
        entries, gaps = whole_timeline(room)
        return [entry.event for entry in entries[-count:]], [gap.missing for gap in gaps]

    return in_room(scene, read)


def hold_at_most(monkeypatch, count):
    def has_space(shard, budget_class=None, origin="", size=0):
        return size < 0 or len(list(EVENTS.under(shard))) < count

    monkeypatch.setattr(inbox, "has_space", has_space)
    monkeypatch.setattr(inbox, "is_quota_full", lambda shard, *_: not has_space(shard))


async def send_until_taken(scene, event):
    async def attempt():
        try:
            return [await errors(scene, "a.test", event)]
        except MatrixError as refusal:
            assert refusal.status == 429

    return (await eventually(attempt))[0]


@pytest.mark.parametrize("origin", [Answer.REFUSED, Answer.UNHEARD])
async def test_they_are_shown_and_get_their_true_state_when_the_parent_comes(scene, origin):
    branch = await branch_in(scene, origin)
    tips = await in_room(scene, lambda room: room.extremities)
    missing, first, name = topic_by(branch, ADA), branch.say(CAROL), branch.member(CAROL, x=1)
    outsiders, last = branch.say(NOBODY), branch.say(CAROL)
    await scene.push("a.test", first, name, outsiders, last)
    await is_shown(scene, last)
    gaps = [[missing.event_id], [outsiders.event_id]]
    assert await last_events(scene, 2) == ([first, last], gaps)
    assert await in_room(scene, lambda room: room.extremities) == tips
    await scene.local.reopen(0)
    await scene.attend()
    await scene.push("a.test", missing)
    await scene.reaches(last)
    assert await last_events(scene, 4) == ([missing, first, name, last], [])
    assert await in_room(scene, state_ids) == branch.state


async def test_one_that_its_true_state_rejects_goes(scene):
    branch = await branch_in(scene)
    allowed = dict(branch.state)
    missing, branch.state = branch.member(CAROL, "leave"), allowed
    await scene.push("a.test", said := branch.say(CAROL))
    await is_shown(scene, said)
    await scene.push("a.test", missing)
    await scene.reaches(missing)
    assert await verdicts(scene, said) == [Verdict.REJECTED]


async def test_a_later_member_cannot_read_what_was_sent_before_they_came(scene):
    def prepare(room):
        with room.writing():
            room.send(ADA, "m.room.history_visibility", {"history_visibility": "joined"}, "")
        branch = Branch(room)
        room.head.received_s += 10
        with room.writing():
            room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
        return branch

    await branch_in(scene)
    branch = await in_room(scene, prepare)
    branch.clock = clock.now_ms() + 1000
    _, said = branch.say(CAROL), branch.say(CAROL)
    await scene.push("a.test", said)
    await is_shown(scene, said)

    def readers(room):
        entry = room.lookup(said.event_id).entry
        return [user for user in (ADA, BEN) if Sight(room, Viewer(user, "device")).sees(entry)]

    assert await in_room(scene, readers) == [ADA]


@pytest.mark.parametrize("change", ["a ban of our member", "a new visibility"])
async def test_none_is_shown_past_a_waiting_event_that_may_shut_a_reader_out(scene, change):
    branch = await branch_in(scene)
    missing, before = branch.say(CAROL), branch.say(CAROL)
    if change == "a new visibility":
        setting = branch.event(
            ADA, "m.room.history_visibility", {"history_visibility": "joined"}, ""
        )
    else:
        setting = branch.member(BEN, "ban", ADA)
    await scene.push("a.test", before, setting, secret := branch.say(CAROL))
    await is_shown(scene, before)
    await scene.run(lambda shard: stranding.show_stranded(shard, scene.room_id))
    assert await verdicts(scene, secret) == [None]
    await scene.push("a.test", missing)
    await scene.reaches(secret)


async def test_whoever_may_read_it_only_by_its_true_state_is_told(scene):
    def prepare(room):
        with room.writing():
            room.send(ADA, "m.room.history_visibility", {"history_visibility": "joined"}, "")
            room.head.received_s += 10
            room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
        return Branch(room), room.current

    def judge(room):
        end, position = room.end, room.position
        with room.writing():
            room.receive(said, {missing.event_id: true})
        return room.position > position and room.timeline(end, 1, backwards=False).vacated

    await branch_in(scene)
    branch, true = await in_room(scene, prepare)
    branch.clock = clock.now_ms() + 1000
    missing, said = branch.say(CAROL), branch.say(CAROL)
    await scene.push("a.test", said)
    await is_shown(scene, said)
    assert await in_room(scene, judge)


async def test_those_that_are_shown_give_up_their_space(scene, monkeypatch):
    hold_at_most(monkeypatch, 4)
    branch = await branch_in(scene)
    missing, *said = (branch.say(CAROL) for _ in range(13))
    await scene.push("a.test", said[0])
    await is_shown(scene, said[0])
    # Nothing is asked from now on, so no further hole becomes overdue by waiting.
    scene.answer = None
    for event in said[1:]:
        assert await send_until_taken(scene, event) == {}
    await is_shown(scene, said[-1])
    assert await last_events(scene, 12) == (said, [[missing.event_id]])
    assert await scene.offer("a.test", said[3], *said) is Stashed.USELESS
    await scene.push("a.test", missing, *said)
    await scene.reaches(said[-1])


@pytest.mark.parametrize("origin", [Answer.REFUSED, Answer.UNHEARD])
async def test_a_share_that_is_full_for_good_gives_errors(scene, monkeypatch, origin):
    """But not for a silence, which may be our own fault: an event with an error is not repeated."""
    hold_at_most(monkeypatch, 2)
    branch = await branch_in(scene, origin)
    _, *waiting, last = (branch.member(CAROL, x=str(number) * 2000) for number in range(4))
    await scene.push("a.test", *waiting)
    await eventually(
        lambda: scene.run(lambda s: s.local(Inbox).backlogs[scene.room_id].offered_at > 0)
    )
    if origin is Answer.REFUSED:
        assert await send_until_taken(scene, last) == {last.event_id: DEAD_END}
        other = await branch_in(scene, None, "other")
        missed, waiting = other.say(CAROL), other.say(CAROL)
        await scene.push("a.test", waiting)
        assert await scene.pull("a.test", missed, missed)
        await is_shown(scene, waiting)
    else:
        with pytest.raises(MatrixError, match="Too many"):
            await scene.push("a.test", last)


@pytest.mark.parametrize("is_crowded", [False, True])
async def test_what_nobody_has_seen_outlasts_its_lifetime_unless_space_is_short(
    scene, monkeypatch, is_crowded
):
    branch = await branch_in(scene)
    aside = await in_room(scene, Branch)
    missing, name = branch.say(CAROL), branch.member(CAROL, displayname="new")
    redacted, shown = branch.member(CAROL, displayname="secret"), branch.say(CAROL)
    redaction = aside.event(CAROL, "m.room.redaction", {"redacts": redacted.event_id})
    await scene.push("a.test", name, redacted, shown, redaction)
    await is_shown(scene, shown)
    monkeypatch.setattr(inbox, "LIFETIME_MS", -3_600_000)
    if is_crowded:
        monkeypatch.setattr(inbox, "is_crowded", lambda *_: True)
    await scene.run(inbox.expire_inbox)
    left = await scene.run(lambda s: list(s.local(Inbox).events(scene.room_id, "a.test")))
    assert [event.event_id for event in left] == ([] if is_crowded else [name.event_id])
    await scene.push("a.test", missing)
    if not is_crowded:
        await is_shown(scene, name)
