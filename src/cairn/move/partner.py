"""How each cluster of a move knows the other's machines, so that a removed one is shut out.

The pairing secret introduces the clusters, and they exchange the lists of keys that open their own
internal ports. Only public halves travel. A machine's new key is signed by its last, so after a
removal the other cluster still recognises the machines that stay, and takes the new list from them.
It recognises the removed machine too, so that list must be endorsed (`deployment.endorsements`).
A removal from either cluster also voids the pairing secret, which the removed machine had.
"""

import asyncio
import contextlib
import ssl
from collections.abc import Callable
from dataclasses import replace
from datetime import UTC, datetime
from hashlib import blake2b

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import Credentials, lineage
from cairn.cluster.deployment.endorsements import (
    Endorsement,
    digest_keys,
    newest_proven,
    read_endorsements,
)
from cairn.cluster.deployment.home import Home, SetupError, write_whole
from cairn.net.rpc.peers import remote
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, read_key

FOLLOW_INTERVAL_S, SYNC_INTERVAL_S = 0.5, 1.0
OLD_CLUSTER = "old"
_PEM = serialization.Encoding.PEM


class KeyList(msgspec.Struct, frozen=True, omit_defaults=True):
    cluster_id: str
    roster_version: int
    certificates: bytes
    has_removed: bool
    endorsements: list[Endorsement] = []
    """Of the other cluster's, only the last is kept."""

    def claimed(self) -> bytes:
        """As an endorsement names this list."""
        return _digest(self.certificates) if self.has_removed else b""


class Known(msgspec.Struct, frozen=True):
    keys: KeyList
    pairing: int = 0
    """Rises with each `cairn move start`, as a roster's version falls if disks are put back."""


def _rank(known: Known | None) -> tuple[int, int, list[tuple[int, int]]]:
    if known is None:
        return -1, 0, []
    return known.pairing, known.keys.roster_version, _orders(known.keys)


def _orders(keys: KeyList) -> list[tuple[int, int]]:
    return [each.order for each in keys.endorsements[-1:]]


def _as_kept(keys: KeyList) -> KeyList:
    return msgspec.structs.replace(keys, endorsements=keys.endorsements[-1:])


def read_known(home: Home, name: str) -> Known | None:
    """This machine's copy of a list, with which a retired cluster forwards without its log."""
    try:
        return msgspec.json.decode((home.secrets / f"partner-{name}.json").read_bytes(), type=Known)
    except (FileNotFoundError, msgspec.DecodeError):
        return None


class Partner:
    """The other cluster, as one process knows it."""

    def __init__(self, access: Access, name: str, secret: Callable[["Partner"], bytes]) -> None:
        self.known = read_known(access.home, name)
        self.is_current = False
        """False until the log has been read, as this machine may have missed a removal."""
        self.on_removal: list[Callable[[], None]] = []
        self._access, self._name, self._secret = access, name, secret
        self._contexts: dict[bool, tuple[Credentials, ssl.SSLContext]] = {}
        self._saving = asyncio.Lock()
        self._removals = self._seen_removals()

    def secret(self) -> bytes:
        """Empty if no secret opens the channel any more."""
        return self._secret(self)

    def own_keys(self) -> KeyList:
        charter, trusted = self._access.charter, self._access.credentials().authority
        roster = charter.roster
        return KeyList(charter.cluster_id, roster.version, trusted, roster.trust is not None)

    def shown_keys(self) -> KeyList:
        """With their proof, for the other cluster."""
        proof = read_endorsements(self._access.home)
        return msgspec.structs.replace(self.own_keys(), endorsements=proof)

    def context(self, *, by_keys: bool, is_server: bool) -> ssl.SSLContext | None:
        """None if the clusters cannot recognise each other in that way."""
        if not by_keys:
            secret = self.secret()
            return secret_context(secret, is_server=is_server) if secret else None
        if self.known is None:
            return None
        own = replace(self._access.credentials(), authority=self.known.keys.certificates)
        if is_server not in self._contexts or self._contexts[is_server][0] != own:
            whole = replace(own, certificate=own.certificate + lineage(self._access.home))
            self._contexts[is_server] = own, whole.context(is_server=is_server)
        return self._contexts[is_server][1]

    def trusts(self, keys: KeyList) -> bool:
        known = self.known
        return known is not None and _digest(known.keys.certificates) == _digest(keys.certificates)

    async def learn(self, keys: KeyList) -> None:
        """Take up a list from a machine that has been recognised, if it is newer and proven."""
        if (known := self.known) is None:
            await self._keep(Known(_as_kept(keys)))
            return
        if keys.cluster_id != (old := known.keys).cluster_id:
            return
        proof, version = keys.endorsements[-1:], keys.roster_version
        if old.endorsements:
            proven = newest_proven(old.endorsements[-1], keys.endorsements, keys.claimed())
            if proven is None or not (keys.has_removed or self.trusts(keys)):
                return
            proof, version = [proven], max(proven.order[0], old.roster_version)
        if self.trusts(keys):
            new = msgspec.structs.replace(old, endorsements=proof)
        else:
            new = msgspec.structs.replace(keys, roster_version=version, endorsements=proof)
        if new != old:
            await self._keep(Known(new, known.pairing))

    async def pair(self, keys: KeyList) -> None:
        """Take up a list in place of any other, for the whole cluster."""
        await self.sync()
        if not self.trusts(keys) or _orders(keys) < _rank(self.known)[2]:
            await self._keep(Known(_as_kept(keys), max(now_ms(), _rank(self.known)[0] + 1)))
            await self.sync()

    async def sync(self) -> None:
        """Leave the newer list both here and in the log."""
        log, key = self._access.log, f"v/partner/{self._name}".encode()
        stored = await read_key(log, key)
        logged = msgspec.json.decode(stored, type=Known) if stored else None
        await self._keep(logged)
        self.is_current = True
        if _rank(self.known) > _rank(logged):
            change = Change([(key, stored)], [(key, msgspec.json.encode(self.known))])
            if not (await log.commit([change]))[0]:
                raise Unavailable("Another process has stored the other cluster's keys")

    async def follow(self) -> None:
        """After a removal from either cluster, have every connection made again. Needs no log."""
        with contextlib.suppress(SetupError, OSError):  # The supervisor reports a lost directory.
            await self._access.refresh()
        self.known = max(self.known, read_known(self._access.home, self._name), key=_rank)
        before, self._removals = self._removals, self._seen_removals()
        if self._removals != before:
            for callback in self.on_removal:
                callback()

    def _seen_removals(self) -> object:
        lists = [self.own_keys(), *([self.known.keys] if self.known else [])]
        drawn = [keys.certificates for keys in lists if keys.has_removed]
        return drawn and (drawn, self.secret())

    async def _keep(self, known: Known | None) -> None:
        home = self._access.home
        async with self._saving:
            saved = read_known(home, self._name)
            self.known = max(self.known, saved, known, key=_rank)
            if _rank(self.known) > _rank(saved):
                path = home.secrets / f"partner-{self._name}.json"
                with contextlib.suppress(OSError):  # The next `sync` tries again.
                    await asyncio.to_thread(write_whole, path, msgspec.json.encode(self.known))


@remote("move.exchange_keys")
async def exchange_keys(partner: Partner, keys: KeyList | None) -> KeyList:
    if keys:
        await partner.learn(keys)
        if keys.has_removed and not partner.trusts(keys):
            raise Unavailable("The caller's cluster is known here by other keys")
    return partner.shown_keys()


@remote("move.introduce")
async def introduce(partner: Partner, keys: KeyList) -> None:
    await partner.pair(keys)


def secret_context(secret: bytes, *, is_server: bool) -> ssl.SSLContext:
    """Each end derives the same key, and trusts nothing else."""
    key = Ed25519PrivateKey.from_private_bytes(blake2b(secret, digest_size=32).digest())
    name = x509.Name.from_rfc4514_string("CN=Cairn move")
    days = datetime(2000, 1, 1, tzinfo=UTC), datetime(2200, 1, 1, tzinfo=UTC)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *days)
    certificate = builder.sign(key, None).public_bytes(_PEM)
    private = key.private_bytes(
        _PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return Credentials(certificate, certificate, private).context(is_server=is_server)


def _digest(certificates: bytes) -> bytes:
    return digest_keys(x509.load_pem_x509_certificates(certificates))
