"""Applying redactions, whichever of the redaction and its target comes first."""

import msgspec
from msgspec import Struct

from cairn.protocol.events import Event, redact_event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import CREATE, MEMBER
from cairn.protocol.power import LenientLevels
from cairn.rooms.model import Entry
from cairn.rooms.store.indexing import INDEXERS
from cairn.rooms.store.record import AUTH, KIND, REDACTED, Record
from cairn.rooms.store.schema import NUMBER_BYTES, ORIGINALS, REDACTED_BY, WAITING_REDACTIONS
from cairn.rooms.stored_room import StoredRoom
from cairn.runtime.clock import now_ms


class Claim(Struct, array_like=True):
    """An accepted redaction, reduced to what decides whether it applies once its body is gone."""

    number: int
    server: str | None
    """The only server whose events it can redact. None for a moderator's."""

    def applies_to(self, target: Event) -> bool:
        return target.type != CREATE and self.server in (None, server_of(target.sender))


decode_claims = msgspec.msgpack.Decoder(list[Claim]).decode


def on_redaction_accepted(room: StoredRoom, redaction: Entry, target_id: str) -> None:
    claim = Claim(redaction.number, _reach(room, redaction.event))
    record = room.events.find(target_id)
    if record is None:
        _wait(room, room.prefix + room.events.fingerprint(target_id), claim)
        return
    target = None if record.flags & REDACTED else room.events.entry(record.number)
    if target is not None and claim.applies_to(target.event):
        record = room.events.kept_record(record.number)
        redact(room, record, target.event, claim.number)
        room.events.save(record)
        INDEXERS.redacted.run(room, target, redaction)


def take_waiting(room: StoredRoom, event: Event, fingerprint: bytes) -> int:
    """The number of an earlier redaction that applies to a new event, or 0."""
    key = room.prefix + fingerprint
    if (data := WAITING_REDACTIONS.get(room.shard, key)) is None:
        return 0
    WAITING_REDACTIONS.delete(room.shard, key)
    room.head.waiting_redactions -= 1
    return next((claim.number for claim in decode_claims(data) if claim.applies_to(event)), 0)


def redact(room: StoredRoom, record: Record, event: Event, by: int) -> None:
    """The caller saves the record and the head."""
    room.events.replace_body(record, redact_event(event, room.version))
    room.ground.forget()
    record.flags |= REDACTED
    REDACTED_BY.put(room.shard, room.events.key(record.number), by.to_bytes(NUMBER_BYTES))
    if record.flags & KIND == AUTH and not _is_plain_member_event(event):
        # As in Synapse. Otherwise resolution would depend on when the redaction arrived.
        ORIGINALS.put(room.shard, room.events.key(record.number), now_ms().to_bytes(8) + event.json)
        room.head.originals += 1


def _is_plain_member_event(event: Event) -> bool:
    """Whether redacting it leaves everything that authorisation reads."""
    fields = (b"third_party_invite", b"join_authorised_via_users_server")
    return event.membership is not None and not any(field in event.json for field in fields)


def _reach(room: StoredRoom, redaction: Event) -> str | None:
    numbers = map(room.events.require, redaction.auth_events)
    keys = {number: room.graph.node(number).key for number in numbers}
    cited = {key: room.event(number) for number, key in keys.items() if key[0] != MEMBER}
    is_moderator = LenientLevels.of(room.version, cited.get).may(redaction.sender, "redact")
    return None if is_moderator else server_of(redaction.sender)


def _wait(room: StoredRoom, key: bytes, claim: Claim) -> None:
    data = WAITING_REDACTIONS.get(room.shard, key)
    claims = [] if data is None else decode_claims(data)
    if all(other.server not in (None, claim.server) for other in claims):
        WAITING_REDACTIONS.put(room.shard, key, msgspec.msgpack.encode([*claims, claim]))
        room.head.waiting_redactions += data is None
