"""The one holder of the server's key on a front. Sign only what a shard has committed."""

from typing import NamedTuple

from cairn.cluster.client import Moved
from cairn.cluster.front import Front
from cairn.federation.key_store import Keys, PublicKey
from cairn.federation.own_keys import OwnKey, Rotation, key_in_use, own_keys, parse_rotations
from cairn.federation.settings import FederationSettings
from cairn.protocol.building import has_room_for_long_key_id
from cairn.protocol.canonical import JsonObject, encode_canonical
from cairn.protocol.events import Event, sign_event
from cairn.protocol.hashes import encode_pdu, reference_bytes
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import JOIN_AUTHORISER
from cairn.protocol.signing import SigningKey, decode_base64, sign_json, verify_signature
from cairn.protocol.versions import RoomVersion
from cairn.rooms.answers import COMPACTED_KEY, sign_answer


class _Adopted(NamedTuple):
    rotations: bytes | None
    keys: list[OwnKey]
    in_use: SigningKey
    short: SigningKey
    public: Keys


class Signer:
    def __init__(self, front: Front) -> None:
        self._cluster = front.cluster
        self._server_name = front.server_name
        self._first: SigningKey | None = SigningKey.from_text(
            front.server_name, front.key_file.read_text("utf-8-sig")
        )
        self._mark = encode_canonical(front.server_name) + b":{"
        """In the JSON of any event that has a signature in our name."""
        self._old_keys = front.settings.of(FederationSettings).old_keys
        self._adopted: _Adopted | None = None

    def forget_key(self) -> None:
        """The server has moved. From now on, whatever needs the key raises `Moved`."""
        self._first = self._adopted = None

    @property
    def key(self) -> SigningKey:
        """The newest key. It signs old events too, since a key's validity has no beginning."""
        return self._current().in_use

    def all_keys(self) -> list[OwnKey]:
        return self._current().keys

    def public_keys(self) -> Keys:
        """Every key that this server is known to have had. Do not change it."""
        return self._current().public

    def _public(self, keys: list[OwnKey], rotations: list[Rotation]) -> Keys:
        listed = {
            key_id: PublicKey(decode_base64(old.key) or b"", old.expired_ts)
            for key_id, old in self._old_keys.items()
        }
        retired = {name: PublicKey(*key) for r in rotations for name, key in r.retires.items()}
        held = {k.key_id: PublicKey(k.public_key, o.expires_ms) for o in keys for k in o.names}
        return listed | retired | held

    def _current(self) -> _Adopted:
        rotations = self._cluster.view.rotations
        if self._adopted is None or self._adopted.rotations != rotations:
            if self._first is None:
                raise Moved("The server has moved")
            keys = own_keys(self._first, parsed := parse_rotations(rotations))
            in_use = key_in_use(keys)
            short = next(own.names[-1] for own in keys if own.key is in_use)
            self._adopted = _Adopted(rotations, keys, in_use, short, self._public(keys, parsed))
        return self._adopted

    def sign_json(self, value: JsonObject) -> JsonObject:
        return sign_json(value, self.key)

    def pdu(self, event: Event, version: RoomVersion) -> bytes:
        """A stored event as other servers must see it: with our signature, if it is ours."""
        if self.vouches_for(event, version):
            return self.countersign(event, version)
        return self._without_forgeries(event, version)

    def countersign(self, event: Event, version: RoomVersion) -> bytes:
        """With one signature of ours, since an event leaves room for no more."""
        json, keys = event.json, self._current()
        if self._mark in json and self._server_name in (pdu := event.pdu()).get("signatures", ()):
            del pdu["signatures"][self._server_name]
            json = encode_pdu(pdu, version)
        fits = has_room_for_long_key_id(event, len(json), self._server_name)
        return sign_event(json, version, keys.in_use if fits else keys.short)

    def _without_forgeries(self, event: Event, version: RoomVersion) -> bytes:
        """Anyone can add a signature in our name to an event. Passing it on would lend it ours."""
        if self._mark not in event.json:
            return event.json
        pdu, name = event.pdu(), self._server_name
        if name not in pdu.get("signatures", ()):
            return event.json
        keys = {key_id: known.key for key_id, known in self.public_keys().items()}
        reference = reference_bytes(pdu, version)
        made = {
            key_id: signature
            for key_id, signature in pdu["signatures"].pop(name).items()
            if verify_signature(keys.get(key_id, b""), reference, signature)
        }
        if made:
            pdu["signatures"][name] = made
        return encode_pdu(pdu, version)

    def vouches_for(self, event: Event, version: RoomVersion) -> bool:
        """Whether we sent the event or authorised it. Nothing forged in our name is stored."""
        if server_of(event.sender) == self._server_name:
            return True
        if event.membership != "join" or not version.restricted_joins:
            return False
        if JOIN_AUTHORISER.encode() not in event.json:
            return False
        authoriser = event.content.get(JOIN_AUTHORISER)
        return isinstance(authoriser, str) and server_of(authoriser) == self._server_name

    def compacted(self, statement: JsonObject) -> JsonObject:
        """The top-level key to add to a 404 or a short list. The checkpoint is signed too."""
        return {COMPACTED_KEY: sign_answer(statement, self.key)}
