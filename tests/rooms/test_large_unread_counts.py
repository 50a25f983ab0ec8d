"""Counts are exact far beyond the events that are read for them."""

import random

import orjson
import pytest

from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.ephemeral.receipts import add_receipt
from cairn.rooms.notifications import tallies
from cairn.rooms.registry import require_room
from cairn.rooms.sync.catch_up import count_unread
from cairn.rooms.views.default_rules import default_rules
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.updates import MAIN_THREAD
from tests.rigs.local import LocalCluster
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import ADA, BEN, new_room

ROOM = "!a:cairn.test"


@pytest.mark.parametrize("span", [16_384, 256])
async def test_they_follow_receipts_redactions_a_restart_and_a_cut(tmp_path, monkeypatch, span):
    monkeypatch.setattr(tallies, "SPAN_EVENTS", span)
    monkeypatch.setattr(tallies, "PAGE_ROWS", 3)
    chance, unread, numbers = random.Random(1), {}, {}

    def send(shard, sender, kind, content, state_key=None):
        room = require_room(shard, ROOM)
        with room.writing():
            entry = room.send(sender, kind, content, state_key)
        shard.pause()
        numbers[entry.event.event_id] = entry.number
        return entry.event.event_id

    def talk(shard):
        new_room(shard, "11")
        send(shard, BEN, "m.room.member", {"membership": "join"}, BEN)
        threads = [MAIN_THREAD, *(send(shard, ADA, "root", {}) for _ in "ab")]
        for number in range(1500):
            thread = chance.choice(threads if number < 700 else threads[:2])
            content = {"msgtype": chance.choice(["m.text"] * 4 + ["m.notice"]), "body": "x"}
            if thread != MAIN_THREAD:
                content["m.relates_to"] = {"rel_type": "m.thread", "event_id": thread}
            event_id = send(shard, ADA, "m.room.message", content)
            if content["msgtype"] == "m.text":
                unread.setdefault(thread, []).append(event_id)

    async def counted(viewer):
        counts = (await local.call(count_unread, 0, viewer, [ROOM]))[ROOM].counts
        return {thread: count[0] for thread, count in counts.items()}

    async def check():
        expected = {thread: len(events) for thread, events in unread.items()}
        assert await counted(Viewer(BEN)) == expected
        assert await counted(Viewer(BEN, ignored=frozenset({"@out:cairn.test"}))) == expected
        assert await counted(Viewer(BEN, ignored=frozenset({ADA}))) == {}

    def forget_through(number):
        for events in unread.values():
            events[:] = [event_id for event_id in events if numbers[event_id] > number]

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, talk)
        await check()
        for thread, events in unread.items():
            await local.call(add_receipt, ROOM, BEN, "m.read", events[20], thread)
            del events[:21]
            redaction = {"redacts": events.pop(120)}
            await local.on_shard(0, lambda s, c=redaction: send(s, ADA, "m.room.redaction", c))
            await check()
        await local.call(add_receipt, ROOM, BEN, "m.read", last := unread[MAIN_THREAD][30], "")
        forget_through(numbers[last])
        await local.reopen(0)
        await check()
        await local.call(compact_room, ROOM, 1100)
        forget_through(await local.on_shard(0, lambda shard: require_room(shard, ROOM).head.cut))
        await check()


def test_a_total_has_every_thread_and_more_rows_than_any_bound(on_shard):  # noqa: F811
    def check(shard):
        room = new_room(shard, "11")

        def send(*event):
            with room.writing():
                event_id = room.send(*event).event.event_id
            shard.pause()
            return event_id

        roots = [send(ADA, "root", {}) for _ in range(130)]
        send(BEN, "m.room.member", {"membership": "join"}, BEN)
        for sender in [BEN] + [ADA] * 10:
            for root in roots:
                link = {"rel_type": "m.thread", "event_id": root}
                send(sender, "m.room.encrypted", {"m.relates_to": link})
        unread = count_unread(shard, 0, Viewer(BEN), [ROOM])[ROOM]
        assert unread.totals() == (1300, 0)
        assert [unread.counts[root][0] for root in roots[-100:]] == [10] * 100

    on_shard(check)


def three_speak(shard):
    """Gives how many messages each has sent, all unread by Ben."""
    room, speakers = new_room(shard, "11"), [ADA, "@cy:cairn.test", "@di:cairn.test"]
    for user_id in [BEN, *speakers[1:]]:
        with room.writing():
            room.send(user_id, "m.room.member", {"membership": "join"}, user_id)
    senders = random.Random(1).choices(speakers, k=700)
    for sender in senders:
        with room.writing():
            room.send(sender, "m.room.message", {"msgtype": "m.text", "body": "x"})
        shard.pause()
    return {speaker: senders.count(speaker) for speaker in speakers}


def total(shard, viewer):
    return count_unread(shard, 0, viewer, [ROOM])[ROOM].totals()[0]


def test_they_leave_out_just_those_who_are_ignored(on_shard):  # noqa: F811
    def check(shard):
        sent = three_speak(shard)
        for ignored in ([ADA], [*sent][1:], [*sent]):
            expected = sum(count for sender, count in sent.items() if sender not in ignored)
            assert total(shard, Viewer(BEN, ignored=frozenset(ignored))) == expected

    on_shard(check)


@pytest.mark.parametrize(
    ("kind", "rule_id", "fields", "expected"),
    [
        ("content", "cake", {"pattern": "cake", "actions": ["notify"]}, 700),
        ("room", ROOM, {"actions": ["notify"]}, 700),
        ("override", ".m.rule.suppress_notices", {"enabled": False}, 700),
        ("room", ROOM, {"actions": []}, 0),
        ("content", "x", {"pattern": "x", "actions": []}, 0),
        ("override", ".m.rule.master", {"enabled": True}, 0),
        ("underride", ".m.rule.message", {"enabled": False}, 0),
        ("underride", ".m.rule.message", {"actions": []}, 0),
    ],
)
def test_they_follow_a_members_own_rule(on_shard, kind, rule_id, fields, expected):  # noqa: F811
    rules = orjson.loads(orjson.dumps(default_rules(BEN)))
    if not rule_id.startswith("."):
        rules[kind].insert(0, {"rule_id": rule_id, "default": False, "enabled": True})
    next(rule for rule in rules[kind] if rule["rule_id"] == rule_id).update(fields)

    def check(shard):
        three_speak(shard)
        assert total(shard, Viewer(BEN, rules=orjson.dumps({"global": rules}))) == expected

    on_shard(check)
