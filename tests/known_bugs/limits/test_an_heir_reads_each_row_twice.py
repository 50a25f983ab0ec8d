"""Machines that take over from dead ones are full, and do some work twice. Inherited lanes get a
subscription of their own for as long as the loss lasts, so each row is pushed, decoded and signed
for both. This counts that part of the work, and does not reproduce the wait. The control's row is
for no inherited lane.
"""
# ruff: noqa: F811

from cairn.cluster.directory import View
from cairn.federation.send.front import sender, sender_count
from cairn.rooms.outbox.lanes import lane_of, share_lanes
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.outbox.outbound_rows import DurableEdu
from tests.federation.test_sender import local  # noqa: F401
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.waiting import eventually


@known_bug("overload-lingers")
async def test_an_heir_reads_each_row_twice(local, monkeypatch):
    names, decode, read = [front.name for front in local.fronts], sender._decode_row, []
    own, (heir, lost) = share_lanes(names, 2)[names[0]], local.senders
    await local.call(sender_count.change_senders, 0, 0, 2)
    await eventually(lambda: [each.mask for each in heir._assignments] == [own])
    monkeypatch.setattr(sender._Assignment, "has_work", lambda _: True)
    monkeypatch.setattr(View, "fronts", lambda view: names[:1])
    await eventually(lambda: heir._assignments[-1].mask & ~own and not lost._assignments)
    monkeypatch.setattr(sender, "_decode_row", lambda row: read.append(row) or decode(row))
    servers = [f"s{number}.test" for number in range(20)]
    servers = [each for each in servers if own >> lane_of(each) & 1 or not CONTROL]
    edu = DurableEdu(servers, b"1", "")
    await local.on_shard(0, lambda shard: shard.local(OutboundLog).add_edu(edu))
    await eventually(lambda: len(local.delivered) == len(servers))
    verdict("one reading", len(read), len(read) == 1)
