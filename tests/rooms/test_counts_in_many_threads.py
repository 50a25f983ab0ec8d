"""Unread counts are exact, however many threads their reader has spoken in or read."""

import random

import pytest

from cairn.cluster.shard import migrating
from cairn.cluster.shard.tables import TABLES
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.ephemeral.receipts import add_receipt
from cairn.rooms.sync.catch_up import count_unread
from cairn.rooms.views.news import Viewer
from tests.rigs.migrations import migrate_again
from tests.rooms.room_rig import ADA, BEN, new_room
from tests.rooms.test_counts_by_own_rules import KEYWORD, ROOM, send, viewer_with

EARLIER_MARKS = 552, 553


class Forum:
    """A room of threads, with the replies that Ben has not read."""

    def __init__(self, shard, threads):
        self.shard, self.room = shard, new_room(shard, "11")
        roots = [send(self.room, ADA, "root", {}).event.event_id for _ in range(threads)]
        self.unread = {thread: [] for thread in ["main", *roots]}
        send(self.room, BEN, "m.room.member", {"membership": "join"}, BEN)

    def reply(self, sender, thread):
        link = {"m.relates_to": {"rel_type": "m.thread", "event_id": thread}}
        sent = send(self.room, sender, "m.room.encrypted", {} if thread == "main" else link)
        self.unread[thread] = [] if sender == BEN else [*self.unread[thread], sent.event.event_id]
        return sent.event.event_id

    def read_one(self, thread):
        add_receipt(self.shard, ROOM, BEN, "m.read", self.unread[thread].pop(0), thread)
        self.shard.pause()

    def total(self):
        return sum(map(len, self.unread.values()))


def counted(shard, viewer=None):
    while (unread := count_unread(shard, 0, viewer or Viewer(BEN), [ROOM])[ROOM]).unjudged:
        shard.pause()
    return unread.totals()[0]


def earlier_rows(shard):
    return [(TABLES[n], key) for n in EARLIER_MARKS for key, _ in TABLES[n].under(shard)]


@pytest.mark.parametrize("speaks", [0, 0.4, 1])
def test_counts_are_exact_with_marks_in_hundreds_of_threads(on_shard, speaks):
    def check(shard):
        forum, chance = Forum(shard, 400), random.Random(1)
        threads = list(forum.unread)
        for thread in threads + chance.choices(threads, k=100):
            forum.reply(ADA, thread)
            forum.reply(ADA, thread)
            if thread == "main" or chance.random() < 0.9:
                forum.reply(BEN, thread) if chance.random() < speaks else forum.read_one(thread)
        assert counted(shard) == counted(shard, viewer_with([KEYWORD])) == forum.total()

    on_shard(check)


def test_marks_take_no_space_for_made_up_threads_or_behind_a_cut(on_shard):
    def check(shard):
        forum = Forum(shard, 110)
        for number in range(250):
            add_receipt(shard, ROOM, BEN, "m.read", list(forum.unread)[1], f"${number}")
        assert not earlier_rows(shard)
        for thread in forum.unread:
            forum.reply(BEN, thread)
        assert len(earlier_rows(shard)) == 2 * 10
        compact_room(shard, ROOM, 5, None, False)
        assert not earlier_rows(shard)

    on_shard(check)


def test_the_upgrade_finds_again_where_a_member_spoke_and_gives_no_count_meanwhile(on_shard):
    def check(shard):
        forum = Forum(shard, 150)
        for number, thread in enumerate(forum.unread):
            for sender in [ADA, BEN, ADA][: 2 + number % 2]:
                forum.reply(sender, thread)
        for table, key in earlier_rows(shard):
            table.delete(shard, key)
        migrating.finish_migration(shard, 70)
        shard.local(migrating._read_record).finished.remove(70)
        assert count_unread(shard, 0, Viewer(BEN), [ROOM])[ROOM].unjudged
        migrating.finish_migration(shard, 70)
        assert counted(shard) == forum.total()

    on_shard(check)


def test_the_upgrade_finds_the_threads_of_replies_that_their_sender_has_deleted(on_shard):
    def check(shard):
        forum = Forum(shard, 150)
        for thread in forum.unread:
            forum.reply(ADA, thread)
            send(forum.room, BEN, "m.room.redaction", {"redacts": forum.reply(BEN, thread)})
            forum.reply(ADA, thread)
        assert counted(shard) == forum.total()
        for table, key in earlier_rows(shard):
            table.delete(shard, key)
        migrate_again(70)(shard)
        assert counted(shard) == forum.total()

    on_shard(check)


def test_replies_whose_receipts_an_earlier_release_deleted_do_not_turn_unread(on_shard):
    def check(shard):
        forum = Forum(shard, 250)
        first, *others = threads = list(forum.unread)[1:]
        for thread in threads:
            forum.reply(ADA, thread)
            forum.read_one(thread)
        for table, key in earlier_rows(shard):
            table.delete(shard, key)
        migrate_again(69)(shard)
        assert counted(shard) == 0
        forum.reply(ADA, first)
        for thread in others:
            forum.reply(ADA, thread)
            forum.read_one(thread)
        assert counted(shard) == 1

    on_shard(check)
