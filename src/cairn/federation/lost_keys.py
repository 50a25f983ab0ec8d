"""Keys of ours that are newer than the backup from which the server was restored.

Other servers hold events that they signed. Each is learned from its ID when such an event comes
back, or from a peer's copy of our key document. It is published from then on, for servers that get
those events later.
"""

import asyncio

import msgspec

from cairn.cluster.front import Front, standing
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.federation.errors import RemoteError
from cairn.federation.key_store import Keys, PublicKey
from cairn.federation.outside import remote
from cairn.federation.own_keys import OVERLAP_MS, public_key_in
from cairn.federation.signer import Signer
from cairn.protocol.canonical import JsonObject
from cairn.protocol.signing import short_key_id

MAX_PUBLISHED = 256
"""With both names of each, they take a quarter of the largest key document that Cairn reads."""
SHARE_INTERVAL_S = 2.0
ASKING_PATIENCE_S, MAX_ANSWER_BYTES = 10.0, 256 << 10

LOST_KEYS = Records(
    217, "keys that a restore lost", list[str], Retention(Keep.FLOOR, "One row, of up to 256 IDs.")
)


class _Document(msgspec.Struct):
    verify_keys: JsonObject = {}
    old_verify_keys: JsonObject = {}


class _Documents(msgspec.Struct):
    server_keys: list[_Document] = []


@standing
class LostKeys:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._signer = front.service(Signer)
        self._seen: list[str] = []
        self._published: tuple[object, Keys] = None, {}
        front.tasks.repeat(self._share, SHARE_INTERVAL_S)

    def find(self, key_id: str) -> Keys:
        """For an ID that is not among the server's present keys."""
        found = self._keys([key_id])
        if found and key_id not in self._seen and len(self._seen) < MAX_PUBLISHED:
            self._seen.append(key_id)
        return found or self.seen()

    async def ask(self, server: str) -> None:
        """An earlier release's largest events are signed under a short ID, which holds no key.

        Only IDs are taken from the answer, and they prove themselves, so any server may be asked.
        """
        try:
            answer = await remote(self._front).call(
                server,
                "POST",
                "/_matrix/key/v2/query",
                _Documents,
                {"server_keys": {self._front.server_name: {}}},
                timeout_s=ASKING_PATIENCE_S,
                limit=MAX_ANSWER_BYTES,
                is_shared=True,
            )
        except RemoteError:
            return
        known = len(self._seen)
        for document in answer.server_keys:
            for key_id in document.verify_keys | document.old_verify_keys:
                if key_id not in self._signer.public_keys():
                    self.find(key_id)
        if len(self._seen) > known:
            await self._share()
            await asyncio.sleep(SHARE_INTERVAL_S)  # Any front may be the one to verify the event.

    def seen(self) -> Keys:
        """Each under its short ID too, which says nothing by itself."""
        # Anyone can ask for these, and each takes a while to check.
        if (basis := (tuple(self._seen), self.restored_ms())) != self._published[0]:
            keys = self._keys(self._seen)
            self._published = basis, keys | {short_key_id(name): k for name, k in keys.items()}
        return self._published[1]

    def _keys(self, key_ids: list[str]) -> Keys:
        """None was in use after the last restore, and without one, none is lost."""
        if not (restored_ms := self.restored_ms()):
            return {}
        first = self._signer.all_keys()[0].key
        named = {key_id: public_key_in(key_id, first) for key_id in key_ids}
        return {name: PublicKey(k, restored_ms + OVERLAP_MS) for name, k in named.items() if k}

    def restored_ms(self) -> int:
        """When the server first served after its last restore, or 0."""
        restores = (own.began_ms or 0 for own in self._signer.all_keys() if own.follows_restore)
        return max(restores, default=0)

    async def _share(self) -> None:
        if self.restored_ms():
            front = self._front
            shared = await front.cluster.call(add_lost_keys, front.server_name, list(self._seen))
            self._seen = _joined(shared, self._seen)


@operation("federation.add_lost_keys")
def add_lost_keys(shard: Shard, server_name: str, key_ids: list[str]) -> list[str]:
    known = LOST_KEYS.get(shard) or []
    if (joined := _joined(known, key_ids)) != known:
        LOST_KEYS.put(shard, value=joined)
    return joined


def _joined(earlier: list[str], later: list[str]) -> list[str]:
    return list(dict.fromkeys([*earlier, *later]))[:MAX_PUBLISHED]
