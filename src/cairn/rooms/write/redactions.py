"""Applying redactions, whichever of the redaction and its target comes first.

The auth rules accept any member's redaction, and its sender chooses its parents, auth events and
date. So to reach other servers' events it also needs the power when it arrives. One that was
fetched may truly be old, and then reaches what was sent while its sender still had the power.
"""

import msgspec
from msgspec import Struct

from cairn.cluster.shard.ages import stamp_ms
from cairn.protocol.events import Event, redact_event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import CREATE, JOIN_AUTHORISER, MEMBER
from cairn.protocol.power import LenientLevels
from cairn.rooms.model import Cursor, Entry, StateVersion
from cairn.rooms.past.past_states import levels_before
from cairn.rooms.store.doubted import DOUBTED
from cairn.rooms.store.indexing import INDEXERS
from cairn.rooms.store.record import AUTH, DISPLACED, KIND, MARK, REDACTED, Record
from cairn.rooms.store.schema import NUMBER_BYTES, ORIGINALS, REDACTED_BY, WAITING_REDACTIONS
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write.arrival import Arrival

_ALSO_READ = {"invite": "third_party_invite", "join": JOIN_AUTHORISER}
"""The one other field that the auth rules read in a member event."""


class Claim(Struct, array_like=True):
    """An accepted redaction, reduced to what decides whether it applies once its body is gone."""

    number: int
    server: str | None
    """The only server whose events it can redact. None for a moderator's."""
    former_moderator: str | None = None
    """The sender of a fetched one, if they had lost the power by the time that it came."""


class _Target(Struct, gc=False):
    sender: str | None
    """None if that is forgotten."""
    state_before: StateVersion = 0
    fetched_to: Cursor | None = None
    """Its place, if it came as history."""


decode_claims = msgspec.msgpack.Decoder(list[Claim]).decode


def on_redaction_accepted(room: StoredRoom, redaction: Entry, target_id: str) -> None:
    claim = _claim_of(room, redaction)
    record = room.events.find(target_id)
    if record is None:
        _wait(room, room.prefix + room.events.fingerprint(target_id), claim)
        return
    if record.flags & REDACTED:
        _follow_renumbering(room, record, claim.number)
        return
    target = room.events.outline(record.number)
    doubt = None if target else DOUBTED.get(room.shard, room.room_id, target_id)
    if doubt and _applies(room, claim, _stored_target(room, record, doubt.event.sender)):
        DOUBTED.delete(room.shard, room.room_id, target_id)
    if target is None or target.event.type == CREATE:
        return
    if _applies(room, claim, _stored_target(room, record, target.event.sender)):
        record = room.events.kept_record(record.number)
        redact(room, record, target.event, claim.number)
        room.events.save(record)
        if room.events.stored_body(record) is not None:  # No index or reader has a skeleton.
            INDEXERS.redacted.run(room, target, redaction)


def _follow_renumbering(room: StoredRoom, target: Record, number: int) -> None:
    """A redaction that applied as an outlier gets a new number with its place."""
    earlier = room.events.record(room.events.redacted_by(target.number))
    if earlier is not None and earlier.flags == MARK:
        REDACTED_BY.put(room.shard, room.events.key(target.number), number.to_bytes(NUMBER_BYTES))


def has_effect(room: StoredRoom, redaction: Entry) -> bool:
    """Whether an accepted redaction applies, or would if we held its target's body."""
    target_id = redaction.event.redacts or ""
    if (record := room.events.find(target_id)) is None:
        return _claim_of(room, redaction).server is None
    if (target := room.events.entry(record.number)) and target.redacted_by in (0, redaction.number):
        return bool(target.redacted_by)
    sender = room.sender_of(target_id)
    return _applies(room, _claim_of(room, redaction), _stored_target(room, record, sender))


def is_awaited(room: StoredRoom, event_id: str) -> bool:
    """Whether a redaction of it has come first."""
    key = room.prefix + room.events.fingerprint(event_id)
    return WAITING_REDACTIONS.get(room.shard, key) is not None


def take_waiting(room: StoredRoom, arrival: Arrival) -> int:
    """The number of an earlier redaction that applies to a new event, or 0."""
    key = room.prefix + arrival.fingerprint
    if WAITING_REDACTIONS.get(room.shard, key) is None:
        return 0
    number = awaits(room, arrival)
    WAITING_REDACTIONS.delete(room.shard, key)
    room.head.waiting_redactions -= 1
    return number


def awaits(room: StoredRoom, arrival: Arrival) -> int:
    """The same, and it goes on waiting."""
    if (data := WAITING_REDACTIONS.get(room.shard, room.prefix + arrival.fingerprint)) is None:
        return 0
    target = _Target(arrival.event.sender, arrival.before, arrival.cursor)
    claims = decode_claims(data) if arrival.event.type != CREATE else []
    return next((claim.number for claim in claims if _applies(room, claim, target)), 0)


def redact(room: StoredRoom, record: Record, event: Event, by: int) -> None:
    """The caller saves the record and the head."""
    room.events.replace_body(record, redact_event(event, room.version))
    room.ground.forget()
    record.flags |= REDACTED
    REDACTED_BY.put(room.shard, room.events.key(record.number), by.to_bytes(NUMBER_BYTES))
    keep_original(room, record, event)


def keep_original(room: StoredRoom, record: Record, event: Event, age_ms: int = 0) -> None:
    """As in Synapse. Otherwise resolution would depend on when the redaction arrived."""
    if record.flags & KIND != AUTH or is_plain_member_event(event):
        return
    if ORIGINALS.get(room.shard, key := room.events.key(record.number)) is None:
        ORIGINALS.put(room.shard, key, (stamp_ms(room.shard) - age_ms).to_bytes(8) + event.json)
        room.head.originals += 1


def is_plain_member_event(event: Event) -> bool:
    """Whether redacting it leaves everything that authorisation reads."""
    membership = event.membership
    return membership is not None and _ALSO_READ.get(membership) not in event.content


def claims_power(room: StoredRoom, redaction: Entry) -> bool:
    """Whether its auth events, and any state before it, let it reach other servers' events."""
    keys = {
        n: room.graph.node(n).key for n in map(room.events.require, redaction.event.auth_events)
    }
    cited = {key: room.event(n) for n, key in keys.items() if key[0] != MEMBER}
    claimed = [LenientLevels.of(room.version, cited.get)]
    claimed += [] if _is_unplaced(redaction) else [levels_before(room, redaction)]
    return all(levels.may(redaction.event.sender, "redact") for levels in claimed)


def _is_unplaced(redaction: Entry) -> bool:
    """Such a one is applied only if it was fetched, as an ancestor of our join."""
    return redaction.state_before is None and redaction.event.state_key is None


def _claim_of(room: StoredRoom, redaction: Entry) -> Claim:
    sender, number = redaction.event.sender, redaction.number
    if not claims_power(room, redaction):
        return Claim(number, server_of(sender))
    record = room.events.record(number)
    # One that came in the state of our join found no current state here.
    if _is_moderator(room, sender, (record and record.current) or room.current):
        return Claim(number, None)
    was_fetched = _is_unplaced(redaction) or (record and record.flags & DISPLACED)
    return Claim(number, server_of(sender), sender if was_fetched else None)


def _applies(room: StoredRoom, claim: Claim, target: _Target) -> bool:
    if claim.server is None or (target.sender and claim.server == server_of(target.sender)):
        return True
    if claim.former_moderator is None:
        return False
    # Within one gap we know nothing of their order, nor of the states in between.
    gap = room.order.earned_place(claim.number)[:NUMBER_BYTES]
    if target.fetched_to is not None and target.fetched_to[:NUMBER_BYTES] == gap:
        return True
    state = target.state_before
    return bool(state) and _is_moderator(room, claim.former_moderator, state)


def _stored_target(room: StoredRoom, record: Record, sender: str | None) -> _Target:
    was_fetched = record.flags & DISPLACED and not room.order.moves_of(record.number)
    return _Target(sender, record.before, room.events.cursor(record) if was_fetched else None)


def _is_moderator(room: StoredRoom, user_id: str, state: StateVersion) -> bool:
    """A kick or a ban leaves the level as it was."""
    if not room.power_levels(state).may(user_id, "redact"):
        return False
    number = room.state_number((MEMBER, user_id), state)
    is_out = room.history.membership((MEMBER, user_id), number) in ("leave", "ban")
    return not (number and is_out and room.event(number).sender != user_id)


def _wait(room: StoredRoom, key: bytes, claim: Claim) -> None:
    data = WAITING_REDACTIONS.get(room.shard, key)
    claims = [] if data is None else decode_claims(data)
    if not any(_covers(other, claim) for other in claims):
        WAITING_REDACTIONS.put(room.shard, key, msgspec.msgpack.encode([*claims, claim]))
        room.head.waiting_redactions += data is None


def _covers(one: Claim, other: Claim) -> bool:
    is_as_wide = other.former_moderator in (None, one.former_moderator)
    return one.server is None or (one.server == other.server and is_as_wide)
