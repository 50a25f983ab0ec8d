"""Compares what was sent with what every party got, once all tallies are together."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from sim.workloads.tally import Fate, Incidents, Issued, PushesDue, Tally, View

_Mask = NDArray[np.bool_]


@dataclass(slots=True)
class Reckoning:
    acknowledged: int = 0
    local: int = 0
    readable: int = 0
    """Acknowledged events that every online member of their room has read."""
    undelivered: Incidents = field(default_factory=Incidents)
    wrong: Incidents = field(default_factory=Incidents)


def reconcile(tally: Tally) -> Reckoning:
    result = Reckoning()
    for room_id, issued in tally.issued.items():
        fates = np.frombuffer(issued.fates, np.uint8)
        acknowledged, local = fates != Fate.UNCONFIRMED, fates == Fate.LOCAL
        members = tally.member_views.get(room_id, [])
        servers = tally.server_views.get(room_id, [])
        read = _deliveries(result, "member", room_id, acknowledged, issued.members, members)
        _deliveries(result, "server", room_id, local, issued.servers, servers)
        _compare_contents(result, room_id, issued, members)
        result.acknowledged += int(acknowledged.sum())
        result.local += int(local.sum())
        result.readable += int(read.sum())
    for room_id in (tally.member_views.keys() | tally.server_views.keys()) - tally.issued.keys():
        views = [*tally.member_views.get(room_id, []), *tally.server_views.get(room_id, [])]
        if any(view.seen for view in views):  # A member who only met a cut has an empty view.
            result.wrong.record("events that nobody sent", room_id)
    owed = tally.counts.get("to_device_sent", 0) - tally.counts.get("to_device_received", 0)
    if owed > 0:
        result.undelivered.record("to a device", f"{owed} to-device messages", owed)
    for room_id, due in tally.pushes_due.items():
        _check_pushes(result, room_id, due, tally.pushed.get(room_id, {}))
    for room_id in tally.pushed.keys() - tally.pushes_due.keys():
        result.wrong.record("pushed an event that nobody sent", room_id)
    if waiting := tally.rush.devices - tally.rush.served():
        result.undelivered.record("to a reconnecting device", f"{waiting} not served", waiting)
    return result


def _check_pushes(
    result: Reckoning, room_id: str, due: PushesDue, pushed: dict[str, list[int]]
) -> None:
    """A server may skip a message for a newer one, so only the room's last is owed."""
    if strangers := pushed.keys() - due.users:
        result.wrong.record("pushed to an outsider", f"{room_id} to {strangers}")
    if due.events is not None and set().union(*pushed.values()).difference(due.events):
        result.wrong.record("pushed an event that nobody sent", room_id)
    if due.newest is not None:
        newest, sender = due.newest
        for user in due.users:
            if user != sender and newest not in pushed.get(user, ()):
                result.undelivered.record("to a pusher", f"the last message of {room_id} to {user}")


def _deliveries(
    result: Reckoning, role: str, room_id: str, owed: _Mask, parties: list[int], views: list[View]
) -> _Mask:
    """Record what these parties lack or should not have. Returns the events that all got."""
    absent = set(parties).difference(*(view.parties for view in views))
    everywhere = owed.copy()
    for view in [*views, View(b"", 0, sorted(absent))]:
        entitled = set(view.parties).intersection(parties)
        if strangers := set(view.parties) - entitled:
            result.wrong.record(f"delivered to an outside {role}", f"{room_id} to {strangers}")
        if len(view.seen) > len(owed):
            result.wrong.record("events that nobody sent", room_id)
        if not entitled:
            continue
        seen = np.frombuffer(view.seen.ljust(len(owed), b"\0")[: len(owed)], np.bool_)
        everywhere &= seen
        if len(lacking := np.flatnonzero(owed & ~seen)):
            detail = f"events {lacking[:5]} of {len(owed)} in {room_id} to {sorted(entitled)[:5]}"
            result.undelivered.record(f"to a {role}", detail, len(lacking) * len(entitled))
    return everywhere


def _compare_contents(result: Reckoning, room_id: str, issued: Issued, views: list[View]) -> None:
    acknowledged = bytes(np.frombuffer(issued.fates, np.uint8) != Fate.UNCONFIRMED).rstrip(b"\0")
    for view in views:
        if view.seen == acknowledged and view.digest != issued.digest:
            result.wrong.record("altered ID, sender or text", f"{room_id} to {view.parties[:5]}")
