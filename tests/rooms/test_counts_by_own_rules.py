"""Counts by a member's own rules equal those from judging every unread event."""

import random
from collections import Counter

import orjson

from cairn.protocol.client_format import client_event
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.ephemeral.receipts import add_receipt
from cairn.rooms.notifications import mentions, verdicts
from cairn.rooms.sync.catch_up import count_unread
from cairn.rooms.views.default_rules import default_rules
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.push_rules import HIGHLIGHT, Occasion, loudness_of, rules_of
from tests.rigs.migrations import migrate_again
from tests.rooms.room_rig import ADA, BEN, new_room

ROOM, CY = "!a:cairn.test", "@cy:cairn.test"
LOUD = ["notify", {"set_tweak": "highlight"}]
IN_ROOM = [{"kind": "event_match", "key": "room_id", "pattern": ROOM}]
KEYWORD = ("content", "cake", {"pattern": "cake", "actions": LOUD})
MENTIONS_ONLY = ("room", ROOM, {"actions": []})
MUTED = ("override", "mute", {"conditions": IN_ROOM, "actions": []})
CHANGES = [
    [],
    [KEYWORD],
    [MENTIONS_ONLY],
    [MENTIONS_ONLY, KEYWORD],
    [MUTED],
    [("room", ROOM, {"actions": ["notify"]})],
    [("sender", CY, {"actions": []})],
    [("override", ".m.rule.is_user_mention", {"actions": []})],
    [("override", ".m.rule.is_room_mention", {"enabled": False})],
    [("override", ".m.rule.suppress_notices", {"enabled": False})],
    [("override", ".m.rule.suppress_notices", {"enabled": False}), MENTIONS_ONLY],
    [("underride", ".m.rule.message", {"actions": []})],
]


def viewer_with(changes, user_id=BEN, ignored=()):
    rules = orjson.loads(orjson.dumps(default_rules(user_id)))
    for kind, rule_id, fields in changes:
        if not rule_id.startswith("."):
            rules[kind].insert(0, {"rule_id": rule_id, "default": False, "enabled": True})
        next(rule for rule in rules[kind] if rule["rule_id"] == rule_id).update(fields)
    return Viewer(user_id, "", frozenset(ignored), orjson.dumps({"global": rules}))


def send(room, *event):
    with room.writing():
        entry = room.send(*event)
    room.shard.pause()
    return entry


def talk(shard):
    """The room, and each event with its thread."""
    room, chance, said = new_room(shard, "11"), random.Random(1), []
    root = send(room, ADA, "root", {}).event.event_id
    for user_id in CY, "@di:cairn.test", BEN:
        send(room, user_id, "m.room.member", {"membership": "join"}, user_id)
    for _ in range(1300):
        content = {
            "msgtype": chance.choice(["m.text", "m.text", "m.notice"]),
            "body": chance.choice(["tea", "tea", "cake"]),
            "m.mentions": {
                "room": chance.random() < 0.1,
                "user_ids": [BEN][: chance.random() < 0.2],
            },
        }
        if (thread := chance.choice(["main", "main", root])) == root:
            content["m.relates_to"] = {"rel_type": "m.thread", "event_id": root}
        kind = chance.choice(["m.room.message"] * 4 + ["m.sticker"])
        said.append((send(room, chance.choice([ADA, CY]), kind, content), thread))
    return room, said


def expected(viewer, said):
    counts = Counter()
    for entry, thread in said:
        if entry.event.sender not in viewer.ignored:
            occasion = Occasion(client_event(entry.event), 4, entry.event.sender == ADA)
            level = loudness_of(rules_of(BEN, viewer.rules).actions(occasion))
            counts.update({(thread, 0): bool(level), (thread, 1): level == HIGHLIGHT})
    return +counts


def counted(shard, viewer):
    while (unread := count_unread(shard, 0, viewer, [ROOM])[ROOM]).unjudged:
        pass
    return +Counter({(name, i): n[i] for name, n in unread.counts.items() for i in (0, 1)})


def test_through_receipts_redactions_and_a_cut(on_shard, monkeypatch):
    viewers = [*map(viewer_with, CHANGES), viewer_with([KEYWORD], ignored=[CY])]

    def check(shard):
        def compare():
            for viewer, changes in zip(viewers, [*CHANGES, "ignoring"], strict=True):
                assert counted(shard, viewer) == expected(viewer, said), changes

        room, said = talk(shard)
        compare()
        read, thread = said[150]
        add_receipt(shard, ROOM, BEN, "m.read", read.event.event_id, thread)
        said[:151] = [each for each in said[:151] if each[1] != thread]
        for index in range(900, 500, -20):
            content = {"redacts": said.pop(index)[0].event.event_id}
            said.append((send(room, ADA, "m.room.redaction", content), "main"))
        compare()
        compact_room(shard, ROOM, 1000)
        said[:] = [each for each in said if each[0].number > room.head.cut]
        compare()

    monkeypatch.setattr(verdicts, "EVENTS_PER_CALL", 700)
    on_shard(check)


def test_equal_rules_share_verdicts_and_a_quiet_room_needs_none(on_shard, monkeypatch):
    def check(shard):
        talk(shard)
        counted(shard, viewer_with([KEYWORD]))
        monkeypatch.setattr(verdicts, "EVENTS_PER_CALL", 400)  # Enough for the mentions.
        for changes in [KEYWORD], [MENTIONS_ONLY], [MUTED]:
            viewer = viewer_with(changes, "@di:cairn.test")
            assert not count_unread(shard, 0, viewer, [ROOM])[ROOM].unjudged

    on_shard(check)


def test_the_upgrade_finds_the_mentions_that_format_5_forgot(on_shard, monkeypatch):
    def check(shard):
        with monkeypatch.context() as old:
            old.setattr(mentions, "note_earlier", lambda *_: None)
            _, said = talk(shard)
        migrate_again(246)(shard)
        for viewer in viewer_with([]), viewer_with([MENTIONS_ONLY]):
            assert counted(shard, viewer) == expected(viewer, said)

    on_shard(check)
