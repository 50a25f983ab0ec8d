"""The remembered list of a thread equals a fresh walk, and spares each page that walk."""

import random
from types import SimpleNamespace

import pytest

from cairn.protocol.errors import MatrixError
from cairn.rooms import relations
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.history import descendants as lists
from cairn.rooms.history.relations import Query, _children, read_relations
from cairn.rooms.model import END, START
from cairn.rooms.relations import ANNOTATION, REFERENCE, REPLACE, THREAD
from cairn.rooms.views.news import Viewer
from tests.rooms.room_rig import ADA, Branch, crash_at_pause, new_room, receive, say


def content(room, parent, rel_type):
    relation = {"rel_type": rel_type, "event_id": parent, "key": str(room.last_number)}
    return {"msgtype": "m.text", "body": "hi", "m.new_content": {}, "m.relates_to": relation}


def send(room, kind, body, state_key=None):
    room.shard.pause()
    with room.writing():
        return room.send(ADA, kind, body, state_key).event.event_id


def relate(room, parent, rel_type=THREAD):
    return send(room, "m.room.message", content(room, parent, rel_type))


def thread(shard, replies):
    root = say(room := new_room(shard, name=f"of{replies}")).event.event_id
    return room, root, [relate(room, root) for _ in range(replies)]


def plain_walk(room, parent, levels=3):
    rows = []
    for row in _children(room, parent, START, END, True) if levels else ():
        entry = room.entry(row[1])
        rows += [row, *(plain_walk(room, entry.event.event_id, levels - 1) if entry else ())]
        room.shard.pause()
    return sorted(rows, key=lambda row: row[0])


def listed(room, root, low=START, high=END, backwards=False, children=_children):
    return list(lists.descendants(room, root, low, high, backwards, children))


@pytest.mark.parametrize("seed", range(8))
def test_it_follows_every_change(on_shard, monkeypatch, seed):
    monkeypatch.setattr(lists, "WORTH_KEEPING", 1)
    rng = random.Random(seed)

    def change(room, known):
        parent, roll = rng.choice(known[: rng.choice((1, 4, len(known)))]), rng.random()
        rel_type = rng.choice((THREAD, THREAD, ANNOTATION, REPLACE, REFERENCE))
        if roll < 0.015:
            compact_room(room.shard, room.room_id, rng.randrange(5, 30))
        elif roll < 0.12:
            send(room, "m.room.redaction", {"redacts": rng.choice(known)})
        elif roll < 0.22:  # A child that arrives before its parent.
            late = Branch(room).event(ADA, "m.room.message", content(room, parent, rel_type))
            known += [relate(room, late.event_id, ANNOTATION), late.event_id]
            compare(room, known[0])
            receive(room, late)
        else:
            known.append(relate(room, parent, rel_type))

    def compare(room, root):
        rows = plain_walk(room, root)
        assert listed(room, root) == rows
        low, high = (rng.choice([START, END, *(row[0] for row in rows)]) for _ in range(2))
        assert listed(room, root, low, high, True) == [r for r in rows if low <= r[0] < high][::-1]
        return len(rows)

    def check(shard):
        room, root, replies = thread(shard, 3)
        known, longest = [root, *replies], 0
        # The root's reactions and edit then outlast cuts.
        send(room, "m.room.pinned_events", {"pinned": [root] * (seed % 2)}, "")
        for _ in range(150):
            change(room, known)
            if rng.random() < 0.7:
                longest = max(longest, compare(room, root))
                compare(room, known[1])
        assert longest > 20

    on_shard(check)


@pytest.mark.parametrize("replies", [150, 600])
def test_rows_read_follow_the_length_of_a_busy_thread(on_shard, monkeypatch, replies):
    def check(shard):
        room, root, ids = thread(shard, replies)
        ids += [relate(room, each, ANNOTATION) for each in ids[::2]]
        read, scan_rows = SimpleNamespace(rows=0), relations.scan_rows

        def counting(*arguments):
            read.rows += 1
            for row in scan_rows(*arguments):
                read.rows += 1
                yield row

        monkeypatch.setattr(relations, "scan_rows", counting)
        query, shown = Query(None, None, True, 20, recurse=True), []
        while not shown or query.start:
            page, _ = read_relations(shard, room.room_id, Viewer(ADA), root, query)
            query.start, shown = page.next, shown + page.events
            relate(room, relate(room, root), ANNOTATION)
        assert all(a.encode() in b for a, b in zip(ids[::-1], shown, strict=True))
        assert read.rows < 4 * len(ids)

    on_shard(check)


@pytest.mark.parametrize("step", [0, 1, 50, 100])
def test_changes_during_a_walk_are_in_the_next_page_once(on_shard, step):
    def check(shard):
        room, root, ids = thread(shard, 110)
        steps = iter(range(1000))

        def children(*arguments):
            if next(steps) == step:
                for parent in (root, ids[0], ids[-1]):
                    relate(room, relate(room, parent), ANNOTATION)
            return _children(*arguments)

        listed(room, root, children=children)
        assert len(rows := listed(room, root)) == 116
        assert rows == plain_walk(room, root)

    on_shard(check)


def test_a_reply_that_moves_is_listed_in_its_new_place(on_shard):
    def check(shard):
        room, root, _ = thread(shard, 110)
        branch = Branch(room)
        moved = branch.event(ADA, "m.room.message", content(room, root, THREAD))
        link = branch.say()
        last = branch.event(ADA, "m.room.message", content(room, root, THREAD))
        with room.writing():
            room.receive(last, {link.event_id: room.current})
        receive(room, moved)
        before = listed(room, root)
        receive(room, link)
        assert listed(room, root) == plain_walk(room, root) != before

    on_shard(check)


def test_the_edits_of_a_redacted_root_leave_the_list(on_shard):
    def check(shard):
        room, root, _ = thread(shard, 110)
        relate(room, root, REPLACE)
        assert len(listed(room, root)) == 111
        send(room, "m.room.redaction", {"redacts": root})
        assert [child.rel_type for _, _, child in listed(room, root)] == [THREAD] * 110

    on_shard(check)


def test_a_walk_that_failed_is_not_remembered(on_shard, monkeypatch):
    def check(shard):
        room, root, _ = thread(shard, 110)
        listed(room, root)
        relate(room, root)
        assert not crash_at_pause(0, lambda _: listed(room, root), shard)
        assert len(listed(room, root)) == 111
        monkeypatch.setattr(lists, "MAX_DESCENDANTS", 111)
        relate(room, root)
        for _ in range(2):
            with pytest.raises(MatrixError, match="Too many"):
                listed(room, root)

    on_shard(check)
