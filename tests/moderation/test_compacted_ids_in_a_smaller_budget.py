"""The IDs of compacted messages bar no move or restore that the messages themselves fit."""

from tests.known_bugs.steps import compact
from tests.moderation.moderating import Operator, newcomer
from tests.moderation.test_bulk_redaction import redact, redactions
from tests.move.moving_rig import patched_program
from tests.rigs.basics import SETTINGS, need, until

MB = 10**6
BULKY_IDS = """
import os
from cairn.rooms.gaps import compacted_ids
add, compacted_ids.PAGE_MESSAGES = compacted_ids.Listing.add, 2

def add_those_of_many(self, number, sender, event_id):
    add(self, number, sender, event_id)
    self._page["@others"][number] = os.urandom(100_000)
    self._room.shard.pause()

compacted_ids.Listing.add = add_those_of_many
"""


def bytes_of_ids(server):
    return Operator(server).ok("GET", "/_cairn/admin/v1/budget")["layers"].get("compacted IDs", 0)


def test_those_that_do_not_fit_stay_behind(world, tmp_path):
    old = world.cairn(shards=1, budget="1GB", program=patched_program(tmp_path / "p", BULKY_IDS))
    new = world.cairn(SETTINGS, budget="40MB", standby=True, server_name=old.server_name)
    world.start()
    early, late = newcomer(old), newcomer(old)
    rooms = []
    for member, count in (early, 460), (late, 40):
        rooms.append(room := member.room())
        said = [member.say(room) for _ in range(count)]
        compact(old, room, 1)
    need(until(lambda: bytes_of_ids(old) > 45 * MB, 90), "sealed IDs")
    old.must("compact", "--older-than", "1d")  # It seals the rest, and a restore drops only those.
    old.must("backup", "--to", world.backups)

    old.must("move", "start", "--to", new.data)
    old.must("move", "cutover")
    assert new.disk_bytes() < 40 * MB
    late.server = new
    assert redact(Operator(new), late.id)["compacted_rooms"] == []
    assert set(said) < {each["redacts"] for each in redactions(late, rooms[1])}
    assert redact(Operator(new), early.id)["compacted_rooms"] == [rooms[0]]
    old.stop()
    new.stop()

    late.server = restored = world.blank(like=old)
    wish = "--from", world.backups, "--budget", "40MB", "--keep-sessions"
    assert "IDs of compacted messages" in restored.must("restore", *wish)
    assert restored.up().disk_bytes() < 40 * MB
    assert late.sees(rooms[1], said[-1])
    assert redact(Operator(restored), late.id)["compacted_rooms"] == [rooms[1]]
    restored.must("verify")
