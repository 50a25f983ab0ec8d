"""Putting events together from a pack."""

from collections.abc import Callable, Iterator
from hashlib import sha256
from io import BytesIO
from itertools import accumulate

import msgspec
import orjson

from cairn.cluster.sealed.columns import decode_column, decode_numbers, unsqueeze
from cairn.protocol.canonical import JsonObject, encode_plain
from cairn.rooms.packs import form
from cairn.rooms.packs.form import Pack, event_id_of, to_base64, to_event_id


class Unpacker:
    def __init__(self, pack: Pack) -> None:
        self._flags = unsqueeze(pack.flags)
        versions = unsqueeze(pack.room_versions)
        self._events = zip(
            versions,
            running_sums(pack.depths, len(versions)),
            running_sums(pack.timestamps, len(versions)),
            orjson.loads(unsqueeze(pack.remains)),
            strict=True,
        )
        self._whole = iter(decode_column(pack.whole, self._flags.count(0)))
        numbers = msgspec.msgpack.decode(unsqueeze(pack.numbers), type=list[int])
        self._next_number = iter(numbers).__next__
        self._read_noise = BytesIO(pack.noise).read
        self._met: list[str] = []
        self._last_id = ""
        self._last_auth: dict[str, list[str]] = {}

    def values(self) -> list[bytes]:
        return [self._event(flags) if flags else next(self._whole) for flags in self._flags]

    def _event(self, flags: int) -> bytes:
        room_version, depth, timestamp, (sender, key_id, pdu) = next(self._events)
        server = sender.partition(":")[2]
        digest = self._read_noise(form.HASH_BYTES) if flags & form.HASH_STORED else None
        signatures = pdu.pop("signatures", ...)
        if key_id is not None:
            signatures[server] = {key_id: to_base64(self._read_noise(form.SIGNATURE_BYTES))}
        pdu["sender"], pdu["depth"], pdu["origin_server_ts"] = sender, depth, timestamp
        self._restore_links(pdu, flags)
        if flags & form.ENCRYPTED:
            self._restore_ciphertext(pdu["content"])
        if flags & form.OWN_STATE_KEY:
            pdu["state_key"] = sender
        if flags & form.OWN_ORIGIN:
            pdu["origin"] = server
        if flags & form.HASH_COMPUTED:
            digest = sha256(encode_plain(pdu)).digest()
        if digest is not None:
            pdu["hashes"] = {"sha256": to_base64(digest)}
        self._last_id = event_id_of(pdu, room_version)
        self._met.append(self._last_id)
        if signatures is not ...:
            pdu["signatures"] = signatures
        return form.label(room_version, self._last_id) + encode_plain(pdu)

    def _restore_links(self, pdu: JsonObject, flags: int) -> None:
        number, met = self._next_number, self._met
        if flags & form.FOLLOWS:
            pdu["prev_events"] = [self._last_id]
        else:
            pdu["prev_events"] = [
                met[-back] if (back := number()) else self._meet(to_event_id)
                for _ in range(number())
            ]
        if not flags & form.SAME_AUTH:
            self._last_auth[pdu["sender"]] = [self._recall(to_event_id) for _ in range(number())]
        pdu["auth_events"] = self._last_auth[pdu["sender"]]

    def _restore_ciphertext(self, content: JsonObject) -> None:
        content["ciphertext"] = to_base64(self._read_noise(self._next_number()))
        for field in form.SESSION_FIELDS:
            if field in content:
                content[field] = self._recall(to_base64)

    def _recall(self, spell: Callable[[bytes], str]) -> str:
        return self._met[place - 1] if (place := self._next_number()) else self._meet(spell)

    def _meet(self, spell: Callable[[bytes], str]) -> str:
        self._met.append(spell(self._read_noise(form.HASH_BYTES)))
        return self._met[-1]


def running_sums(planes: list[bytes], count: int) -> Iterator[int]:
    return accumulate((n >> 1) ^ -(n & 1) for n in decode_numbers(planes, count))
