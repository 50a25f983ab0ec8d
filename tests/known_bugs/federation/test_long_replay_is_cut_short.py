"""A returning server is not sent what a replay had not reached when its time was up, and a cut then
takes that. The ten minutes are made an instant. In the control they are left as they are.
"""

from cairn.federation.outbound import destination
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.remote import debts, reading, undelivered
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.federation.test_undelivered import (  # noqa: F401
    PEER,
    heard,
    is_caught_up,
    ours,
    uncut,
    write_off,
)
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.rigs.waiting import eventually


@known_bug("cut-before-delivery")
async def test_long_replay_is_cut_short(rig, heard, monkeypatch):  # noqa: F811
    if not CONTROL:
        monkeypatch.setattr(destination, "LONGEST_REPLAY_S", 1e-9)
    monkeypatch.setattr(debts, "AFTER_RETURN_MS", 0)
    entries = await uncut(rig.local, [str(number) for number in range(120)])
    await write_off(rig.local, entries[0])
    rig.start()
    await eventually(lambda: is_caught_up(rig.local))
    await rig.local.call(compact_room, entries[0].event.room_id)
    await rig.local.on_shard(0, undelivered.drop_delivered)
    event_id = entries[70].event.event_id
    answer = await rig.local.on_shard(0, lambda s: reading.read_event(s, 0, PEER, event_id))
    bug_unless("70" in ours(heard) or answer[0].events)
