"""Taking a room's own servers' word for a key that its owner no longer supplies.

Whoever can name a key can sign as its owner. So such a key is taken only if the operator has
chosen to have no notary, only for an event in the state at our join, whose sender decides that
state anyway, and never against the word of its owner. It proves that state and the history before
it, and nothing that reaches us in any other way. The default notary's word for a key that a running
server has dropped proves just as little.
`journal/keys-of-dead-servers.md` says what this trusts.
"""

import asyncio
import logging
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from itertools import compress, islice

from cairn.cluster.front import Front
from cairn.federation.errors import RemoteError
from cairn.federation.key_store import (
    Keys,
    PublicKey,
    decode_keys,
    read_keys,
    stored_keys,
    valid_key,
)
from cairn.federation.keyring import QUERY_URI, SERVER_KEYS, KeyAnswer, Keyring, key_query
from cairn.federation.outside import remote
from cairn.federation.settings import FederationSettings
from cairn.federation.verify.front.inquiry import Inquiry
from cairn.federation.verify.shard.room_keys import (
    MAX_WITNESSES,
    Standing,
    note_objectors,
    objectors_to,
    room_keys,
    room_keys_for,
    standing_in,
    take_room_keys,
)
from cairn.protocol.events import Event
from cairn.protocol.parsing import UnverifiedEvent
from cairn.protocol.signing import encode_base64
from cairn.runtime import clock
from cairn.runtime.backoff import Backoff
from cairn.runtime.cache import Cache
from cairn.runtime.paced_work import PacedWork

logger = logging.getLogger(__name__)

ROOM_FIELD = "coop.kettleworth.room_id"
SERVERS_PER_QUERY = 100
QUERY_TIMEOUT_S = 30.0
"""A witness that lacks one of the keys tries its owner before it answers."""
GRACE_S = 1.0
"""How long the other witnesses are awaited, once each event has a key."""
MAX_ANSWER_BYTES = 4 << 20
MAX_ASKED_AT_ONCE = 24
MAX_LEADERS_ASKED = 32
BETWEEN_SEARCHES = Backoff(1.0, 20.0)

Signed = tuple[str, UnverifiedEvent]
"""A server, and an event that needs its key."""
_Offers = dict[tuple[str, bytes], tuple[int, set[str]]]
"""By ID and key: until when it is valid, and who says so."""


@dataclass(frozen=True, slots=True)
class Provenance:
    """Says that some events are from before our join, so that the room's keys may prove them."""

    source: str = ""
    """The server that gave them, if that is known."""
    is_state: bool = True
    """They are the state at that join. Only for those are keys looked for."""
    join: Event | None = None
    """Set while the join is under way."""
    others: Sequence[str] = ()
    """Servers to ask, for a room that does not know its own yet."""


HISTORY = Provenance(is_state=False)


class Witnesses:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._keyring = front.service(Keyring)
        self._keys: Cache[tuple[str, str], Keys] = Cache(SERVER_KEYS)
        self._unheard: Cache[tuple[str, str, frozenset[str]], bool] = Cache(SERVER_KEYS)
        self._searches = PacedWork(BETWEEN_SEARCHES)

    def cached(self, room_id: str, server: str, key_id: str, valid_at_ms: int) -> bytes | None:
        return valid_key(self._keys.get((room_id, server)), key_id, valid_at_ms)

    async def load(self, room_id: str, servers: Collection[str]) -> None:
        """Bring in the keys that the room has taken already."""
        found = await self._front.cluster.call(room_keys, room_id, list(servers))
        for server, keys in found.items():
            self._keys[room_id, server] = keys

    async def find(
        self,
        room_id: str,
        samples: Sequence[Signed],
        provenance: Provenance,
        patience_s: float | None,
    ) -> bool:
        """Look for the keys of these events. False if the search is unfinished, or is resting."""
        if self._keyring.spares_notaries:
            asking = (self._ask_notaries(room_id, *sample, patience_s) for sample in samples)
            return all(await asyncio.gather(*asking))
        if not self._front.settings.of(FederationSettings).takes_keys_from_rooms:
            return True
        standing = await self._front.cluster.call(standing_in, room_id)
        control_id = provenance.join.event_id if provenance.join else standing.create_id
        inquiry = Inquiry(self._front, room_id, control_id, provenance.join)

        async def search(part: Sequence[Signed]) -> bool | None:
            needs = frozenset(need for _, event in part for need in event.needs)
            key = room_id, provenance.source, control_id, needs
            return await self._searches.run(
                key, lambda: self._search(room_id, part, provenance, standing, inquiry), patience_s
            )

        parts = range(0, len(samples), SERVERS_PER_QUERY)
        outcomes = [search(samples[start : start + SERVERS_PER_QUERY]) for start in parts]
        return None not in await asyncio.gather(*outcomes)

    async def testify(
        self, room_id: str, origin: str, servers: Collection[str]
    ) -> dict[str, dict[str, tuple[str, int]]]:
        """Our own answer as a witness: the keys with which we verify this room's events."""
        call, asked = self._front.cluster.call, list(islice(servers, SERVERS_PER_QUERY))
        taken = await call(room_keys_for, room_id, origin, asked)
        stored = await asyncio.gather(*(call(stored_keys, server) for server in asked))
        return {
            server: {name: (encode_base64(k.key), k.valid_until_ms) for name, k in known.items()}
            for server, keys in zip(asked, stored, strict=True)
            if (known := keys | taken.get(server, {}))
        }

    async def _ask_notaries(
        self, room_id: str, server: str, event: UnverifiedEvent, patience_s: float | None
    ) -> bool:
        """Whether they have just answered. The keyring itself asks them about a silent server."""
        key_ids = frozenset(key_id for signer, key_id in event.needs if signer == server)
        need = key_ids, min(event.key_valid_at_ms, clock.now_ms())
        question, unheard = (room_id, server, key_ids), self._unheard

        async def search() -> bool:
            unheard.pop(question)
            for notary in self._keyring.notaries:
                if (keys := await self._keyring.vouched_by(notary, server, need)) is None:
                    unheard[question] = True
                for key_id, key in (keys or {}).items():
                    if event.is_signed_with(server, key_id, key.key):
                        await self._take(room_id, server, key_id, key.key, key.valid_until_ms)
                        return True
            return False

        if self._keyring.is_silent(server) or server in self._keyring.notaries:
            return True
        outcome = await self._searches.run(question, search, patience_s)
        return outcome is not None and question not in unheard

    async def _take(
        self, room_id: str, server: str, key_id: str, key: bytes, until_ms: int
    ) -> None:
        keys = {key_id: PublicKey(key, min(until_ms, clock.now_ms()))}
        await self._front.cluster.call(take_room_keys, room_id, server, keys)
        await self.load(room_id, [server])

    async def _search(
        self,
        room_id: str,
        samples: Sequence[Signed],
        provenance: Provenance,
        standing: Standing,
        inquiry: Inquiry,
    ) -> bool:
        call = self._front.cluster.call
        named = [provenance.source, *standing.witnesses, *provenance.others]
        useless = {"", self._front.server_name, *filter(self._keyring.is_silent, named[1:])}
        if len(owners := {server for server, _ in samples}) == 1:
            useless |= owners
        witnesses = [server for server in dict.fromkeys(named) if server not in useless]
        del witnesses[1 + MAX_WITNESSES :]
        offers = await self._collect(room_id, witnesses, samples)
        leaders, gone = (set(), set()) if provenance.join else await self._leaders(standing)
        voters = set(witnesses) if provenance.join else {*witnesses, *standing.witnesses} - gone

        async def keeps_its_say(server: str) -> bool:
            """For a server that gave no verdict: whether it may yet give one."""
            if inquiry.is_outsider(server):
                return False
            if provenance.join:  # A member waits, and cannot do so for a day.
                return await self._keyring.has_answered_lately(server)
            return not await self._keyring.is_gone(server)

        async def vote_of(server: str, verdict: bool | None, has_objected: bool) -> int:
            """An objection stands until its server backs the event, even if that has left."""
            if verdict:
                return int(server in voters)
            if verdict is False or has_objected:
                return -1
            if provenance.join:  # The join's server could have left any witness unnamed.
                return 0
            return -1 if not leaders or await keeps_its_say(server) else 0

        async def is_upheld(owner: str, event: UnverifiedEvent, backers: set[str]) -> bool:
            if verdict := owner in backers or await inquiry.backs(owner, event, owner):
                return True
            if verdict is False:
                await call(note_objectors, room_id, owner, [owner])
                return False
            objectors = await call(objectors_to, room_id, owner)
            if owner in objectors or await keeps_its_say(owner):
                return False
            # After the join, whoever offers a key can choose a moment at which others are away.
            # So it takes the leaders' word, and those who are away count against.
            if leaders and backers.isdisjoint(leaders):
                return False
            others = sorted({*voters, *objectors} - backers - {owner})
            if len(backers) > len(others):
                return True
            verdicts: list[bool | None] = []
            for at in range(0, len(others), MAX_ASKED_AT_ONCE):
                asked = others[at : at + MAX_ASKED_AT_ONCE]
                verdicts += await asyncio.gather(*(inquiry.backs(s, event, owner) for s in asked))
            heard = list(zip(others, verdicts, strict=True))
            votes = await asyncio.gather(*(vote_of(s, said, s in objectors) for s, said in heard))
            if len(backers) + sum(votes) > 0:
                return True
            await call(note_objectors, room_id, owner, [s for s, said in heard if said is False])
            return False

        async def take(server: str, event: UnverifiedEvent, offered: _Offers) -> bool:
            for (key_id, key), (until_ms, vouchers) in offered.items():
                if await is_upheld(server, event, (vouchers | {provenance.source}) - {""}):
                    await self._take(room_id, server, key_id, key, until_ms)
                    return True
            return False

        taking = [take(*sample, offered) for sample, offered in zip(samples, offers, strict=True)]
        return all(await asyncio.gather(*taking))

    async def _leaders(self, standing: Standing) -> tuple[set[str], set[str]]:
        """The other servers of the highest rank that has any left, and those found to be gone."""
        ranks, gone = dict(standing.ranks), set[str]()
        ranks.pop(self._front.server_name, None)
        for rank in sorted(set(ranks.values()), reverse=True):
            servers = [server for server in ranks if ranks[server] == rank]
            asked = servers[: MAX_LEADERS_ASKED - len(gone)]
            gone.update(compress(asked, await asyncio.gather(*map(self._keyring.is_gone, asked))))
            if leaders := set(servers) - gone:
                return leaders, gone
        return set(), gone

    async def _collect(
        self, room_id: str, witnesses: list[str], samples: Sequence[Signed]
    ) -> list[_Offers]:
        """For each event, the keys that fit its signature."""
        offers: list[_Offers] = [{} for _ in samples]
        asking = {asyncio.create_task(self._ask(w, room_id, samples)): w for w in witnesses}
        deadline_s = None
        try:
            while asking and (deadline_s is None or clock.monotonic_s() < deadline_s):
                timeout_s = deadline_s and deadline_s - clock.monotonic_s()
                done, _ = await asyncio.wait(
                    asking, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    _note_offers(asking.pop(task), task.result(), samples, offers)
                if deadline_s is None and all(offers):
                    deadline_s = clock.monotonic_s() + GRACE_S
        finally:
            for task in asking:
                task.cancel()
        return offers

    async def _ask(
        self, witness: str, room_id: str, samples: Sequence[Signed]
    ) -> list[tuple[str, Keys]]:
        """TLS says who answers, so its signature on each document would add nothing."""
        needs: dict[str, tuple[set[str], int]] = {}
        for server, event in samples:
            key_ids, at_ms = needs.get(server, (set(), 0))
            key_ids |= {key_id for signer, key_id in event.needs if signer == server}
            needs[server] = key_ids, max(at_ms, min(event.key_valid_at_ms, clock.now_ms()))
        try:
            answer = await remote(self._front).call(
                witness,
                "POST",
                QUERY_URI,
                KeyAnswer,
                key_query(needs) | {ROOM_FIELD: room_id},
                timeout_s=QUERY_TIMEOUT_S,
                limit=MAX_ANSWER_BYTES,
            )
        except RemoteError as error:
            logger.info("%s gave no keys for %s: %s", witness, room_id, error.message)
            return []
        found = [(s, decode_keys(keys)) for s, keys in answer.room_keys.items() if s in needs]
        for document in answer.server_keys[: 4 * len(samples)]:
            if isinstance(name := document.get("server_name"), str) and name in needs:
                found.append((name, read_keys(document, name, clock.now_ms())))
        return found


def _note_offers(
    witness: str, found: list[tuple[str, Keys]], samples: Sequence[Signed], offers: list[_Offers]
) -> None:
    for (server, event), offered in zip(samples, offers, strict=True):
        for key_id, key in (
            item for name, keys in found if name == server for item in keys.items()
        ):
            is_valid = key.valid_until_ms >= event.key_valid_at_ms
            if is_valid and event.is_signed_with(server, key_id, key.key):
                until_ms, vouchers = offered.get((key_id, key.key), (0, set()))
                offered[key_id, key.key] = max(until_ms, key.valid_until_ms), vouchers | {witness}
