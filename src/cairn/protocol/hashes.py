"""An event's two hashes: one over all its content, one over its redacted form.

These functions take events that have been through `without_uncovered`, and have passed
`encode_checked` for their room version.
"""

from hashlib import sha256

from cairn.protocol.canonical import JsonObject, encode_canonical, encode_plain
from cairn.protocol.redaction import redact
from cairn.protocol.signing import encode_base64
from cairn.protocol.versions import EventIds, RoomVersion

_UNCOVERED = ("unsigned", "age_ts", "destinations", "outlier")


def without_uncovered(pdu: JsonObject) -> JsonObject:
    """A copy without the fields that anyone on the way could have changed.

    The specification names only `unsigned`. Synapse hashes without the others too.
    """
    covered = pdu.copy()
    for field in _UNCOVERED:
        if field in covered:
            del covered[field]
    return covered


def encode_pdu(pdu: JsonObject, version: RoomVersion) -> bytes:
    """Canonical JSON, skipping the search for floats where the room version rules them out."""
    return encode_plain(pdu) if version.strict_json else encode_canonical(pdu)


def content_hash(pdu: JsonObject, version: RoomVersion) -> bytes:
    covered = pdu.copy()
    covered.pop("hashes", None)
    covered.pop("signatures", None)
    return sha256(encode_pdu(covered, version)).digest()


def reference_bytes(pdu: JsonObject, version: RoomVersion) -> bytes:
    """What both an event's signatures and its ID cover."""
    covered = redact(pdu, version)
    covered.pop("signatures", None)
    return encode_pdu(covered, version)


def derive_event_id(pdu: JsonObject, reference: bytes, version: RoomVersion) -> str:
    """The ID of an event, given its `reference_bytes`."""
    if version.event_ids is EventIds.CHOSEN:
        chosen: str = pdu["event_id"]
        return chosen
    url_safe = version.event_ids is EventIds.URL_SAFE_HASH
    return "$" + encode_base64(sha256(reference).digest(), url_safe=url_safe)
