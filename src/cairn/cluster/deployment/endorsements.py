"""Proof that a list of keys is the cluster's own, for one who has not heard of a removal.

To them the removed machine still looks like any other, since it may have all of `secrets/`. So each
storage node has an *elector's key* in its `nodes/NAME`, which is never copied. Whenever the list or
the electors change, at least half of the last electors sign the new ones (`node.elector`).
Half, and no majority, since a cluster of two must be able to lose either node.
"""

import contextlib
from collections.abc import Iterable, Sequence
from hashlib import blake2b
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, write_whole
from cairn.cluster.directory import decode, encode
from cairn.cluster.roster import Trust
from cairn.storage.log import read_key

FROM_LEVEL = 8
ENDORSEMENTS_KEY = b"n/endorsements"


class Claim(msgspec.Struct, frozen=True, array_like=True):
    keys: bytes
    """A digest of the list. Empty before the first removal."""
    electors: list[bytes]
    needed: int
    """How many of those must sign a later claim."""


class Endorsement(msgspec.Struct, frozen=True, array_like=True):
    order: tuple[int, int]
    """The roster's version, and a count of endorsements."""
    claim: Claim
    signatures: list[tuple[bytes, bytes]] = []
    """Each with its signer's key."""

    def signed_text(self) -> bytes:
        return encode((self.order, self.claim))

    def signers(self) -> set[bytes]:
        found = set()
        for key, signature in self.signatures:
            with contextlib.suppress(InvalidSignature, ValueError):
                Ed25519PublicKey.from_public_bytes(key).verify(signature, self.signed_text())
                found.add(key)
        return found

    def follows(self, earlier: "Endorsement") -> bool:
        electors, needed = earlier.claim.electors, earlier.claim.needed
        return self.order > earlier.order and len(self.signers() & set(electors)) >= needed


def newest_proven(
    known: Endorsement, shown: Sequence[Endorsement], keys: bytes
) -> Endorsement | None:
    """The last that follows from `known`, or that itself, if it is for the list `keys`."""
    for each in shown:
        if each.follows(known):
            known = each
    return known if known.claim.keys == keys else None


def digest_keys(certificates: Iterable[x509.Certificate]) -> bytes:
    """Of the keys alone, as each process makes its own certificate for the cluster's authority."""
    form = serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
    keys = sorted(each.public_key().public_bytes(*form) for each in certificates)
    return blake2b(b"".join(keys), digest_size=32).digest()


def digest_trust(trust: Trust | None) -> bytes:
    return digest_keys(map(x509.load_der_x509_certificate, trust.certificates)) if trust else b""


def read_endorsements(home: Home) -> list[Endorsement]:
    """This machine's copy of the log's, which it needs when it cannot reach the log."""
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        return decode(_file(home).read_bytes(), type=list[Endorsement])
    return []


def keep_endorsements(home: Home, stored: bytes | None) -> None:
    with contextlib.suppress(OSError):  # The disk may be full, and the caller comes again.
        path = _file(home)
        if stored and not (path.exists() and path.read_bytes() == stored):
            write_whole(path, stored)


async def fetch_endorsements(access: Access) -> None:
    """For a command, whose machine may have no node to keep the copy fresh."""
    keep_endorsements(access.home, await read_key(access.log, ENDORSEMENTS_KEY))


def _file(home: Home) -> Path:
    return home.secrets / "endorsements"
