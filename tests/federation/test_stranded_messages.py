"""Messages whose parent nobody gives are shown behind a gap, and hold up nothing else."""

import pytest

from cairn.federation.fetch.shard import fetch_plans, stranding
from cairn.federation.fetch.shard import fetch_requests as errands
from cairn.federation.fetch.shard.fetch_plans import Answer
from cairn.federation.fetch.shard.gaps import Stashed
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.inbox import expiry, inbox
from cairn.rooms.inbox.inbox import DEAD_END, EVENTS, Inbox
from cairn.rooms.intake import stranded
from cairn.rooms.model import Verdict
from cairn.rooms.registry import require_room
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.sight import Sight
from cairn.runtime import clock
from tests.federation.test_inbox_trays import NOBODY, Scene, errors, topic_by, verdicts
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import expire_all
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive, say, state_ids, whole_timeline

CAROL, LEVELS = "@carol:a.test", "m.room.power_levels"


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
    monkeypatch.setattr(inbox, "most_for_origin", lambda *_: count * 2000)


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


@pytest.mark.parametrize("setting", ["joined", "invited"])
async def test_none_is_shown_where_a_missing_event_decides_who_may_read(scene, setting):
    def prepare(room):
        with room.writing():
            room.send(ADA, "m.room.history_visibility", {"history_visibility": setting}, "")
            room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
        return Branch(room)

    def try_showing(room):
        waiting = stranded.Waiting(room, lambda _: None)
        with room.writing():
            return stranded.show(waiting, stranded.Candidate(secret, "a.test"))

    await branch_in(scene)
    branch = await in_room(scene, prepare)
    ban, secret = branch.member(BEN, "ban", ADA), branch.say(CAROL)
    await scene.push("a.test", secret)
    assert not await in_room(scene, try_showing)
    await scene.push("a.test", ban)
    await scene.reaches(secret)


@pytest.fixture
def shown_as_before(monkeypatch):
    """0.6.0 showed them under any visibility, and those stay."""
    monkeypatch.setattr(stranded, "_shares_history", lambda _: True)


async def test_a_later_member_cannot_read_what_was_sent_before_they_came(scene, shown_as_before):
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


async def test_whoever_may_read_it_only_by_its_true_state_is_told(scene, shown_as_before):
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
    monkeypatch.setattr(expiry, "LIFETIME_MS", -3_600_000)
    if is_crowded:
        monkeypatch.setattr(expiry, "is_crowded", lambda *_: True)
    await scene.run(expire_all)
    left = await scene.run(lambda s: list(s.local(Inbox).events(scene.room_id, "a.test")))
    assert [event.event_id for event in left] == ([] if is_crowded else [name.event_id])
    await scene.push("a.test", missing)
    if not is_crowded:
        await is_shown(scene, name)


async def stays_unseen(scene, *events):
    """After a whole pass over what waits."""

    def offer(shard):
        backlog = shard.local(Inbox).backlogs[scene.room_id]
        for hole in backlog.holes.values():
            backlog.note_overdue(hole)
        stranding.show_stranded(shard, scene.room_id)

    await scene.run(offer)
    return await verdicts(scene, *events) == [None] * len(events)


@pytest.mark.parametrize("cited", ["unknown", "another room's", "waiting, and not allowed"])
async def test_none_is_shown_unless_all_its_auth_events_are_held_and_sound(scene, cited):
    other = await branch_in(scene, name="other")
    branch = await branch_in(scene)
    _, levels = branch.say(CAROL), branch.event(CAROL, LEVELS, {"users": {}}, "")
    branch.say(CAROL)
    if cited == "another room's":
        branch.state[levels.key] = other.state[levels.key]
    await scene.push("a.test", *[levels] * cited.startswith("waiting"), said := branch.say(CAROL))
    assert await stays_unseen(scene, said)


@pytest.mark.parametrize("change", ["a ban", "a leave", "muting levels", "harmless levels"])
async def test_none_is_shown_past_a_waiting_event_that_could_forbid_it(scene, change):
    branch = await branch_in(scene)
    _, allowed = branch.say(CAROL), dict(branch.state)
    if change.endswith("levels"):
        needed = 50 if change == "muting levels" else 0
        waiting = branch.event(ADA, LEVELS, {"events_default": needed}, "")
    else:
        waiting = branch.member(CAROL, *(("ban", ADA) if change == "a ban" else ("leave",)))
    branch.state = allowed
    await scene.push("a.test", waiting, others := branch.say(ADA), said := branch.say(CAROL))
    assert await stays_unseen(scene, said) == (change != "harmless levels")
    await is_shown(scene, others)


async def test_one_whose_parents_are_all_here_is_held_to_their_state(scene):
    def mute_for_a_while(room):
        with room.writing():
            muted = Branch(room, room.send(ADA, LEVELS, {"events_default": 50}, ""))
            room.send(ADA, LEVELS, {}, "")
        return muted

    fork = await branch_in(scene)
    muted = await in_room(scene, mute_for_a_while)
    _, name = fork.say(CAROL), fork.member(CAROL, displayname="new")
    muted.state = fork.state
    await scene.push("a.test", name, *(said := [muted.say(CAROL), muted.say(CAROL)]))
    assert await stays_unseen(scene, *said)


@pytest.mark.parametrize("is_allowed", [True, False])
async def test_a_redaction_does_nothing_before_its_verdict(scene, is_allowed):
    def content(room):
        return room.lookup(target.event_id).entry.event.content

    branch = await branch_in(scene)
    await scene.push("a.test", target := branch.say(CAROL))
    allowed = dict(branch.state)
    missing, branch.state = branch.member(CAROL, "join" if is_allowed else "leave"), allowed
    redaction = branch.event(CAROL, "m.room.redaction", {"redacts": target.event_id})
    await scene.push("a.test", redaction)
    assert await stays_unseen(scene, redaction)
    await scene.push("a.test", missing)
    await scene.reaches(redaction if is_allowed else missing)
    assert await in_room(scene, content) == ({} if is_allowed else target.content)


async def test_but_what_a_waiting_redaction_could_erase_is_not_shown(scene):
    branch = await branch_in(scene)
    _, regret = branch.say(CAROL), branch.say(CAROL)
    redaction = branch.event(CAROL, "m.room.redaction", {"redacts": regret.event_id})
    await scene.push("a.test", redaction, regret)
    assert await stays_unseen(scene, regret)


@pytest.mark.parametrize("way", ["an ACL", "age", "space"])
async def test_they_are_judged_however_they_left_the_inbox(scene, monkeypatch, way):
    def deny(room):
        with room.writing():
            room.send(ADA, "m.room.server_acl", {"allow": ["*"], "deny": ["a.test"]}, "")

    branch = await branch_in(scene)
    allowed = dict(branch.state)
    missing, branch.state = branch.member(CAROL, "ban", ADA), allowed
    await scene.push("a.test", *(said := [branch.say(CAROL) for _ in range(3)]))
    await is_shown(scene, said[-1])
    if way == "an ACL":
        await in_room(scene, deny)
    elif way == "age":
        monkeypatch.setattr(expiry, "LIFETIME_MS", -3_600_000)
        await scene.run(expire_all)
    else:
        await scene.run(lambda shard: shard.local(Inbox)._drop_shown(scene.room_id))
    await scene.local.reopen(0)
    await scene.push("b.test", missing)

    async def are_rejected():
        return await verdicts(scene, *said) == [Verdict.REJECTED] * 3

    await eventually(are_rejected)


@pytest.mark.parametrize("kept", [0, 1])
async def test_the_parent_of_one_that_a_cut_has_passed_is_shown(scene, kept):
    branch = await branch_in(scene)
    missing, name, said = branch.say(CAROL), branch.member(CAROL, x=1), branch.say(CAROL)
    await scene.push("a.test", name, said)
    await is_shown(scene, said)
    ours = await in_room(scene, lambda room: say(room).event)
    await scene.run(lambda shard: compact_room(shard, scene.room_id, kept))
    await scene.push("a.test", missing)
    await is_shown(scene, name)
    assert await last_events(scene, 9) == ([missing, name, *[ours] * kept], [])


@pytest.mark.parametrize("link", ["waits too", "never comes"])
@pytest.mark.parametrize("parent", ["comes", "never comes"])
async def test_going_past_a_waiting_message_does_not_hide_it(scene, link, parent):
    def go_past(room):
        with room.writing():
            room.add_outliers([kick])
            room.receive(later, {kick.event_id: room.state_from_ids(branch.state.values())})

    branch = await branch_in(scene, None)
    missing, said = branch.say(CAROL), branch.say(CAROL)
    kick, later = branch.member(CAROL, "leave", ADA), branch.say(ADA)
    await scene.push("a.test", said, *[kick] * (link == "waits too"))
    await in_room(scene, go_past)
    if parent == "comes":
        await scene.local.reopen(0)
        await scene.attend()
        await scene.push("a.test", missing)
    else:
        assert not await stays_unseen(scene, said)
    await is_shown(scene, said)
    if link == "waits too" and parent == "never comes":
        assert (await last_events(scene, 2))[0] == [said, later]


async def test_its_state_withdraws_it_though_an_auth_event_still_waits(scene):
    async def is_rejected():
        return await verdicts(scene, said) == [Verdict.REJECTED]

    branch, fork = await branch_in(scene), await in_room(scene, Branch)
    _, name = fork.say(CAROL), fork.member(CAROL, displayname="new")
    missing, branch.state = branch.member(CAROL, "ban", ADA), fork.state
    await scene.push("a.test", name, said := branch.say(CAROL))
    await is_shown(scene, said)
    await scene.push("a.test", missing)
    await eventually(is_rejected)
