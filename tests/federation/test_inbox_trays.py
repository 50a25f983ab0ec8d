"""In a busy room, one missing parent sends every server's next events into the inbox."""

from cairn.rooms.registry import require_room
from cairn.rooms.remote import inbox
from cairn.rooms.remote.gaps import drain, stash
from cairn.rooms.remote.receiving import receive_events
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import Branch, new_room


def two_trays(shard):
    """Two trays, where the second's event follows one that waits in the first."""
    branch = Branch(new_room(shard))
    missing, first, withheld, last = (branch.say(body=str(number)) for number in range(4))
    assert receive_events(shard, 0, "a.test", [first]) == {}
    assert receive_events(shard, 0, "b.test", [last]) == {}
    wanted = {withheld.event_id: last.event_id}
    stashed = stash(shard, branch.room_id, "b.test", [withheld], wanted)
    return branch.room_id, missing, last, stashed, drain(shard, branch.room_id, "b.test")


async def test_what_waits_in_one_tray_is_not_fetched_for_another(tmp_path):
    async with LocalCluster(tmp_path) as local:
        room_id, missing, last, stashed, drained = await local.on_shard(0, two_trays)
        assert (stashed.wanted, drained.blocked, drained.is_waiting) == ({}, [], True)
        await local.on_shard(0, lambda shard: receive_events(shard, 0, "a.test", [missing]))
        tips = await local.on_shard(0, lambda shard: require_room(shard, room_id).extremities)
        assert tips == [last.event_id]


async def test_a_stuck_tray_holds_up_another_only_for_a_while(tmp_path, monkeypatch):
    monkeypatch.setattr(inbox, "TRUSTED_S", 0)
    async with LocalCluster(tmp_path) as local:
        *_, stashed, drained = await local.on_shard(0, two_trays)
        assert list(stashed.wanted) == drained.blocked[0].missing.parents != []
