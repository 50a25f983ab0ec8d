"""Taking events apart into a pack."""

import binascii
from collections.abc import Sequence
from itertools import pairwise
from typing import Any

import msgspec
import orjson

from cairn.cluster.sealed.columns import encode_column, encode_numbers, squeeze
from cairn.protocol.canonical import JsonObject, decode_without_floats, encode_plain
from cairn.protocol.hashes import content_hash
from cairn.protocol.versions import DEFAULT_ROOM_VERSION
from cairn.rooms.packs import form
from cairn.rooms.packs.form import Pack, event_id_of, to_base64, to_event_id

_FROM_URL_SAFE = str.maketrans("-_", "+/")


class Packer:
    def __init__(self) -> None:
        self._flags = bytearray()
        self._room_versions = bytearray()
        self._depths: list[int] = []
        self._timestamps: list[int] = []
        self._numbers: list[int] = []
        self._noise: list[bytes] = []
        self._remains: list[tuple[str, str | None, JsonObject]] = []
        self._whole: list[bytes] = []
        self._met: dict[str, int] = {}
        """IDs and session keys, by their place in the unpacker's list."""
        self._met_count = 0
        self._digests: dict[str, bytes] = {}
        """Of the IDs that the present event is the first to cite."""
        self._last_id = ""
        self._last_auth: dict[str, list[str]] = {}

    def add(self, value: bytes, is_trusted: bool = False) -> None:
        """A trusted value is assumed to be canonical and to have its own ID."""
        if parsed := self._parse(value, is_trusted):
            self._room_versions.append(value[0])
            self._add_event(*parsed)
        else:
            self.add_whole(value)

    def add_whole(self, value: bytes) -> None:
        self._flags.append(0)
        self._whole.append(value)

    def finish(self, checksum: int) -> bytes:
        pack = Pack(
            form.FORMAT_VERSION,
            checksum,
            squeeze(bytes(self._flags)),
            squeeze(bytes(self._room_versions)),
            encode_numbers(_zigzag_differences(self._depths)),
            encode_numbers(_zigzag_differences(self._timestamps)),
            squeeze(msgspec.msgpack.encode(self._numbers)),
            b"".join(self._noise),
            squeeze(orjson.dumps(self._remains)),
            encode_column(self._whole),
        )
        return msgspec.msgpack.encode(pack)

    def _parse(self, value: bytes, is_trusted: bool) -> tuple[str, JsonObject] | None:
        """None unless the value is an event of the usual shape, in canonical form, with its ID."""
        try:
            # A library may change how it spells floats.
            pdu = decode_without_floats(value[2 + value[1] :])
            if not _is_usual(pdu):
                return None
            if is_trusted:
                event_id = value[2 : 2 + value[1]].decode()
            else:
                event_id = event_id_of(pdu, value[0])
                if form.label(value[0], event_id) + encode_plain(pdu) != value:
                    return None
            cited = {*pdu["prev_events"], *pdu["auth_events"]}.difference(self._met)
        except (LookupError, TypeError, ValueError, RecursionError, msgspec.DecodeError):
            return None
        self._digests = {each: _id_digest(each) for each in cited}
        return (event_id, pdu) if all(self._digests.values()) else None

    def _add_event(self, event_id: str, pdu: JsonObject) -> None:
        """The order of these steps is the order in which the unpacker reads."""
        flags = form.PACKED | self._take_hash(pdu)
        sender = pdu.pop("sender")
        server = sender.partition(":")[2]
        key_id = self._take_signature(pdu, server)
        flags |= self._take_parents(pdu.pop("prev_events"))
        flags |= self._take_auth(pdu.pop("auth_events"), sender)
        flags |= self._take_ciphertext(pdu["content"])
        if pdu.get("state_key") == sender:
            flags |= form.OWN_STATE_KEY
            del pdu["state_key"]
        if pdu.get("origin") == server:
            flags |= form.OWN_ORIGIN
            del pdu["origin"]
        self._depths.append(pdu.pop("depth"))
        self._timestamps.append(pdu.pop("origin_server_ts"))
        self._remains.append((sender, key_id, pdu))
        self._flags.append(flags)
        self._last_id = event_id
        self._meet(event_id)

    def _take_hash(self, pdu: JsonObject) -> int:
        text = _only_item(pdu.get("hashes"), "sha256")
        if text == to_base64(content_hash(pdu, DEFAULT_ROOM_VERSION)):
            del pdu["hashes"]
            return form.HASH_COMPUTED
        if digest := _from_base64(text, form.HASH_BYTES):
            del pdu["hashes"]
            self._noise.append(digest)
            return form.HASH_STORED
        return 0

    def _take_signature(self, pdu: JsonObject, server: str) -> str | None:
        """The sender's server's one signature. Any other server's stays as it is."""
        signatures = pdu.get("signatures")
        own = signatures.get(server) if type(signatures) is dict else None
        if type(own) is not dict or len(own) != 1:
            return None
        ((key_id, text),) = own.items()
        if not (signature := _from_base64(text, form.SIGNATURE_BYTES)):
            return None
        self._noise.append(signature)
        del pdu["signatures"][server]
        return str(key_id)

    def _take_parents(self, parents: list[str]) -> int:
        if parents == [self._last_id]:
            return form.FOLLOWS
        self._numbers.append(len(parents))
        for parent in parents:
            # Parents are recent, so they are counted from the end.
            self._refer(parent, self._met_count - self._met.get(parent, self._met_count))
        return 0

    def _take_auth(self, auth: list[str], sender: str) -> int:
        if self._last_auth.get(sender) == auth:
            return form.SAME_AUTH
        self._last_auth[sender] = auth
        self._numbers.append(len(auth))
        for each in auth:
            self._refer(each, self._met.get(each, -1) + 1)
        return 0

    def _take_ciphertext(self, content: JsonObject) -> int:
        ciphertext = _from_base64(content.get("ciphertext"))
        fields = [field for field in form.SESSION_FIELDS if field in content]
        if not ciphertext or not all(_from_base64(content[f], form.HASH_BYTES) for f in fields):
            return 0
        del content["ciphertext"]
        self._numbers.append(len(ciphertext))
        self._noise.append(ciphertext)
        for field in fields:
            self._refer(content[field], self._met.get(content[field], -1) + 1)
            content[field] = 0
        return form.ENCRYPTED

    def _refer(self, text: str, number: int) -> None:
        """Zero introduces something that has not been met."""
        self._numbers.append(number)
        if not number:
            self._noise.append(self._digests.get(text) or _from_base64(text))
            self._meet(text)

    def _meet(self, text: str) -> None:
        self._met[text] = self._met_count
        self._met_count += 1


def _is_usual(pdu: Any) -> bool:
    depth, timestamp = pdu["depth"], pdu["origin_server_ts"]
    return (
        type(pdu["sender"]) is type(pdu["type"]) is str
        and type(pdu["content"]) is dict
        and type(pdu["prev_events"]) is type(pdu["auth_events"]) is list
        and type(depth) is type(timestamp) is int
        and min(depth, timestamp) >= 0
    )


def _only_item(value: object, key: str) -> object:
    return value.get(key) if isinstance(value, dict) and len(value) == 1 else None


def _from_base64(text: object, size: int | None = None) -> bytes:
    """Empty unless the text is just what `to_base64` makes of that many bytes."""
    if not isinstance(text, str):
        return b""
    try:
        raw = binascii.a2b_base64(text + "==")
    except ValueError:
        return b""
    return raw if size in (None, len(raw)) and to_base64(raw) == text else b""


def _id_digest(text: object) -> bytes:
    if not isinstance(text, str):
        return b""
    digest = _from_base64(text[1:].translate(_FROM_URL_SAFE), form.HASH_BYTES)
    return digest if to_event_id(digest) == text else b""


def _zigzag_differences(numbers: Sequence[int]) -> list[int]:
    return [2 * (b - a) if b >= a else 2 * (a - b) - 1 for a, b in pairwise([0, *numbers])]
