"""The best that can be done for an event whose parent, state or key nobody gives."""

import pytest

from cairn.cluster.budget.reservations import charge, own_part
from cairn.cluster.shard.budget_classes import INBOX, STRANGERS
from cairn.federation.receive.shard.receiving import hold_unverified, receive_events
from cairn.rooms.inbox import inbox
from tests.federation.test_stranded_messages import (  # noqa: F401
    CAROL,
    branch_in,
    is_shown,
    last_events,
    scene,
    stays_unseen,
)
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import expire_all, pass_time
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive

DAN = "@dan:a.test"


@pytest.mark.parametrize("waiting", [(DAN, "join", DAN), (BEN, "ban", ADA)])
async def test_it_waits_behind_a_marked_gap_and_is_shown_when_the_parent_comes(scene, waiting):  # noqa: F811
    branch = await branch_in(scene)
    missing, first, change = branch.say(CAROL), branch.say(CAROL), branch.member(*waiting)
    await scene.push("a.test", first, change, said := branch.say(DAN if DAN in waiting else CAROL))
    assert await stays_unseen(scene, change, said)
    assert await last_events(scene, 1) == ([first], [[missing.event_id]])
    await scene.push("a.test", missing)
    await is_shown(scene, said)
    assert await last_events(scene, 4) == ([missing, first, change, said], [])


@pytest.mark.parametrize("origin", ["a.test", "stranger.test"])
@pytest.mark.parametrize("table", [inbox.EVENTS, inbox.UNVERIFIED], ids=["parent", "key"])
async def test_where_space_is_short_it_is_kept_for_30_days_and_its_loss_is_logged(
    tmp_path, monkeypatch, caplog, table, origin
):
    def acknowledge(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(CAROL))
        branch = Branch(room)
        _, event = branch.say(CAROL), branch.member(CAROL, displayname="new")
        if table is inbox.EVENTS:
            assert not receive_events(shard, 0, origin, [event])
        else:
            assert not hold_unverified(shard, room.room_id, origin, event.event_id, event.json)
        share = INBOX if origin in room.joined_servers else STRANGERS
        charge(shard, share, "b.test", own_part(shard, share))

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, acknowledge)
        for days, is_kept in ((29, True), (31, False)):
            pass_time(monkeypatch, days * 86_400)
            await local.on_shard(0, expire_all)
            assert await local.on_shard(0, lambda shard: any(table.under(shard))) == is_kept
    assert f"Dropped 1 events from {origin}" in caplog.text
