"""What two clusters agree on before anything is copied."""

import asyncio
import contextlib
from collections.abc import Callable
from hashlib import blake2b
from pathlib import Path

import msgspec
from humanfriendly import format_size

from cairn.cluster import directory
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import (
    MIN_EMBEDDED_BUDGET_BYTES,
    MIN_ETCD_NODE_BUDGET_BYTES,
)
from cairn.cluster.deployment.certificates import replacement_mark
from cairn.cluster.deployment.home import Charter, Home, SetupError
from cairn.cluster.directory import Tenure
from cairn.cluster.levels import parse_level
from cairn.move.cutover import Arrival, Handover, Refused, Swap
from cairn.move.partner import OLD_CLUSTER, Known, Partner, read_known
from cairn.move.state import carry_out, read_standing
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Log, read_key
from cairn.storage.vault.placement import spares

FORMAT_VERSION = 1
DEPARTURE_PORT, ARRIVAL_PORT = 5, 6
"""Offsets from a node's internal port."""
INVITATION_KEY, TERMS_KEY = b"v/invitation", b"v/terms"
MARK_KEY = b"v/mark"
"""The old cluster's `replacement_mark` when the invitation was stored."""
COMPARES_KEY = b"v/compares"
"""Present if the release that was paired never signs with a key that it finds in its directory."""
EPOCHS_PER_CLUSTER = 10**9
ENGINE_BYTES_PER_ARCHIVED_BYTE = 2
PAIRING_POLL_S = 0.2


class Invitation(msgspec.Struct, frozen=True):
    """All that it takes to move into a standby cluster."""

    format: int
    cluster_id: str
    secret: bytes
    addresses: list[str]
    roster_version: int = 0


class Farewell(msgspec.Struct, frozen=True):
    """What a retired node keeps on its own disk, so that it can forward without its log."""

    invitation: Invitation
    handover: Handover


class Size(msgspec.Struct, frozen=True):
    archived_bytes: int
    """Snapshots and segments, from which an engine is built."""
    blob_bytes: int
    reserved: dict[str, int] = {}
    """The part that is held in each class of the budget."""


class Terms(msgspec.Struct, frozen=True):
    format: int
    """The level of both clusters."""
    cluster_id: str
    server_name: str
    shard_count: int
    first_epoch: int
    """Past any epoch of the old cluster, so that no blob's name is used twice."""
    addresses: list[str]
    bytes_per_s: int


def addresses_of(charter: Charter, port: int) -> list[str]:
    return [node.address(port) for node in charter.roster.nodes]


def derive(home: Home, purpose: bytes) -> bytes:
    return blake2b(home.pairing_file.read_bytes(), digest_size=32, person=purpose).digest()


def _arrival_secret(home: Home, has_removed: bool, old: Known | None) -> bytes:
    """A removal from either cluster changes it, by something that the removed machine lacks."""
    try:
        secret = derive(home, b"channel")
        if has_removed:
            if not (home.admin_secret_file.exists() and home.admin_secret()):
                return b""
            secret = blake2b(home.admin_secret().encode(), digest_size=32, key=secret).digest()
        if old and old.keys.has_removed:
            key = derive(home, b"removal")
            secret = blake2b(secret + old.keys.certificates, digest_size=32, key=key).digest()
    except FileNotFoundError:
        return b""
    return secret


def old_partner(access: Access) -> Partner:
    """The cluster that moves, or has moved, to this one."""

    def secret(partner: Partner) -> bytes:
        return _arrival_secret(access.home, partner.own_keys().has_removed, partner.known)

    return Partner(access, OLD_CLUSTER, secret)


def new_partner(access: Access, invitation: Invitation, is_given: bool = False) -> Partner:
    """The cluster that made the invitation. `is_given`: the operator has just named it."""

    def secret(partner: Partner) -> bytes:
        theirs = partner.known.keys if partner.known and partner.known.keys.has_removed else None
        if is_given:
            is_void = theirs is not None and invitation.roster_version < theirs.roster_version
        else:
            is_void = theirs is not None or partner.own_keys().has_removed
        return b"" if is_void else invitation.secret

    name = blake2b(invitation.cluster_id.encode(), digest_size=8).hexdigest()
    return Partner(access, name, secret)


def arrival_addresses(home: Home) -> list[str]:
    charter = home.read_charter()
    if not charter.is_standby:
        raise SetupError(
            f"{home.path} is not empty: it holds a server of its own. "
            "Create the new cluster with --standby."
        )
    if not home.pairing_file.exists():
        raise SetupError(f"{home.path} has no pairing secret. Create a new standby cluster.")
    return addresses_of(charter, ARRIVAL_PORT)


def invite(home: Home) -> Invitation:
    addresses, charter = arrival_addresses(home), home.read_charter()
    roster = charter.roster
    if roster.revocation and not roster.revocation.is_shut_out:
        raise SetupError(
            "A machine that was removed from the new cluster still has its access. "
            f"Wait for that to end: see cairn status --dir {home.path}"
        )
    secret = _arrival_secret(home, roster.trust is not None, read_known(home, OLD_CLUSTER))
    if not secret:
        raise SetupError(
            f"After a removal, an invitation is made from {home.admin_secret_file}, which is empty "
            "or missing. Put the same new secret in that file on every node."
        )
    return Invitation(FORMAT_VERSION, charter.cluster_id, secret, addresses, roster.version)


def read_invitation(path: Path) -> Invitation:
    """From a standby cluster's directory, or from the file that `cairn move invite` made."""
    if not path.is_file():
        return invite(Home.around(path))
    try:
        invitation = msgspec.json.decode(path.read_text("utf-8-sig"), type=Invitation)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise SetupError(f"{path} is not an invitation ({error}).") from error
    if invitation.format != FORMAT_VERSION:
        raise SetupError(f"{path} is from another release. Run the same one on both clusters.")
    if not invitation.addresses or not all(
        address.rpartition(":")[2].isdigit() for address in invitation.addresses
    ):
        raise SetupError(f"{path} must list the new cluster's addresses, as HOST:PORT.")
    return invitation


def read_farewell(path: Path) -> Farewell:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=Farewell)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise SetupError(f"{path} is not a record of a handover ({error}).") from error


async def stored_invitation(log: Log) -> Invitation:
    if not (value := await read_key(log, INVITATION_KEY)):
        raise Unavailable("No move has begun")
    return directory.decode(value, type=Invitation)


async def is_invitation_void(access: Access) -> bool:
    """Whether the secrets were replaced since. Whoever had the old ones could read it."""
    return (await read_key(access.log, MARK_KEY) or b"") != replacement_mark(access.home)


async def stored_terms(log: Log) -> Terms | None:
    value = await read_key(log, TERMS_KEY)
    return directory.decode(value, type=Terms) if value else None


def data_bytes(size: Size, charter: Charter) -> int:
    """About what the vault and the engines of a cluster of this shape take to hold the data."""
    nodes = len(charter.roster.staying())
    vault = (size.archived_bytes + size.blob_bytes) * nodes // (nodes - spares(nodes))
    return vault + size.archived_bytes * ENGINE_BYTES_PER_ARCHIVED_BYTE * min(nodes, 2)


def needed_bytes(size: Size, charter: Charter) -> int:
    least = MIN_ETCD_NODE_BUDGET_BYTES if charter.has_etcd else MIN_EMBEDDED_BUDGET_BYTES
    return data_bytes(size, charter) + len(charter.roster.staying()) * least // 2


async def accept(
    access: Access, terms: Terms, size: Size, new_budget: int | None = None, is_import: bool = False
) -> None:
    """Bind this standby cluster to one old cluster for good. That one may offer again.

    A cluster that refuses keeps the budget that it had.
    """
    log, charter = access.log, access.charter
    stamp = await read_key(log, directory.LEVEL_KEY)
    if terms.format != (level := max(parse_level(stamp), charter.format)):
        raise Refused(
            f"The data is at level {terms.format}, and the new cluster at level {level}. "
            "Upgrade the cluster with the lower level, and run cairn upgrade finalize there."
        )
    heads, ensembles = await log.read([directory.HEAD_SPAN, directory.ENSEMBLE_SPAN])
    standing, earlier = await read_standing(log), await stored_terms(log)
    if not earlier and (heads or ensembles):
        raise Refused("The new cluster has records of its own. Erase it, and create a new standby.")
    if earlier and not (standing.is_arriving and earlier.cluster_id == terms.cluster_id):
        raise Refused(f"The new cluster is not empty: it holds data of {earlier.server_name}.")
    stored_budget = await read_key(log, directory.BUDGET_KEY)
    budget_bytes = new_budget or int(stored_budget or charter.budget_bytes)
    rows = [(directory.BUDGET_KEY, b"%d" % new_budget)] if new_budget else []
    if (needed := needed_bytes(size, charter)) > budget_bytes:
        raise Refused(
            f"The new cluster's budget of {format_size(budget_bytes)} is too small: "
            f"the data needs about {format_size(needed)} there."
        )
    if earlier:
        terms = msgspec.structs.replace(terms, first_epoch=earlier.first_epoch)
        await log.commit([Change(put=[*rows, (TERMS_KEY, directory.encode(terms))])])
        return
    free = directory.encode(Tenure(terms.first_epoch))
    rows += [(directory.tenure_key(index), free) for index in range(terms.shard_count)]
    rows += [(TERMS_KEY, directory.encode(terms)), (COMPARES_KEY, b"1")]
    arrival = Arrival(charter.cluster_id, is_import=is_import or msgspec.UNSET)
    if not await carry_out(log, Swap(None, arrival), rows, [(directory.LEVEL_KEY, stamp)]):
        await accept(access, terms, size, new_budget, is_import)


async def adopt_terms(access: Access) -> bool:
    """Whether this copy of the directory now has the server's name and number of shards.

    A standby is created with placeholders. A copy in which no node runs keeps them after the move.
    Only the log says whether it is paired, as its nodes' directories may have been emptied since.
    """
    await access.refresh()
    charter = access.charter
    if not charter.is_standby:
        return True
    if (terms := await stored_terms(access.log)) is None:
        return False
    is_same = (charter.server_name, charter.shard_count) == (terms.server_name, terms.shard_count)
    if charter.is_adopted and is_same:
        return True
    try:
        access.home.adopt(terms.server_name, terms.shard_count)
    except BlockingIOError as error:
        raise Unavailable("Another process is writing to the directory") from error
    await access.refresh()
    return True


async def await_pairing(access: Access, on_waiting: Callable[[], None]) -> None:
    """A standby cluster has no name and no shards until it is told those of the old one."""
    charter = access.charter
    if not charter.is_standby or access.home.farewell_file.exists():
        return
    on_waiting()
    while True:
        with contextlib.suppress(Unavailable):
            if await adopt_terms(access):
                return
        await asyncio.sleep(PAIRING_POLL_S)
