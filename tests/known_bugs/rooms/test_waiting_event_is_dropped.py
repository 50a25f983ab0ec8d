"""An acknowledged event that waits for its parent or its key is dropped after 30 days, if the inbox
is crowded or its server is not in the room. In the control: 29 days.
"""

import pytest

from cairn.cluster.budget.classes import INBOX
from cairn.cluster.budget.reservations import charge, own_part
from cairn.federation.inbound import inbox
from cairn.federation.inbound.receiving import hold_unverified, receive_events
from tests.known_bugs.rigs.basics import need
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time
from tests.rooms.room_rig import Branch, new_room, receive

CAROL = "@carol:a.test"


@known_bug("missing-parent")
@pytest.mark.parametrize("origin", ["a.test", "stranger.test"])
@pytest.mark.parametrize("table", [inbox.EVENTS, inbox.UNVERIFIED], ids=["parent", "key"])
async def test_waiting_event_is_dropped(tmp_path, monkeypatch, table, origin):
    def acknowledge(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(CAROL))
        branch = Branch(room)
        _, event = branch.say(CAROL), branch.member(CAROL, displayname="new")
        if table is inbox.EVENTS:
            error = receive_events(shard, 0, origin, [event])
        else:
            error = hold_unverified(shard, room.room_id, origin, event.event_id, event.json)
        need(not error and any(table.under(shard)), "an event that waits")
        if origin in room.joined_servers:
            charge(shard, INBOX, "b.test", own_part(shard, INBOX))

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, acknowledge)
        pass_time(monkeypatch, (29 if CONTROL else 31) * 86_400)
        await local.on_shard(0, inbox.expire_inbox)
        bug_unless(await local.on_shard(0, lambda shard: any(table.under(shard))))
