"""An ACL is set while a join is on its way, on a fork that the joining server may not see."""

import pytest

from cairn.protocol.events import redact_event
from cairn.rooms.servers import is_allowed
from cairn.rooms.serving.reading import read_event
from tests.rigs.basics import until
from tests.rigs.local import LocalCluster
from tests.rigs.members import Member
from tests.rooms.room_rig import ADA, Branch, new_room, receive

ACL, CONTENT = "m.room.server_acl", {"allow": ["*"], "deny": ["spam.test"]}
PRIVATE = {"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}}
BOB = "@bob:b.test"


def test_we_get_it_whole_from_a_synapse(world):
    resident, home = world.gated(world.synapse()), world.cairn()
    world.start()
    alice, bob = Member(resident), Member(home, "bob")
    room = alice.room(initial_state=[PRIVATE])

    def change(request):
        if "/send_join/" in request.path:
            resident.gate.open()
            alice.put_state(room, ACL, CONTENT)

    resident.gate.rule = change
    bob.join(room, resident)
    said = alice.say(room)
    assert until(lambda: bob.sees(room, said), 90)
    assert bob.state_content(room, ACL) == CONTENT


async def test_we_serve_it_whole_while_it_is_current(tmp_path):
    def story(shard):
        with (room := new_room(shard)).writing():
            room.send(ADA, *PRIVATE.values(), "")
            join = Branch(room).member(BOB)
            acl = room.send(ADA, ACL, CONTENT, "").event
        receive(room, join)
        assert read_event(shard, 0, "b.test", acl.event_id)[0].events[0].content == CONTENT
        with room.writing():
            room.send(ADA, ACL, {"allow": ["*"]}, "")
        assert read_event(shard, 0, "b.test", acl.event_id)[0].events[0].content == {}

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, story)


@pytest.mark.parametrize("is_redacted", [False, True])
async def test_one_that_came_blank_does_not_shut_out_its_sender(tmp_path, is_redacted):
    def story(shard):
        with (room := new_room(shard)).writing():
            room.send(ADA, "m.room.power_levels", {"users": {BOB: 100}}, "")
        join, acl = (line := Branch(room)).member(BOB), line.event(BOB, ACL, CONTENT, "")
        receive(room, join, redact_event(acl, room.version))
        if is_redacted:
            receive(room, line.event(BOB, "m.room.redaction", {"redacts": acl.event_id}))
        assert (is_allowed(room, "b.test"), is_allowed(room, "c.test")) == (not is_redacted, False)

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, story)
