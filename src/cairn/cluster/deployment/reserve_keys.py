"""Keys with which a node comes back if a machine was shut out while it was down.

All of `secrets/` may have been copied to the removed machine. So each node also keeps a *reserve
key* in its own `nodes/NAME/`, which is never copied, and puts the public half in the log. The key
opens nothing until a revocation lists it in place of one that the node would have drawn.

A node that has never run gets its first with its export, and replaces that once it has joined.
"""

import asyncio
import contextlib
import dataclasses
import secrets
import socket
import ssl
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import msgspec

from cairn.cluster.deployment import certificates
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import Credentials
from cairn.cluster.deployment.endorsements import (
    Endorsement,
    digest_trust,
    newest_proven,
    read_endorsements,
)
from cairn.cluster.deployment.home import Home, write_whole
from cairn.cluster.directory import decode, encode
from cairn.cluster.roster import NodeEntry, Roster, Trust
from cairn.net.rpc.peers import Dialer, remote, split_address
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Log, read_key, read_keys

PROVISIONAL = "provisional-"
"""Begins the admin secret of a machine that has yet to fetch the others'."""
EXPORTED = "reserve-of-{}.pem"
ASKING_TIMEOUT_S = 10.0
"""For two handshakes and three calls."""


class Reserve(msgspec.Struct, frozen=True):
    generation: int
    """The node's."""
    drawn_under: str
    """The name of the keys that were trusted then."""
    certificate: bytes
    exported_by: list[str] | None = None
    """If it came with an export: the nodes on whose machine that was written."""
    usable_at_ms: int = 0
    """Only 0.7.0 sets or heeds this."""

    def is_safe_from(self, node: str, revoked: list[str]) -> bool:
        holders = [node] if self.exported_by is None else self.exported_by
        return set(holders).isdisjoint(revoked)


class _NotEndorsed(Unavailable):
    pass


def _row_key(node: str) -> bytes:
    return f"n/reserve/{node}".encode()


def _files(home: Home, node: str) -> list[Path]:
    own, exported = (home.nodes / node).glob("reserve-*.pem"), home.path.glob(EXPORTED.format(node))
    return sorted([*own, *exported])


async def reserve_for_export(access: Access, name: str) -> bytes:
    """The contents of a key's file. Empty if the node has a key of its own, or can have none."""
    home, roster = access.home, access.charter.roster
    trusted = certificates.key_names(home, roster).trusted
    if not (_can_draw(access, trusted) and (node := roster.find(name))):
        return b""
    stored = await read_key(access.log, key := _row_key(name))
    old = decode(stored, type=Reserve) if stored else None
    if old and old.generation == node.generation and old.exported_by is None:
        return b""
    pem = certificates.next_key(home, roster)
    here = [each.name for each in roster.startable() if _files(home, each.name)]
    row = Reserve(node.generation, trusted, certificates.public_half(pem), here)
    (is_stored,) = await access.log.commit([Change([(key, stored)], [(key, encode(row))])])
    return pem if is_stored else b""


def _can_draw(access: Access, trusted: str) -> bool:
    return not access.charter.is_local and certificates.has_key(access.home, trusted)


async def register_reserve(access: Access, node: NodeEntry) -> None:
    """A key that was listed has gone to `secrets/`, so each list has a reserve of its own."""
    home, roster = access.home, access.charter.roster
    trusted = certificates.key_names(home, roster).trusted
    if not _can_draw(access, trusted):
        return
    path, key = home.nodes / node.name / f"reserve-{trusted}.pem", _row_key(node.name)
    if not (pem := _read(path)):
        await asyncio.to_thread(write_whole, path, pem := certificates.next_key(home, roster))
    stored = await read_key(access.log, key)
    old = decode(stored, type=Reserve) if stored else None
    is_current = old is not None and old.generation == node.generation
    if not (old and is_current and certificates.lists_key(Trust("", [old.certificate]), pem)):
        row = encode(Reserve(node.generation, trusted, certificates.public_half(pem)))
        if not (await access.log.commit([Change([(key, stored)], [(key, row)])]))[0]:
            raise Unavailable("The reserve key was changed meanwhile")
    if roster.revocation is None:  # Otherwise an earlier one may be about to be listed.
        for earlier in set(_files(home, node.name)) - {path}:
            earlier.unlink()


async def forget_reserves(log: Log, nodes: Iterable[str]) -> None:
    await log.commit([Change(delete=[(key, key + b"\0") for key in map(_row_key, nodes)])])


async def usable_reserves(access: Access, roster: Roster) -> dict[str, bytes]:
    """By node, the certificates of those that the present revocation can go on without.

    It is empty for an evicted node that has none. That holds no data, and may never return.
    """
    if (revocation := roster.revocation) is None:
        return {}
    nodes = roster.startable()
    rows = await read_keys(access.log, *(_row_key(node.name) for node in nodes))
    listed = roster.trust if roster.trust and roster.trust.name == revocation.trust.name else None
    found = {n.name: b"" for n in nodes if roster.find_evicted(n.name)}
    for node, row in zip(nodes, rows, strict=True):
        if row and (reserve := decode(row, type=Reserve)).generation == node.generation:
            if not reserve.is_safe_from(node.name, revocation.nodes):
                continue
            is_in_force = certificates.is_in_force(access.home, Trust(reserve.drawn_under))
            if is_in_force and (listed is None or reserve.certificate in listed.certificates):
                found[node.name] = reserve.certificate
    return found


def take_up_reserve(home: Home, node: str, roster: Roster) -> bool:
    """Make it the machine's key, if the roster lists it and no other. The node must then restart.

    `BlockingIOError` means "try again".
    """
    trust = roster.trust
    if trust is None or not certificates.is_in_force(home, trust):
        return False
    for pem in filter(None, map(_read, _files(home, node))):
        if certificates.lists_key(trust, pem):
            is_new = not certificates.lists_machine(home, trust)
            if is_new:
                use_provisional_secret(home)
                certificates.install_key(home, trust, pem)
            own = (charter := home.read_charter()).roster
            if is_behind := own.version < roster.version and own.trust != trust:
                home.remember(roster, charter.budget_bytes)
            return is_new or is_behind
    return False


def use_provisional_secret(home: Home) -> None:
    home.replace_admin_secret(PROVISIONAL + secrets.token_urlsafe(32))


async def come_back(home: Home, node: str) -> bool:
    """Ask the others for their roster, with each reserve key, and take up one that it lists.

    `Unavailable` means "try again", as a new list is endorsed a moment after it takes effect.
    """
    roster, known = home.read_charter().roster, read_endorsements(home)
    heard: list[Roster] = []
    unproven: list[_NotEndorsed] = []

    async def ask(credentials: Credentials, other: NodeEntry) -> None:
        with contextlib.suppress(Unavailable, MatrixError, TimeoutError, ValueError):
            async with asyncio.timeout(ASKING_TIMEOUT_S):
                try:
                    heard.append(await _read_proven_roster(credentials, other, known))
                except _NotEndorsed as doubt:
                    unproven.append(doubt)

    for pem in filter(None, map(_read, _files(home, node))):
        credentials = certificates.issue(home, roster=roster, machine_key=pem)
        await asyncio.gather(*[ask(credentials, n) for n in roster.nodes if n.name != node])
    if unproven and not heard:
        raise unproven[0]
    if not heard:
        return False
    # Before level 8 nothing is endorsed, and the removed machine looks like one of them.
    votes = Counter(encode(each.trust) for each in heard)
    best = max(heard, key=lambda each: (votes[encode(each.trust)], each.version))
    try:
        return await asyncio.to_thread(take_up_reserve, home, node, best)
    except BlockingIOError as error:
        raise Unavailable("Another process is writing to the directory") from error


async def _read_roster_at(credentials: Credentials, node: NodeEntry) -> Roster:
    tls = credentials.context(is_server=False, checks_host=True)
    with contextlib.closing(Dialer(tls)) as dialer:
        return await dialer.call(node.address(), read_roster)


async def _read_proven_roster(
    credentials: Credentials, node: NodeEntry, known: list[Endorsement]
) -> Roster:
    """The list comes from whoever answers, and proves itself. The node must then be on it."""
    if not known:
        return await _read_roster_at(credentials, node)
    tls = credentials.context(is_server=False)
    tls.verify_mode = ssl.CERT_NONE
    with contextlib.closing(Dialer(tls)) as dialer:
        trust = (await dialer.call(node.address(), read_roster)).trust
        shown = await dialer.call(node.address(), show_endorsements)
    if trust is None:
        raise Unavailable("No machine has been shut out")
    if newest_proven(known[-1], shown, digest_trust(trust)):
        listed = "".join(map(ssl.DER_cert_to_PEM_cert, trust.certificates)).encode()
        roster = await _read_roster_at(dataclasses.replace(credentials, authority=listed), node)
        if roster.trust == trust:
            return roster
    raise _NotEndorsed(f"{node.name} has no endorsed list of keys")


async def is_refused_by(home: Home, node: str, other: NodeEntry) -> bool:
    """Whether that node hangs up on each reserve key. A silence proves nothing: it may be slow."""
    roster = home.read_charter().roster

    def hangs_up(pem: bytes) -> bool:
        tls = certificates.issue(home, roster=roster, machine_key=pem).context(is_server=False)
        with (
            contextlib.suppress(OSError),
            socket.create_connection(split_address(other.address()), ASKING_TIMEOUT_S) as link,
            tls.wrap_socket(link) as secured,
        ):
            try:  # In TLS 1.3, a caller's key is judged after its handshake has ended.
                return not secured.recv(1)
            except (ConnectionError, ssl.SSLError):
                return True
        return False

    keys = filter(None, map(_read, _files(home, node)))
    return all(await asyncio.gather(*[asyncio.to_thread(hangs_up, pem) for pem in keys]))


def has_reserve(home: Home, node: str) -> bool:
    return bool(_files(home, node))


@remote("cluster.read_roster")
async def read_roster(home: Home) -> Roster:
    return home.read_charter().roster


@remote("cluster.show_endorsements")
async def show_endorsements(home: Home) -> list[Endorsement]:
    return read_endorsements(home)


def _read(path: Path) -> bytes:
    """Empty if the file is gone or damaged."""
    with contextlib.suppress(OSError, ValueError):
        certificates.public_half(pem := path.read_bytes())
        return pem
    return b""
