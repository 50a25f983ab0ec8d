"""Changing the roster in the log, one guarded commit at a time."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.directory import commit_for_certain, decode, encode
from cairn.cluster.roster import MAX_STORAGE_NODES, ROSTER_KEY, Roster
from cairn.net.rpc.peers import can_be_looked_up
from cairn.protocol.identifiers import is_server_name
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.log import Change, read_key

LOG_PATIENCE_S = 20.0
POLL_S = 0.3

Judge = Callable[[Access, Roster, Roster], Awaitable[Change]]
"""Raises if the old roster must not become the new. Otherwise gives more for the same commit."""


async def edit_roster(
    access: Access, edit: Callable[[Roster], Roster], judge: Judge | None = None
) -> None:
    """The edit is made and judged again if anything but the nodes has changed meanwhile."""
    stored = await _stored_roster(access)
    first = decode(stored, type=Roster)
    while True:
        old = decode(stored, type=Roster)
        if (old.nodes, old.evicted) != (first.nodes, first.evicted):
            raise SetupError("Someone else changed the nodes at the same moment. Run this again.")
        new = _without_returned(replace(edit(old), version=old.version + 1))
        known = {node.name for node in new.startable()}
        new = replace(new, zones={name: zone for name, zone in new.zones.items() if name in known})
        check_roster(new, old)
        also = await judge(access, old, new) if judge else Change()
        rows = [(ROSTER_KEY, encode(new)), *also.put]
        change = Change([(ROSTER_KEY, stored), *also.expect], rows)
        if await commit_for_certain(access.log, change):
            break
        stored = await _stored_roster(access)
    while access.home.read_charter().roster.version < new.version:
        await access.remember(new, access.charter.budget_bytes)


async def swap_roster(access: Access, old: Roster, new: Roster, judge: Judge | None = None) -> None:
    """For work in the background, which tries again after `Unavailable`."""

    def edit(present: Roster) -> Roster:
        if present != old:
            raise Unavailable("The roster has changed")
        return new

    try:
        await edit_roster(access, edit, judge)
    except SetupError as conflict:
        raise Unavailable(str(conflict)) from conflict


def check_roster(roster: Roster, old: Roster | None = None) -> None:
    """A bad host that `old` already has may stay, or its node could not be removed."""
    known_hosts = {node.host for node in old.nodes} if old else set()
    if not 1 <= len(roster.staying()) <= len(roster.storage()) <= MAX_STORAGE_NODES:
        raise SetupError(f"A cluster has from 1 to {MAX_STORAGE_NODES} storage nodes.")
    seen: set[str] = set()
    for node in roster.nodes:
        if not (node.name.isascii() and node.name.replace("-", "").isalnum()):
            raise SetupError(f"A node's name has letters, digits and dashes, unlike {node.name!r}.")
        is_usable = node.host in known_hosts or can_be_looked_up(node.host)
        if not (is_usable and is_server_name(node.address())):
            raise SetupError(f"{node.host!r} is not a host name or an IP address.")
        for claim in (f"name {node.name}", f"address {node.address()}"):
            if claim in seen:
                raise SetupError(f"Two nodes have the {claim}.")
            seen.add(claim)


def _without_returned(roster: Roster) -> Roster:
    """A node ceases to be evicted once one that stays has its name or address."""
    taken = {claim for n in roster.nodes if not n.is_leaving for claim in (n.name, n.address())}
    evicted = [n for n in roster.evicted if taken.isdisjoint((n.name, n.address()))]
    return replace(roster, evicted=evicted)


async def _stored_roster(access: Access) -> bytes:
    async def read() -> bytes:
        if stored := await read_key(access.log, ROSTER_KEY):
            return stored
        raise Unavailable("The cluster is still starting")

    return await persist(read, POLL_S, LOG_PATIENCE_S)
