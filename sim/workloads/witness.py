"""The receiving side of a stage: times every delivery, and checks it is the first and in order."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from sim.matrix.events import MEMBER, server_of
from sim.matrix.signing import Json
from sim.workloads.marker import TICKS_PER_SECOND, Marker, fingerprint, marked_text, read_marker
from sim.workloads.spec import Stage
from sim.workloads.tally import P99_LIMITS_SECONDS, Tally, View

_MAX_EVENTS_PER_ROOM = 1 << 26


@dataclass(slots=True)
class _Seen:
    flags: bytearray = field(default_factory=bytearray)
    digest: int = 0
    was_cut_off: bool = False
    newest_message: tuple[int, str] | None = None


class Witness:
    """Events of other stages, and those of the set-up, pass unnoticed."""

    def __init__(self, stage: Stage, tally: Tally, target_name: str) -> None:
        self.stage = stage
        self.tally = tally
        self._target_name = target_name
        self._members: dict[tuple[str, int], _Seen] = {}
        self._servers: dict[tuple[str, int], _Seen] = {}
        self._to_device: set[str] = set()

    def member_got(
        self, member: int, room_id: str, events: Iterable[Json], now: float, away_until: float = 0.0
    ) -> tuple[float, list[Json]]:
        """Returns the longest lag, and a note of each child that came before a parent."""
        tally, children = self.tally, []
        elapsed, longest = now - self.stage.start, 0.0
        for event in events:
            text = marked_text(event["content"])
            if (marker := self._marker(text)) is None:
                continue
            seen = _entry(self._members, room_id, member)
            if (absent := self._note(seen, marker, room_id, "member", member)) is None:
                tally.wrong.record("synced twice", f"{event['event_id']} to member {member}")
                continue
            if absent:
                child = {"event_id": event["event_id"], "number": marker[1], "absent": absent}
                children.append(child | {"was_told_of_a_cut": seen.was_cut_off})
            seen.digest += (digest := fingerprint(event["event_id"], event["sender"], text))
            if "state_key" not in event:
                seen.newest_message = digest, event["sender"]
            if away_until:
                if elapsed - marker[2] / TICKS_PER_SECOND > P99_LIMITS_SECONDS["sync"]:
                    tally.catch_up.record(now - away_until)
                continue
            lag = tally.time(tally.sync, "sync", marker[2] / TICKS_PER_SECOND, elapsed)
            tally.last_read_seconds, longest = elapsed, max(longest, lag)
        if longest:
            tally.note_sync_lag(int(elapsed // 60), longest)
        return longest, children

    def member_was_cut_off(self, member: int, room_id: str) -> None:
        """The server said that events which this member had yet to read were compacted."""
        self.tally.count("gaps_compacted")
        _entry(self._members, room_id, member).was_cut_off = True

    def server_got(self, server: int, pdu: Json, now: float) -> None:
        """Federation may deliver twice, and may pass on other servers' events."""
        if (marker := self._marker(marked_text(pdu["content"]))) is None:
            return
        room_id = pdu["room_id"]
        if server_of(pdu["sender"]) != self._target_name:
            self.tally.count("relayed_pdus")
            return
        seen = _entry(self._servers, room_id, server)
        if self._note(seen, marker, room_id, "server", server) is not None:
            due = marker[2] / TICKS_PER_SECOND
            self.tally.time(self.tally.remote, "remote", due, now - self.stage.start)
        else:
            self.tally.count("repeated_pdus")

    def device_got(self, device_id: str, content: Json) -> None:
        if content.get("stage") != self.stage.number:
            return
        if content["id"].partition(" ")[2] not in ("", device_id):
            self.tally.wrong.record("to-device message at another device", content["id"])
        elif content["id"] in self._to_device:
            self.tally.wrong.record("to-device message synced twice", content["id"])
        else:
            self._to_device.add(content["id"])
            self.tally.count("to_device_received")

    def gateway_got(self, user: str, notification: Json) -> None:
        """A notification may come twice, and one without an event only corrects a count."""
        tally = self.tally
        if not (event_id := notification.get("event_id")):
            tally.count("pushed_counts")
            return
        if self._marker(text := marked_text(notification["content"])) is None:
            return
        tally.count("pushes")
        if notification["sender"] == user or notification["type"] == MEMBER:
            tally.wrong.record("pushed against the rules", f"{event_id} to {user}")
        events = tally.pushed.setdefault(notification["room_id"], {}).setdefault(user, [])
        events.append(fingerprint(event_id, notification["sender"], text))

    def newest_message(self, member: int, room_id: str) -> tuple[int, str] | None:
        """Its fingerprint and sender."""
        return self._members.get((room_id, member), _Seen()).newest_message

    def events_seen(self, member: int, room_id: str) -> int:
        return self._members.get((room_id, member), _Seen()).flags.count(1)

    def update_tally(self) -> None:
        self.tally.member_views = _group(self._members)
        self.tally.server_views = _group(self._servers)

    def _marker(self, text: str) -> Marker | None:
        marker = read_marker(text)
        if marker is None or marker[0] != self.stage.number or marker[1] >= _MAX_EVENTS_PER_ROOM:
            return None
        return marker

    def _note(
        self, seen: _Seen, marker: Marker, room_id: str, role: str, party: int
    ) -> list[int] | None:
        """None if the party had the event already, or else the parents that it lacks."""
        flags, number = seen.flags, marker[1]
        if number >= len(flags):
            flags.extend(bytes(number + 1 - len(flags)))
        elif flags[number]:
            return None
        flags[number], absent = 1, []
        for distance in marker[3:]:
            if distance and not flags[number - distance]:
                detail = f"event {number} of {room_id} came before {number - distance}, to {party}"
                excuse = ", who was told of a cut" if seen.was_cut_off else ""
                self.tally.wrong.record(f"child before parent at a {role}{excuse}", detail)
                absent.append(number - distance)
        return absent


def _entry(table: dict[tuple[str, int], _Seen], room_id: str, party: int) -> _Seen:
    if (seen := table.get((room_id, party))) is None:
        seen = table[room_id, party] = _Seen()
    return seen


def _group(table: dict[tuple[str, int], _Seen]) -> dict[str, list[View]]:
    alike: dict[tuple[str, bytes, int], list[int]] = {}
    for (room_id, party), seen in table.items():
        alike.setdefault((room_id, bytes(seen.flags), seen.digest), []).append(party)
    views: dict[str, list[View]] = {}
    for (room_id, flags, digest), parties in alike.items():
        views.setdefault(room_id, []).append(View(flags, digest, parties))
    return views
