"""A cut keeps the whole way from what an absent server has to our extremities."""

import pytest

from cairn.cluster.budget.reservations import held, most_for_one
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.cluster.shard.level import take_up_level
from cairn.protocol.events import redact_event
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.outbox import debts, undelivered
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.serving import reading
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.rigs.time_passing import expire_all, pass_time
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say

AWAY, CAROL = "away.test", "@carol:third.test"


class Scene:
    """Whatever we send counts as delivered, until a test says otherwise."""

    def __init__(self, shard, name="a"):
        take_up_level(shard)
        self.shard, self.room, self.path = shard, new_room(shard, name=name), []
        for user in f"@bob:{AWAY}", CAROL:
            receive(self.room, Branch(self.room).member(user))
        self.had = self.ours().event.event_id
        self.path.clear()

    def ours(self, body="ours"):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(OutboundLog, "add_pdu", lambda *_: True)
            self.path.append((entry := say(self.room, body)).event)
        return entry

    def theirs(self, count, body="theirs", sender=CAROL):
        line = Branch(self.room)
        events = [line.say(sender, body) for _ in range(count - 1)] + [line.say(CAROL, body)]
        receive(self.room, *events)
        self.path += events

    def owe(self, entry):
        debts.owe(self.shard, 0, AWAY, {self.room.room_id: entry.number})

    def cut(self, keep=0):
        assert compact_room(self.shard, self.room.room_id, keep).checkpoint
        undelivered.drop_delivered(self.shard)

    def is_whole(self):
        *between, last = self.path
        ends = [self.had], [last.event_id]
        given = reading.read_missing(self.shard, self.room.room_id, AWAY, *ends, 1000, 0).events
        return [event.json for event in given] == [event.json for event in between]

    def owed(self):
        return len(list(undelivered.owed_to(self.shard, self.room.room_id, AWAY, 0)))

    def fitting(self, size):
        return int(most_for_one(self.shard, OUTBOUND) * undelivered.MOST_OF_SHARE / size)


@pytest.mark.parametrize("keep", [0, 2, 15])
@pytest.mark.parametrize("has_anchors", [True, False])
async def test_it_starts_at_what_was_delivered_and_passes_refused_events(rig, keep, has_anchors):  # noqa: F811
    def story(shard):
        (scene := Scene(shard)).theirs(10)
        scene.theirs(5, sender="@stranger:third.test")
        scene.owe(scene.ours())
        for _ in range(2):
            scene.theirs(10)
            scene.cut(keep)
        if not has_anchors:
            assert expire_anchors(shard, scene.room.room_id, 2**50)
        assert scene.is_whole()

    await rig.local.on_shard(0, story)


@pytest.mark.parametrize("is_fetched_again", [False, True])
async def test_past_the_horizon_a_redacted_copy_still_links(rig, is_fetched_again):  # noqa: F811
    def story(shard):
        (scene := Scene(shard)).theirs(20)
        scene.owe(scene.ours())
        scene.cut()
        expire_anchors(shard, (room := scene.room).room_id, 2**50)
        target = scene.path[3] = redact_event(scene.path[3], room.version)
        with room.writing():
            room.add_outliers([target] * is_fetched_again)
        redaction = Branch(room).event(CAROL, "m.room.redaction", {"redacts": target.event_id})
        receive(room, redaction)
        scene.path.append(redaction)
        assert scene.is_whole()
        assert reading.read_state_version(shard, room.room_id, AWAY, target.event_id).state

    await rig.local.on_shard(0, story)


async def test_it_is_kept_for_an_event_that_is_still_in_the_log(rig):  # noqa: F811
    def story(shard):
        (scene := Scene(shard)).theirs(10)
        scene.path.append(say(scene.room).event)
        scene.cut()
        assert scene.is_whole()

    await rig.local.on_shard(0, story)


async def test_a_silent_room_sends_one_extremity_to_learn_who_is_away(rig):  # noqa: F811
    def story(shard):
        (scene := Scene(shard)).theirs(30)
        rows = (log := shard.local(OutboundLog)).head
        for keep in 20, 10, 0:
            scene.cut(keep)
        assert (log.head - rows, scene.is_whole()) == (1, True)

    await rig.local.on_shard(0, story)


async def test_that_extremity_is_one_that_every_server_may_see(rig, monkeypatch):  # noqa: F811
    def story(shard):
        with (room := (scene := Scene(shard)).room).writing():
            room.send(ADA, "m.room.history_visibility", {"history_visibility": "joined"}, "")
        join, secret = Branch(room).member("@new:new.test"), Branch(room).say(CAROL)
        receive(room, join, secret)
        monkeypatch.setattr(OutboundLog, "add_pdu", lambda _, pdu: sent.append(pdu.event))
        scene.cut()
        assert sent == [join]

    sent = []
    await rig.local.on_shard(0, story)


async def test_it_goes_a_while_after_the_server_has_returned(rig, monkeypatch):  # noqa: F811
    def story(shard):
        (scene := Scene(shard)).theirs(40)
        room_id = scene.room.room_id
        scene.owe(scene.ours())
        scene.cut()
        debts.end_replay(shard, room_id, AWAY, debts.versions_of(shard, room_id, AWAY))
        undelivered.drop_delivered(shard)
        assert scene.is_whole()
        pass_time(monkeypatch, debts.AFTER_RETURN_MS / 1000 + 1)
        expire_all(shard)
        undelivered.drop_delivered(shard)
        assert not held(shard, OUTBOUND, room_id)

    await rig.local.on_shard(0, story)


async def test_nothing_is_kept_behind_an_event_that_all_have(rig):  # noqa: F811
    def story(shard):
        (scene := Scene(shard)).theirs(20)
        scene.ours()
        compact_room(shard, scene.room.room_id, 5)
        assert not held(shard, OUTBOUND, scene.room.room_id)

    await rig.local.on_shard(0, story)


async def test_it_gives_way_to_our_own_events_in_any_room(rig, caplog):  # noqa: F811
    def story(shard):
        chatty, ours = Scene(shard), Scene(shard, "b")
        chatty.owe(chatty.ours())
        chatty.theirs(count := chatty.fitting(6500) * 3 // 4, "x" * 5000)
        chatty.ours()
        chatty.cut()
        assert chatty.is_whole()
        first, *_ = [ours.ours("x" * 5000) for _ in range(count)]
        ours.owe(first)
        ours.cut()
        assert (chatty.owed(), ours.owed(), chatty.is_whole()) == (2, count, False)
        assert held(shard, OUTBOUND) <= ours.fitting(1)

    await rig.local.on_shard(0, story)
    assert "will find a gap" in caplog.text and "will not be sent" not in caplog.text


async def test_a_conversation_is_charged_once(rig):  # noqa: F811
    def story(shard):
        (scene := Scene(shard)).owe(scene.ours())
        for _ in range(count := scene.fitting(8000)):
            scene.theirs(1)
            scene.ours("x" * 5000)
        scene.cut()
        assert scene.owed() == count + 1

    await rig.local.on_shard(0, story)


@pytest.mark.parametrize("is_behind", [False, True])
async def test_it_is_served_to_one_that_has_spoken_from_behind_the_cut(rig, is_behind):  # noqa: F811
    def story(shard):
        behind = Branch(room := (scene := Scene(shard)).room)
        scene.theirs(10)
        last = say(room).event.event_id
        scene.cut()
        receive(room, spoken := (behind if is_behind else Branch(room)).say(f"@bob:{AWAY}"))
        given = reading.read_missing(shard, room.room_id, AWAY, [spoken.event_id], [last], 100, 0)
        assert (scene.path[3].event_id in {each.event_id for each in given.events}) == is_behind

    await rig.local.on_shard(0, story)
