"""A bulk redaction has the IDs of compacted messages, or reads them from other servers."""

from tests.known_bugs.steps import compact
from tests.moderation.moderating import Operator, newcomer
from tests.moderation.test_bulk_redaction import begin, outcome, redact, redactions, texts
from tests.move.moving_rig import patched_program
from tests.rigs.basics import SETTINGS, need, parallel, until
from tests.rigs.members import Member

NO_IDS = """
from cairn.rooms.gaps import compacted_ids
compacted_ids.FROM_LEVEL = 1000
"""


def test_synapse_and_devices_lose_them(world, tmp_path):
    home = world.cairn(program=patched_program(tmp_path / "program", NO_IDS))
    away = world.synapse()
    world.start()
    operator, owner, spammer, far = Operator(home), newcomer(home), newcomer(home), Member(away)
    far.join(room := owner.room(), home)
    spammer.join(room)
    spam = [spammer.say(room, str(number)) for number in range(120)]
    parallel(lambda _: owner.say(room), range(120))
    need(until(lambda: len(texts(far, room, owner)) == 120, 90), "delivery")
    owner.sync()
    home.must("compact", "--room", room, "--keep-newest", "5", "--yes")
    need(not owner.sees(room, spam[-1]), "a cut")

    assert redact(operator, spammer.id, limit=2)["redacted"] == 2
    assert {each["redacts"] for each in redactions(owner, room)} == {*spam[-2:]}

    job = begin(operator, spammer.id)
    need(until(lambda: len(redactions(owner, room)) > 10, 60), "some progress")
    home.power_off()
    home.start()
    result = outcome(operator, job)
    assert (result["redacted"], result["failed"], result["compacted_rooms"]) == (119, 0, [])
    targets = [each["redacts"] for each in redactions(owner, room)]
    assert len(targets) == 121 and set(spam) < set(targets)  # The other is the spammer's name.
    assert until(lambda: texts(far, room, spammer) == [], 90)
    assert len(texts(far, room, owner)) == 120
    assert redact(operator, spammer.id)["redacted"] == 0


def test_with_no_other_server_they_go_until_the_space_is_needed(world, tmp_path):
    code = f"""
import os
from cairn.cluster.sealed import upkeep
from cairn.services.budget import policy
upkeep.LEAST_QUIET_BYTES = 1
if os.path.exists("{tmp_path}/short"):
    policy.IDS_ABOVE = policy.IDS_DOWN_TO = 0
"""
    home = world.cairn(program=patched_program(tmp_path / "program", code))
    world.start()
    operator, owner, first, second = Operator(home), *(newcomer(home) for _ in range(3))
    room = owner.room()
    for spammer in first, second:
        spammer.join(room)
    spam, late = ([spammer.say(room) for _ in range(20)] for spammer in (first, second))
    parallel(lambda _: owner.say(room), range(10))
    compact(home, room, 3)
    need(not owner.sees(room, late[-1]), "a cut")
    home.power_off()
    home.start()
    assert redact(operator, first.id)["compacted_rooms"] == []
    assert set(spam) < {each["redacts"] for each in redactions(owner, room)}

    def has_ids():
        return "compacted IDs" in operator.ok("GET", "/_cairn/admin/v1/budget")["layers"]

    assert until(has_ids, 90)
    home.stop()
    (tmp_path / "short").touch()
    home.start()
    assert until(lambda: not has_ids(), 90)
    assert redact(operator, second.id)["compacted_rooms"] == [room]
    assert late[0] not in str(redactions(owner, room))


def test_they_go_after_a_move_and_a_restore(start_cairn, world, tmp_path):
    old = start_cairn(shards=2, settings=SETTINGS)
    new = start_cairn(standby=True, server_name=old.server_name, settings=SETTINGS)
    spammer = newcomer(old)
    room = spammer.room()
    spam = [spammer.say(room) for _ in range(20)]
    compact(old, room, 3)
    old.run("move", "start", "--to", new.data)
    old.run("move", "cutover")
    old.stop()
    new.run("backup", "--to", tmp_path / "backups")
    new.stop()
    spammer.server = restored = world.blank(like=old)
    restored.must("restore", "--from", tmp_path / "backups", "--keep-sessions")
    restored.start()
    assert redact(Operator(restored), spammer.id)["compacted_rooms"] == []
    assert set(spam) < {each["redacts"] for each in redactions(spammer, room)}
