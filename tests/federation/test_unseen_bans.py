"""A missing event may put a member of ours out, so nobody reads past it on a guess."""

from types import SimpleNamespace

import pytest

from cairn.federation.errors import Unreachable
from cairn.federation.fetch.front.vouching import all_vouch, vouches
from cairn.federation.fetch.shard import moderators
from cairn.federation.fetch.shard.fetch_plans import Answer
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.inbox import hold
from cairn.rooms.inbox.inbox import DEAD_END, Inbox
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.sight import Sight
from tests.federation.test_inbox_trays import verdicts
from tests.federation.test_stranded_messages import (
    CAROL,
    LEVELS,
    branch_in,
    hold_at_most,
    in_room,
    is_shown,
    scene,  # noqa: F401
    send_until_taken,
    stays_unseen,
)
from tests.rigs.basics import need, until
from tests.rigs.members import Member
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, BEN, Branch, receive

FETCHES = "/get_missing_events/", "/backfill/", "/event/", "/state"
MODERATOR = "@moderator:m.test"


@pytest.mark.parametrize("missing", ["a ban", "a message"])
def test_members_read_past_a_withheld_event_only_if_it_removes_none(world, missing):
    def withhold(request):
        if "/make_join/" in request.path:
            questions.append(request.path)
        return 404 if any(part in request.path for part in FETCHES) else None

    home, founder, third = (world.gated(world.cairn()) for _ in range(3))
    world.start()
    alice, carol, admin, bob = map(Member, (home, home, founder, third), ("a", "c", "admin", "b"))
    room, questions = admin.room(), []
    for member in bob, alice, carol:
        member.join(room, founder)
    if missing == "a message":  # This rule refuses even a member the template of a join.
        need(until(lambda: admin.membership(room, carol.id) == "join"), "the last join")
        rule = admin.put_state(room, "m.room.join_rules", {"join_rule": "private"})
        need(until(lambda: carol.sees(room, rule) and bob.sees(room, rule)), "the rule")
    hello = carol.say(room)
    need(until(lambda: admin.sees(room, hello) and bob.sees(room, hello)), "the joins")
    home.gate.rule = lambda request: 502 if request.origin == founder.server_name else None
    founder.gate.rule = third.gate.rule = withhold
    if missing == "a ban":
        admin.do(room, "ban", alice.id)
        need(until(lambda: bob.membership(room, alice.id) == "ban"), "the ban")
    else:
        said = admin.say(room)
        need(until(lambda: bob.sees(room, said)), "the message")
    secret = bob.say(room)
    assert until(lambda: len(questions) > 2 or carol.sees(room, secret), 180)
    if missing == "a ban":
        assert not alice.sees(room, secret)
        founder.gate.rule = third.gate.rule = lambda _: None
    assert until(lambda: carol.sees(room, secret), 180)
    assert alice.sees(room, secret) == (missing != "a ban")


async def moderated(scene, users=None):  # noqa: F811
    """Ben is a member of ours whom another server's moderator may remove."""

    def prepare(room):
        with room.writing():
            room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
            room.send(ADA, LEVELS, {"users": users or {MODERATOR: 50}}, "")
        receive(room, Branch(room).member(MODERATOR))
        return Branch(room)

    await branch_in(scene)
    return await in_room(scene, prepare)


def questions_in(scene):  # noqa: F811
    return [errand.question for errand in scene.sent if errand.question]


def readers_of(event, room):
    entry = room.lookup(event.event_id).entry
    return [user for user in (ADA, BEN) if Sight(room, Viewer(user, "device")).sees(entry)]


@pytest.mark.parametrize("answer", [Answer.REFUSED, Answer.UNHEARD])
async def test_each_new_hole_waits_until_the_moderators_vouch(scene, answer):  # noqa: F811
    branch = await moderated(scene)
    for _ in range(2):
        scene.answers[""] = answer
        scene.sent.clear()
        _, said = branch.say(CAROL), branch.say(CAROL)
        await scene.push("a.test", said)
        await eventually(lambda: len(questions_in(scene)) > 1)
        assert await verdicts(scene, said) == [None]
        scene.answers[""] = Answer.HELPED
        await is_shown(scene, said)
    assert {(*each.servers, *each.readers) for each in questions_in(scene)} == {("m.test", BEN)}


@pytest.mark.parametrize("end", ["it vouches", "it stays silent", "it denies", "it denied"])
async def test_a_full_share_gives_no_error_at_first(scene, monkeypatch, end):  # noqa: F811
    def is_dead_end(shard):
        backlog = shard.local(Inbox).backlogs[scene.room_id]
        return backlog.is_dead_end_for("a.test") and len(questions_in(scene)) > 1

    hold_at_most(monkeypatch, 3)
    branch = await moderated(scene)
    scene.answers[""] = Answer.REFUSED if "denie" in end else Answer.UNHEARD
    _, *waiting, last = (branch.say(CAROL, str(number) * 2000) for number in range(5))
    await scene.push("a.test", *waiting)
    await eventually(lambda: scene.run(is_dead_end))
    assert await stays_unseen(scene, *waiting)
    with pytest.raises(MatrixError, match="Too many"):
        await scene.push("a.test", last)
    assert await stays_unseen(scene, *waiting)
    if end == "it denied":
        scene.answers[""], asked = Answer.UNHEARD, len(questions_in(scene))
        await eventually(lambda: len(questions_in(scene)) > asked + 1)
    if end == "it vouches":
        scene.answers[""] = Answer.HELPED
    else:
        monkeypatch.setattr(hold, "PATIENCE_S", 0)
    errors = await send_until_taken(scene, last)
    if end != "it vouches":
        assert errors == {last.event_id: DEAD_END}
        assert await stays_unseen(scene, *waiting)
        scene.answers[""] = Answer.HELPED
        await is_shown(scene, waiting[-1])
    else:
        assert errors == {}
        await is_shown(scene, last)


async def test_with_space_left_no_silence_is_long_enough(scene, monkeypatch):  # noqa: F811
    monkeypatch.setattr(hold, "PATIENCE_S", 0)
    branch = await moderated(scene)
    scene.answers[""] = Answer.UNHEARD
    _, said = branch.say(CAROL), branch.say(CAROL)
    await scene.push("a.test", said)
    await eventually(lambda: len(questions_in(scene)) > 1)
    assert await stays_unseen(scene, said)


async def test_a_departure_does_not_bring_in_a_later_visibility(scene):  # noqa: F811
    def open_up(room):
        room.head.received_s += 10
        with room.writing():
            room.send(BEN, "m.room.member", {"membership": "leave"}, BEN)
            setting = {"history_visibility": "world_readable"}
            room.send(ADA, "m.room.history_visibility", setting, "")

    def is_public(room):
        entry = room.lookup(said.event_id).entry
        return Sight(room, Viewer("@outsider:cairn.test", "device")).sees(entry)

    branch = await moderated(scene)
    branch.clock += 2000
    missing, said = branch.say(CAROL), branch.say(CAROL)
    await in_room(scene, open_up)
    await scene.push("a.test", said)
    await is_shown(scene, said)
    assert not await in_room(scene, is_public)
    assert await in_room(scene, lambda room: readers_of(said, room)) == [ADA]
    await scene.run(lambda shard: compact_room(shard, scene.room_id, 1))
    await scene.push("a.test", missing)
    await is_shown(scene, missing)
    assert await scene.run(lambda shard: verify_room(shard, scene.room_id).problems) == []


@pytest.mark.parametrize("users", [{MODERATOR: 49}, {MODERATOR: 50, BEN: 50}])
async def test_nobody_is_asked_who_could_remove_none_of_ours(scene, users):  # noqa: F811
    branch = await moderated(scene, users)
    _, said = branch.say(CAROL), branch.say(CAROL)
    await scene.push("a.test", said)
    await is_shown(scene, said)
    assert not questions_in(scene)


async def test_every_member_is_named_however_many_there_are(scene):  # noqa: F811
    def ask(room):
        receive(room, *map(Branch(room).member, others))
        return moderators.question_for(room)

    others = [f"@member{number}:cairn.test" for number in range(150)]
    await moderated(scene)
    question = await in_room(scene, ask)
    assert question.is_complete and question.readers.keys() == {BEN, *others}


@pytest.mark.parametrize("why", ["it has not joined", "our ACL denies it"])
async def test_a_moderators_server_is_asked_though_it_seems_to_be_out(scene, why):  # noqa: F811
    def prepare(room):
        with room.writing():
            room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
            room.send(ADA, LEVELS, {"users": {MODERATOR: 50}}, "")
            if why == "our ACL denies it":
                receive(room, Branch(room).member(MODERATOR))
                room.send(ADA, "m.room.server_acl", {"allow": ["*"], "deny": ["m.test"]}, "")
        return Branch(room)

    await branch_in(scene)
    branch = await in_room(scene, prepare)
    branch.member(MODERATOR), branch.member(BEN, "ban", MODERATOR)
    await scene.push("a.test", secret := branch.say(CAROL))
    assert await stays_unseen(scene, secret)
    await eventually(lambda: questions_in(scene))
    assert questions_in(scene)[0].servers == ["m.test"]


@pytest.mark.parametrize("is_outranked", [False, True])
async def test_nobody_can_vouch_where_any_newcomer_could_ban(scene, is_outranked):  # noqa: F811
    def ask(room):
        with room.writing():
            room.send(ADA, LEVELS, {"users_default": 50, "users": {BEN: 50 - is_outranked}}, "")
        return moderators.question_for(room)

    await moderated(scene)
    question = await in_room(scene, ask)
    assert bool(question) == is_outranked
    assert not (question and await all_vouch(None, question.servers, "!room", question))


@pytest.mark.parametrize("ban", ["was sent", "is in a later state"])
async def test_an_early_date_does_not_put_it_before_a_ban_that_we_hold(scene, ban):  # noqa: F811
    def learn_of_ban(room):
        room.head.received_s += 10
        if ban == "was sent":
            receive(room, removal)
            return
        with room.writing():
            room.add_outliers([removal])
            room.receive(later, {link.event_id: room.state_from_ids(branch.state.values())})

    branch = await moderated(scene)
    branch.clock += 2000
    removal, _ = branch.member(BEN, "ban", MODERATOR), branch.say(CAROL)
    secret, link, later = (branch.say(CAROL) for _ in range(3))
    await scene.push("a.test", secret, link)
    assert await stays_unseen(scene, secret)
    await in_room(scene, learn_of_ban)
    assert not await stays_unseen(scene, secret)
    assert await in_room(scene, lambda room: readers_of(secret, room)) == [ADA]


@pytest.mark.parametrize(
    ("cited", "has_more_events", "is_complete", "asked", "has_vouched"),
    [
        (["$levels", "$a", "$b"], False, False, 1, True),
        (["$levels", "$a", "$b"], True, True, 2, True),
        (["$levels", "$a", "$b"], True, False, 2, False),
        (["$levels", "$a", "$kick"], True, True, 2, False),
        (["$promotion", "$a", "$b"], True, True, 1, False),
        ([], False, True, 1, False),
    ],
)
async def test_what_a_template_proves(cited, has_more_events, is_complete, asked, has_vouched):
    class Peer:
        """The front and the moderator's server in one."""

        def __init__(self):
            self.cluster, self.users = self, []

        async def call(self, *_):
            return not has_more_events

        async def cited_for(self, user_id):
            self.users.append(user_id)
            return ["$newest"], cited

    readers = {ADA: ["$levels", "$a"], BEN: ["$levels", "$b"]}
    question, peer = moderators.Question(["m.test"], readers, is_complete), Peer()
    assert await vouches(peer, peer, "!room", question) == has_vouched
    assert len(peer.users) == asked


async def test_a_silent_server_neither_vouches_nor_hides_a_denial():
    async def fail(_):
        raise Unreachable("m.test", "It does not answer")

    async def deny(_):
        return [], []

    silent, denying = (SimpleNamespace(cited_for=answer) for answer in (fail, deny))
    question = moderators.Question([], {BEN: ["$join"]}, True)
    assert not await all_vouch(None, [silent, denying], "!room", question)
    with pytest.raises(Unreachable):
        await all_vouch(None, [silent], "!room", question)
