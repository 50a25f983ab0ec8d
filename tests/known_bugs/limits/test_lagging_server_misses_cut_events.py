"""A cut keeps too few copies for a server that is running, though the disk is nearly empty.

The outbound log keeps every body that a cut takes, so nothing is lost at first. But those bodies
fill the log, and a write-off turns its rows into a debt, which is replayed from the copies alone.
And a debt holds a cut back only once a sender has named its server.
"""
# ruff: noqa: F811

import pytest

from cairn.federation.send.front import blame
from cairn.rooms.compaction.operations import compact_room
from tests.federation.pulling_peer import peer  # noqa: F401
from tests.federation.test_long_catch_up import miss
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.federation.test_undelivered import missed
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.waiting import eventually

BODIES = [f"{number} {'x' * 10_000}" for number in range(120)]
"""More than the share has for the log, or for copies."""


async def written_off_after_the_cut(rig, peer, monkeypatch, caplog):
    """No sender runs until the cut is made. The server then is slow over one transaction."""

    async def slow_once(transaction):
        await eventually(lambda: "is written off: the outbound log is full" in caplog.text)

    _, entries = await missed(rig.local, BODIES, is_written_off=False)
    peer.has_joined(entries[0].event)
    if not CONTROL:
        monkeypatch.setattr(blame, "MOST_OWED_S", 0.5)
        peer.when_sent = slow_once


async def cut_before_any_report(rig, peer, monkeypatch, caplog):
    """The server is back and prompt, but no sender runs to say so."""
    room_id = await miss(rig.local, peer, BODIES)
    if not CONTROL:
        await rig.local.call(compact_room, room_id)


@known_bug("lagging-server-misses-cut-events")
@pytest.mark.parametrize("fall_behind", [written_off_after_the_cut, cut_before_any_report])
async def test_it_is_sent_every_event(rig, peer, monkeypatch, caplog, fall_behind):
    peer.software = "Cairn"
    await fall_behind(rig, peer, monkeypatch, caplog)
    peer.start_sender()
    await eventually(lambda: BODIES[-1] in peer.bodies())
    verdict(len(BODIES), len(peer.bodies()), peer.bodies() == BODIES)
