"""Times a bulk redaction that `synadm` orders on three nodes, in a room shared with Synapse.

SYNADM=/path/to/synadm pytest -s tests/moderation/measure_redaction.py
"""

import time

import pytest

from tests.moderation.moderating import newcomer, synadm_for
from tests.rigs.basics import parallel, q, until
from tests.rigs.members import Member


def shown(reader, room):
    """How many messages have their text, and how many have lost it."""
    contents, page = [], {"end": ""}
    while "end" in page:
        start = page["end"] and f"&from={q(page['end'])}"
        page = reader.ok("GET", f"/rooms/{q(room)}/messages?dir=b&limit=1000{start}")
        contents += [each["content"] for each in page["chunk"] if each["type"] == "m.room.message"]
    return len(contents) - contents.count({}), contents.count({})


@pytest.mark.parametrize("scene", ["alone", "with_synapse_and_a_kill"])
def test_ten_thousand_events(world, scene):
    home, away = world.cairn(nodes=3), None if scene == "alone" else world.synapse()
    world.start()
    spammer = newcomer(home)
    room = spammer.room()
    spared, *_, owner = sorted(home.nodes(), key=lambda node: node.name == home.owners()(room))
    spammer.server = home.address_of(spared)
    synadm, reader = synadm_for(home, spammer.server), Member(away) if away else spammer
    reader.join(room, home)
    parallel(lambda _: spammer.say(room), range(10_000))
    began_s, job = time.monotonic(), synadm("user", "redact", spammer.id)["redact_id"]
    if away:
        home.kill(owner)
    assert until(lambda: synadm("user", "redact-status", job)["status"] == "complete", 300)
    print(f"\n{time.monotonic() - began_s:.1f} s:", synadm("user", "redact-status", job))
    last = spammer.say(room)
    assert until(lambda: reader.sees(room, last), 1500, rest=1)
    print(f"The reader's server had them after {time.monotonic() - began_s:.1f} s")
    assert shown(spammer, room) == shown(reader, room) == (1, 10_000)


def test_shutting_a_room_down(cairn):
    synadm, member = synadm_for(cairn, ("127.0.0.1", cairn.port)), newcomer(cairn)
    job = synadm("room", "delete", room := member.room(), "--block", "--no-purge")["delete_id"]
    assert until(lambda: synadm("room", "delete-status", "-d", job)["status"] == "complete")
    [result] = synadm("room", "delete-status", "-r", room)["results"]
    assert result["shutdown_room"]["kicked_users"] == [member.id]
    assert "--no-purge" in synadm("room", "delete", room)["error"]
    assert synadm("room", "block", room, "--unblock") == {"block": False}
