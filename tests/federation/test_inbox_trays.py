"""In a busy room, one missing parent sends every server's next events into the inbox."""

import asyncio
from itertools import permutations

import msgspec
import pytest

from cairn.cluster.budget.reservations import Ledger, held, own_part, release
from cairn.cluster.shard.budget_classes import INBOX, STRANGERS
from cairn.federation.fetch.shard import fetch_plans, gaps, releasing
from cairn.federation.fetch.shard import fetch_requests as errands
from cairn.federation.fetch.shard.fetch_plans import Answer
from cairn.federation.fetch.shard.fetch_requests import Errand, Errands
from cairn.federation.fetch.shard.gaps import Stashed, Step, stash
from cairn.federation.judge.shard import judging
from cairn.federation.receive.shard.receiving import receive_events
from cairn.net.rpc.connection import pack
from cairn.protocol.errors import MatrixError
from cairn.rooms.inbox import expiry, inbox
from cairn.rooms.inbox.inbox import EVENTS, Inbox
from cairn.rooms.model import Verdict
from cairn.rooms.registry import require_room
from cairn.runtime import clock
from cairn.runtime.backoff import Backoff
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import expire_all
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, Branch, new_room, receive

MODERATOR, NOBODY = "@moderator:a.test", "@nobody:a.test"


class Scene:
    """A room, and a front that answers errands only when the test does."""

    is_open = True

    def __init__(self, local):
        self.local, self.sent, self.answer = local, [], None
        self.answers = {}
        """For the origins that do not get `answer`."""

    async def set(self, count):
        def build(shard):
            branch = Branch(new_room(shard))
            return branch.room_id, [branch.say(body=str(number)) for number in range(count)]

        self.room_id, events = await self.run(build)
        await self.attend()
        return events

    def call(self, name, body):
        self.sent.append(msgspec.msgpack.decode(body, type=Errand))
        reply = asyncio.get_running_loop().create_future()
        if (answer := self.answers.get(self.sent[-1].origin, self.answer)) is not None:
            reply.set_result(pack(answer))
        return reply

    def run(self, work):
        return self.local.on_shard(0, work)

    def attend(self):
        return self.run(lambda shard: shard.local(Errands).attend(self))

    async def push(self, origin, *events):
        assert await self.run(lambda shard: receive_events(shard, 0, origin, list(events))) == {}

    async def pull(self, *arguments):
        return await self.offer(*arguments) is Stashed.TAKEN

    def offer(self, origin, wanted, *events):
        ids, step = [wanted.event_id], Step(80, False)
        return self.run(lambda shard: stash(shard, self.room_id, origin, list(events), ids, step))

    def asked(self):
        return [(e.origin, p) for e in self.sent for b in e.blocked for p in b.missing.parents]

    async def reaches(self, last):
        def is_there(shard):
            return require_room(shard, self.room_id).extremities == [last.event_id]

        await eventually(lambda: self.run(is_there))
        assert await self.run(lambda s: (list(EVENTS.under(s)), s.local(Inbox).backlogs)) == (
            [],
            {},
        )


@pytest.fixture
async def scene(tmp_path, monkeypatch):
    monkeypatch.setattr(errands, "PATIENCE_S", 3600)
    async with LocalCluster(tmp_path) as local:
        yield Scene(local)


async def test_every_hole_is_pursued_while_the_first_is_still_open(scene, monkeypatch):
    """Taking them in turn once left a busy room minutes behind."""
    judged, verdict_on = [], releasing.verdict_on
    monkeypatch.setattr(releasing, "verdict_on", lambda *a: judged.append(a) or verdict_on(*a))
    events = await scene.set(800)
    withheld = events[::45]
    for number, event in enumerate(events):
        if event not in withheld:
            await scene.push(f"{number // 5 % 8}.test", event)
    await eventually(lambda: len(scene.asked()) >= len(withheld))
    assert [parent for _, parent in scene.asked()] == [event.event_id for event in withheld]
    for event in reversed(withheld):
        assert await scene.pull("0.test", event, event)
    await scene.reaches(events[-1])
    assert len(judged) == len(events)


async def test_what_waits_in_one_tray_is_not_fetched_for_another(scene):
    missing, first, withheld, last = await scene.set(4)
    await scene.push("a.test", first)
    await scene.push("b.test", last)
    await eventually(lambda: len(scene.sent) == 2)
    assert await scene.pull("b.test", withheld, missing, first, withheld)
    await scene.push("a.test", missing)
    await scene.reaches(last)
    assert scene.asked() == [("a.test", missing.event_id), ("b.test", withheld.event_id)]


async def test_a_silent_origin_holds_up_others_only_for_a_while(scene, monkeypatch):
    monkeypatch.setattr(errands, "PATIENCE_S", 0.05)
    missing, first, second, last = await scene.set(4)
    await scene.push("a.test", first, second)
    await scene.push("b.test", last)
    await eventually(lambda: len(scene.sent) == 2)
    assert scene.asked() == [("a.test", missing.event_id), ("b.test", missing.event_id)]
    assert [errand.blocked[0].may_cross for errand in scene.sent] == [True, False]


async def test_an_unobtainable_parent_is_not_asked_for_with_each_new_event(scene, monkeypatch):
    monkeypatch.setattr(errands, "BETWEEN_FETCHES", Backoff(3600, 3600))
    scene.answer = Answer.REFUSED
    events = await scene.set(200)
    for number, event in enumerate(events[1:]):
        await scene.push(f"{number % 4}.test", event)
    assert scene.asked() == [("0.test", events[0].event_id)]


async def test_each_rest_is_twice_the_last(scene, monkeypatch):
    monkeypatch.setattr(errands, "FIRST_REST_S", 0.01)
    monkeypatch.setattr(errands, "BETWEEN_FETCHES", Backoff(0.01, 3600))
    monkeypatch.setattr(fetch_plans, "BYPASS_AFTER_S", 3600)
    scene.answer = Answer.REFUSED
    _, child = await scene.set(2)
    await scene.push("a.test", child)
    await eventually(lambda: len(scene.sent) >= 6)
    assert all(e.blocked[0].stuck_s >= 0.01 * (2**n - 1) for n, e in enumerate(scene.sent))


async def test_the_last_event_to_come_is_tried_as_a_way_past_a_resting_hole(scene, monkeypatch):
    monkeypatch.setattr(errands, "FIRST_REST_S", 0.0)
    monkeypatch.setattr(errands, "BETWEEN_FETCHES", Backoff(3600, 3600))
    monkeypatch.setattr(fetch_plans, "BYPASS_AFTER_S", 0.0)
    scene.answer = Answer.REFUSED
    _, first, *others = await scene.set(12)
    await scene.push("a.test", first)
    await eventually(lambda: scene.sent)
    await scene.push("b.test", *others)
    last = ("b.test", others[-1].event_id)
    await eventually(
        lambda: last in [(b.origin, b.blocked.event_id) for e in scene.sent for b in e.bypasses]
    )


async def test_a_full_tray_asks_for_a_retry_and_still_takes_what_it_waits_for(scene, monkeypatch):
    missing, waiting, refused = await scene.set(3)
    await scene.push("a.test", waiting)
    monkeypatch.setattr(inbox, "has_space", lambda *_: False)
    with pytest.raises(MatrixError) as refusal:
        await scene.push("a.test", refused)
    assert refusal.value.status == 429
    await scene.push("a.test", missing)
    await scene.reaches(waiting)


async def test_a_full_tray_is_no_reason_to_leave_out_parents_that_can_be_judged(scene, monkeypatch):
    *missing, waiting = await scene.set(4)
    await scene.push("a.test", waiting)
    monkeypatch.setattr(inbox, "has_space", lambda *_: False)
    monkeypatch.setattr(inbox, "is_quota_full", lambda *_: True)
    assert await scene.offer("a.test", missing[-1], *missing[1:]) is Stashed.FULL
    assert await scene.pull("a.test", missing[-1], *missing)
    await scene.reaches(waiting)


async def test_a_retry_for_one_room_does_not_keep_out_what_another_waits_for(scene, monkeypatch):
    missing, waiting = await scene.set(2)
    await scene.push("a.test", waiting)

    def orphan(shard):
        branch = Branch(new_room(shard, name="other"))
        return [branch.say() for _ in range(2)][-1]

    refused = await scene.run(orphan)
    monkeypatch.setattr(inbox, "has_space", lambda *_: False)
    with pytest.raises(MatrixError) as refusal:
        await scene.push("a.test", refused, missing)
    assert refusal.value.status == 429
    await scene.reaches(waiting)


async def test_a_walk_waits_while_the_lender_of_space_does_not_answer(scene, monkeypatch):
    first, *missing, waiting = await scene.set(200)
    await scene.push("a.test", waiting)
    part = await scene.run(lambda shard: own_part(shard, STRANGERS))
    monkeypatch.setattr(gaps, "ROW_BYTES", int(part * STRANGERS.owner_share) // 190)
    with monkeypatch.context() as outage:
        outage.setattr(Ledger, "_ask", lambda _: None)
        assert await scene.offer("a.test", missing[-1], *missing) is Stashed.AWAITS_LOAN
    await eventually(lambda: scene.pull("a.test", missing[-1], *missing))
    await scene.push("a.test", first)
    await scene.reaches(waiting)


@pytest.mark.parametrize("fault", [Answer.UNHEARD, Answer.INTERRUPTED])
async def test_time_in_which_nobody_was_heard_counts_against_no_server(scene, monkeypatch, fault):
    monkeypatch.setattr(errands, "FIRST_REST_S", 0.01)
    monkeypatch.setattr(errands, "BETWEEN_FETCHES", Backoff(0.01, 0.01))
    scene.answer = fault
    _, child = await scene.set(2)
    await scene.push("a.test", child)
    await eventually(lambda: len(scene.sent) >= 5)
    assert {errand.blocked[0].heard_s for errand in scene.sent} == {0}
    scene.answer = Answer.WAITING
    await eventually(lambda: scene.sent[-1].blocked[0].heard_s > 0)
    scene.answer, count = fault, len(scene.sent)
    await eventually(lambda: len(scene.sent) >= count + 5)
    assert scene.sent[-2].blocked[0].heard_s == scene.sent[-1].blocked[0].heard_s


async def test_no_server_is_asked_for_a_state_before_it_has_denied_the_parent(scene, monkeypatch):
    """One server's no used to let the room go past the hole on the word of any other."""
    monkeypatch.setattr(errands, "PATIENCE_S", 0.0)
    monkeypatch.setattr(errands, "FIRST_REST_S", 0.01)
    monkeypatch.setattr(errands, "BETWEEN_FETCHES", Backoff(0.01, 0.01))
    monkeypatch.setattr(fetch_plans, "BYPASS_AFTER_S", 0.0)
    scene.answer = Answer.UNHEARD
    _, *events = await scene.set(4)
    for origin, event in zip(("away.test", "slow.test", "denies.test"), events, strict=True):
        await scene.push(origin, event)
    await eventually(lambda: len({origin for origin, _ in scene.asked()}) == 3)

    def vouchers():
        return {bypass.origin for errand in scene.sent for bypass in errand.bypasses}

    scene.answers["denies.test"] = Answer.REFUSED
    assert await eventually(vouchers) == {"denies.test"}
    scene.answers["slow.test"] = Answer.REFUSED
    await eventually(lambda: "slow.test" in vouchers())


async def test_a_new_owner_finds_the_holes_again(scene):
    events = await scene.set(40)
    for number, event in enumerate(events[1:]):
        await scene.push(f"{number % 3}.test", event)
    await scene.local.reopen(0)
    scene.sent.clear()
    await scene.attend()
    await eventually(scene.asked)
    assert await scene.pull("0.test", events[0], events[0])
    await scene.reaches(events[-1])
    assert scene.asked() == [("0.test", events[0].event_id)]


async def test_what_has_waited_too_long_is_dropped_and_asked_for_again(scene, monkeypatch):
    monkeypatch.setattr(expiry, "is_crowded", lambda *_: True)
    missing, old, new = await scene.set(3)
    await scene.push("a.test", old)
    await asyncio.sleep(0.01)
    between_ms = clock.now_ms()
    await scene.push("a.test", new)
    await scene.run(lambda shard: expiry.expire(shard, old.room_id, "a.test", between_ms))
    await eventually(lambda: ("a.test", old.event_id) in scene.asked())
    assert await scene.pull("a.test", old, missing, old)
    await scene.reaches(new)
    assert await scene.run(lambda shard: held(shard, INBOX) + held(shard, STRANGERS)) == 0


async def test_rows_from_format_3_are_read_and_given_a_whole_lifetime(scene):
    missing, old = await scene.set(2)
    await scene.push("a.test", old)

    def as_in_format_3(shard):
        ((key, row),) = EVENTS.under(shard)
        EVENTS.put(shard, key, msgspec.msgpack.encode(old))
        release(shard, STRANGERS, "a.test", len(key) + len(row))

    await scene.run(as_in_format_3)
    await scene.local.reopen(0)
    await scene.attend()
    await scene.run(expire_all)
    assert await scene.run(lambda shard: held(shard, STRANGERS)) > len(old.json)
    await scene.push("a.test", missing)
    await scene.reaches(old)


async def behind_a_demotion(scene, monkeypatch):
    """A moderator's branch that does not know of it, when strangers have no space left."""

    def build(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(MODERATOR))
        with room.writing():
            room.send(ADA, "m.room.power_levels", {"users": {MODERATOR: 50}}, "")
        branch = Branch(room)
        with room.writing():
            room.send(ADA, "m.room.power_levels", {"users": {}}, "")
        return branch

    branch = await scene.run(build)
    scene.room_id = branch.room_id
    monkeypatch.setattr(judging, "spend", lambda *_: False)
    return branch


def verdicts(scene, *events):
    def find(shard):
        found = (require_room(shard, scene.room_id).events.find(e.event_id) for e in events)
        return [record and record.verdict for record in found]

    return scene.run(find)


def errors(scene, origin, *events):
    return scene.run(lambda shard: receive_events(shard, 0, origin, list(events)))


def is_drained(scene):
    return scene.run(lambda shard: not shard.local(Inbox).backlogs)


def topic_by(branch, sender=MODERATOR):
    return branch.event(sender, "m.room.topic", {"topic": "late"}, "")


@pytest.mark.parametrize("origin", ["a.test", "outsider.test"])
@pytest.mark.parametrize("order", list(permutations(range(3))), ids=str)
async def test_a_soft_failed_state_event_holds_up_no_child(scene, monkeypatch, order, origin):
    """It was once dropped for lack of space, and with it the state that its children needed."""
    branch = await behind_a_demotion(scene, monkeypatch)
    events = _, topic, child = [branch.say(MODERATOR), topic_by(branch), branch.say(MODERATOR)]
    for index in order:
        is_refused = await errors(scene, origin if index == 1 else "a.test", events[index])
        assert not is_refused or (index == 1 and order == (0, 1, 2))
    if order[-1] == 2:  # Nothing built on it when it was judged, so it is fetched again.
        assert await scene.pull(origin, topic, topic)
    await eventually(lambda: is_drained(scene))
    assert await verdicts(scene, topic, child) == [Verdict.SOFT_FAILED, Verdict.ACCEPTED]


@pytest.mark.parametrize("is_inbox_full", [False, True])
async def test_soft_failed_state_needs_space_until_an_allowed_event_builds_on_it(
    scene, monkeypatch, is_inbox_full
):
    """Were each enough to keep the one before, a demoted moderator could go on for ever."""
    branch = await behind_a_demotion(scene, monkeypatch)
    topics, child = [topic_by(branch) for _ in range(4)], branch.say(MODERATOR)
    assert topics[0].event_id in await errors(scene, "a.test", topics[0])
    await scene.push("a.test", *topics[2:])
    assert await scene.pull("a.test", topics[1], topics[1])
    assert await scene.pull("a.test", topics[0], topics[0])
    await eventually(lambda: scene.run(lambda s: topics[0].event_id in s.local(Inbox).refused))
    assert await scene.offer("a.test", topics[0], topics[0]) is Stashed.USELESS
    assert await verdicts(scene, *topics) == [None] * 4
    await scene.push("a.test", child)
    monkeypatch.setattr(inbox, "has_space", lambda *_: not is_inbox_full)
    assert await scene.pull("a.test", topics[0], topics[0])
    await eventually(lambda: is_drained(scene))
    assert await verdicts(scene, *topics, child) == [*[Verdict.SOFT_FAILED] * 4, Verdict.ACCEPTED]


async def test_a_rejected_state_event_needs_space_whatever_builds_on_it(scene, monkeypatch):
    branch = await behind_a_demotion(scene, monkeypatch)
    topic, child = topic_by(branch, NOBODY), branch.say(MODERATOR)
    await scene.push("a.test", child)
    assert topic.event_id in await errors(scene, "a.test", topic)
    await eventually(lambda: is_drained(scene))
    assert await verdicts(scene, topic, child) == [None, Verdict.ACCEPTED]
