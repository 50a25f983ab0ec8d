"""Changing which nodes a running cluster has. Each supervisor follows the roster in the log."""

import asyncio
import contextlib
import os
import secrets
import shutil
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from cairn.cluster.commit.ensembles import write_off
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import check_budget
from cairn.cluster.deployment.health import Health, examine
from cairn.cluster.deployment.home import Home, SetupError, explaining_a_full_disk, write_whole
from cairn.cluster.deployment.live_credentials import REREAD_AFTER_S
from cairn.cluster.deployment.overdue_nodes import read_overdue
from cairn.cluster.deployment.repair import count_unaudited
from cairn.cluster.deployment.reports import NodeReport, gather_reports
from cairn.cluster.deployment.reserve_keys import EXPORTED, forget_reserves
from cairn.cluster.deployment.roster_edits import LOG_PATIENCE_S, POLL_S, edit_roster
from cairn.cluster.deployment.total import present_budget
from cairn.cluster.deployment.zones import require_survivable, with_zones
from cairn.cluster.roster import NodeEntry, Roster
from cairn.move.cutover import Phase
from cairn.move.pairing import stored_terms
from cairn.move.removals import announce_removal
from cairn.move.state import Standing
from cairn.node.consent import NO_CONSENT, Consent
from cairn.node.directories import NodeDirectory, RunDirectory
from cairn.node.etcd.recovery import Testimony, never_seated
from cairn.node.etcd.standing import ask_each, declare_lost, testimony
from cairn.node.founding import create_access_secrets
from cairn.node.identity import has_joined_here
from cairn.node.life_signs import find_living
from cairn.node.revocation import come_back_for_stopped_node, is_moving, revoking
from cairn.node.set_aside import (
    DECLARATIONS_KEY,
    Declaration,
    Keeper,
    kept_copies,
    record_declarations,
)
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.files import LOST_AND_FOUND, sync_directory
from cairn.storage.log import read_key
from cairn.storage.vault.placement import spares

UNFINISHED_EXPORT = "exporting"
"""A file in an export, until the rest is on the disk."""

Progress = Callable[[str], None]


async def add_node(
    access: Access,
    node: NodeEntry,
    zone: str = "",
    accepts_zone_risk: bool = True,
    consent: Consent = NO_CONSENT,
) -> None:
    """An evicted node that returns keeps its zone, whatever the layout is by then."""
    if node.is_storage and not access.charter.has_etcd:
        raise SetupError(
            "A server created with one storage node cannot gain another. "
            "Create a larger cluster with --standby, and use cairn move."
        )
    if node.is_storage:
        await _catch_up(access)
        budget_bytes = await persist(partial(present_budget, access), POLL_S, LOG_PATIENCE_S)
        check_budget(budget_bytes, len(access.charter.roster.storage()) + 1, True)
        await _require_room_to_grow(access)
    revoked = [
        old.name
        for old in access.charter.roster.evicted
        if old.name == node.name or old.address() == node.address()
        if old.host != node.host or not _is_here(access.home, old.name)
    ]

    def edit(old: Roster) -> Roster:
        new = with_zones(replace(old, nodes=[*old.nodes, node]), {node.name: zone} if zone else {})
        if not accepts_zone_risk:
            require_survivable(new, old)
        return revoking(access.home, new, revoked)

    if node.name in revoked or all(n.name != node.name for n in access.charter.roster.startable()):
        # An earlier holder of the name may have left one.
        await persist(partial(forget_reserves, access.log, [node.name]), POLL_S, LOG_PATIENCE_S)
    await edit_roster(access, edit, consent.judge)


async def set_zones(access: Access, zones: Mapping[str, str] | None, accepts_risk: bool) -> None:
    """`zones` is by node. None takes every node out of its zone."""

    def edit(old: Roster) -> Roster:
        new = replace(old, zones={}) if zones is None else with_zones(old, zones)
        if not accepts_risk:
            require_survivable(new, old)
        return new

    await edit_roster(access, edit)


async def remove_nodes(
    access: Access,
    names: list[str],
    progress: Progress,
    accepts_zone_risk: bool = False,
    consent: Consent = NO_CONSENT,
) -> None:
    """Nodes leave the roster only when the others can do without their fragments."""
    await _catch_up(access)
    roster = access.charter.roster
    gone = {name: node for name in names if (node := roster.find_evicted(name))}
    nodes = [find_node(access, name) for name in names if name not in gone]
    named, names = frozenset(names), [node.name for node in nodes]
    has_storage = any(node.is_storage for node in nodes)

    def begin(old: Roster) -> Roster:
        if not accepts_zone_risk:
            require_survivable(
                replace(old, nodes=[n for n in old.nodes if n.name not in named]), old
            )
        marked = [replace(n, is_leaving=True) if n.name in named else n for n in old.nodes]
        evicted = [node for node in old.evicted if node.name not in named]
        new = replace(old, nodes=marked if has_storage else old.nodes, evicted=evicted)
        return revoking(access.home, new, list(gone))

    await _require_majority_without(access, names)
    if has_storage or any(node.name in named for node in roster.evicted):
        await edit_roster(access, begin, consent.judge)
    for node in gone.values():
        await _erase(access, node)
    if has_storage:
        await await_departure(access, names, progress)
    left = list(dict.fromkeys(names))
    while left:
        reports = await gather_reports(access)
        # The dead go first, as the log may need every living voter to be rid of them.
        # This machine's node goes last, as the command then loses its access.
        name = min(left, key=lambda n: (reports.get(n) is not None, _is_here(access.home, n)))
        if reports.get(name) and find_node(access, name).is_storage:
            await _await_quorum_without(access, name, progress)
        await _drop(access, name)
        left.remove(name)


async def replace_node(
    access: Access, name: str, host: str | None, consent: Consent = NO_CONSENT
) -> None:
    """Give a dead node's place to a new one, which inherits any fragments and ledger left there."""
    if access.charter.has_etcd or not find_node(access, name).is_storage:
        # That a majority lives also shows that this disk does not have the last copy of the log.
        await _catch_up(access)
    if evicted := access.charter.roster.find_evicted(name):
        await set_aside_if_lost(access, evicted)
        NodeDirectory(access.home, name).clear_data()
        heir = replace(evicted, host=host or evicted.host, generation=evicted.generation + 1)
        await add_node(access, heir, consent=consent)
        return
    node, directory = find_node(access, name), NodeDirectory(access.home, name)
    revoked = [] if host in (None, node.host) and _is_here(access.home, name) else [name]
    if await _find_living(access, [node], await gather_reports(access)):
        raise SetupError(
            f"{name} is running, though it may be paused. Stop it, or use cairn node remove."
        )
    if node.is_storage and not access.charter.has_etcd:
        raise SetupError(f"{name} holds the only copy of the data, so nothing can replace it.")
    if host in (None, node.host):
        try:
            await set_aside_if_lost(access, node)
        except Unavailable as error:
            raise SetupError(
                f"{name} was not replaced, as {error}. Mend that, or move {directory.path} away."
            ) from error
        directory.clear_for_successor(access.charter.cluster_id)
    is_leaving = node.is_leaving and name not in access.charter.roster.being_evicted()
    changes = {"host": host or node.host, "generation": node.generation + 1}

    def edit(nodes: list[NodeEntry]) -> list[NodeEntry]:
        return [
            replace(n, is_leaving=is_leaving, **changes) if n.name == name else n for n in nodes
        ]

    await _edit(access, edit, revoked, consent)


async def give_up_on(access: Access, names: list[str], progress: Progress) -> None:
    """Let the others start the log without these nodes, and return once they have."""
    nodes = access.charter.roster.storage()
    most = spares(len(nodes))
    named = [find_node(access, name) for name in names]
    excess = len(set(named) & set(nodes)) - most
    if excess > 0:

        async def hear(address: str) -> Testimony:
            """A node that has just started may still be waiting for its witnesses."""
            return await persist(partial(access.dialer.call, address, testimony), POLL_S)

        reports = await gather_reports(access)
        heard = await ask_each([node for node in nodes if reports[node.name]], hear, LOG_PATIENCE_S)
        excess -= len(never_seated([node.name for node in nodes], heard, names))
    if excess > 0:
        raise SetupError(f"The data survives the loss of {most} of {len(nodes)} nodes, not more.")
    command = secrets.token_hex(8)
    declarations = [Declaration(node.name, node.generation, command) for node in named]
    while True:
        health = await examine(access)
        if running := [node.name for node in named if health.reports.get(node.name)]:
            raise SetupError(f"{running[0]} is running, so it is not lost.")
        if living := await _find_living(access, named, health.reports):
            raise SetupError(
                f"{living[0]} is running but does not answer here, so it is not lost. It may have "
                "the only copy of the newest data. Wake it, mend its link, or restart it with "
                "the secrets/ that the others have. If its disk is beyond use, kill its processes "
                "and run this again."
            )
        if not any(health.reports.values()):
            raise SetupError("No node is running. Start those that are left, then run this again.")
        if health.is_ready():
            return
        progress(" ".join(health.obstacles() + health.advise_naming_together(names)))
        await ask_each(nodes, lambda at: access.dialer.call(at, declare_lost, declarations))
        with contextlib.suppress(Unavailable):
            await record_declarations(access.log, declarations)
            await write_off(access.log, names)
        await asyncio.sleep(POLL_S)


async def replace_secrets(access: Access) -> None:
    """Shut out every machine that is not given the new files.

    Only in a stopped cluster: whoever has the old ones could hear or steer an exchange of them,
    and a log whose members trust different authorities would lose its quorum.
    """
    home, charter = access.home, access.charter
    if home.pairing_file.exists() and not (charter.is_adopted and charter.key_digest):
        # Only its log, which is stopped, knows whether that secret already locks the signing key.
        raise SetupError(
            "This is a standby, and its pairing secret cannot be replaced. Abort any move to it, "
            "and create a new standby. If the server has already moved here, run this on a "
            "machine whose node has served since."
        )
    living = await find_living(access, access.charter.roster.nodes, [])
    if living or RunDirectory(access.home.path).holder() is not None:
        raise SetupError(f"Stop every node first. Running: {', '.join(living) or 'cairn up'}")
    with explaining_a_full_disk(home.path):
        create_access_secrets(home, charter.cluster_id)


async def wait_until_joined(access: Access, name: str, progress: Progress) -> None:
    def obstacles(health: Health) -> list[str]:
        if not health.reports[name]:
            return [f"Waiting for {name} to start."]
        return health.obstacles() or health.repair_obstacles()

    await wait_for(access, obstacles, progress)


async def wait_until_revoked(access: Access, progress: Progress) -> list[str]:
    """Gives what the operator must know. Fails if the machines keep their access for now."""
    announce = partial(announce_removal, access)
    while True:
        health = await examine(access)
        found, view = health.describe_revocation(), health.view
        if (revocation := health.roster.revocation) is None:
            # The other cluster of a move that has ended may be gone, so nothing waits for it.
            await persist(announce, POLL_S, LOG_PATIENCE_S)
            return ["The old secrets/ no longer let anyone in.", *await _left_out(access, health)]
        # Asked twice, as every connection is closed once, which can cost a node's report.
        if health.revocation_awaits():
            await asyncio.sleep(REREAD_AFTER_S)  # For every node to take up a new list.
            await come_back_for_stopped_node(access.home)
            if (await examine(access)).revocation_awaits():
                raise SetupError(" ".join(found))
        standing = Standing.parse(view.departure, view.arrival) if view else None
        if revocation.is_shut_out and standing and is_moving(access.charter, standing):
            if untold := ", ".join(await persist(announce, POLL_S, LOG_PATIENCE_S)):
                found.append(
                    f"The move's other cluster did not answer at {untold}. It shuts the machine "
                    "out as soon as one of its nodes reaches this cluster."
                )
            return found + await _left_out(access, health)
        progress("Rotating the signing key." if revocation.is_shut_out else "Taking up new keys.")
        await asyncio.sleep(POLL_S)


async def _left_out(access: Access, health: Health) -> list[str]:
    if (trust := health.roster.trust) is None:
        return []
    overdue = await persist(partial(read_overdue, access.log, trust), POLL_S, LOG_PATIENCE_S)
    return [
        f"{name} did not answer, so copy secrets/ and cluster.json to it again before it starts."
        for name in overdue.silent
        if name in health.down()
    ]


async def wait_for(
    access: Access, obstacles: Callable[[Health], list[str]], progress: Progress
) -> None:
    while found := obstacles(await examine(access)):
        progress(found[0])
        await asyncio.sleep(POLL_S)


def find_node(access: Access, name: str) -> NodeEntry:
    roster = access.charter.roster
    if node := roster.find(name):
        return node
    names = ", ".join(node.name for node in roster.nodes)
    raise SetupError(f"There is no node {name}. The cluster has: {names}.")


def export_home(home: Home, target: Path, name: str = "", reserve: bytes = b"") -> None:
    """Copy what a new machine needs: everything but the data."""
    data = {home.nodes, RunDirectory(home.path).path, home.path / LOST_AND_FOUND}
    data.update(home.path.glob(EXPORTED.format("*")))
    target.mkdir(mode=0o700, parents=True, exist_ok=True)
    (note := target / UNFINISHED_EXPORT).touch()
    sync_directory(target)
    for source in set(home.path.iterdir()) - data - {target.resolve(), home.path / note.name}:
        if source.is_dir():
            shutil.copytree(source, target / source.name, dirs_exist_ok=True)
        else:
            shutil.copy2(source, target / source.name)
    if reserve:
        write_whole(target / EXPORTED.format(name), reserve)
    for path in (*target.rglob("*"), target):
        sync_directory(path)  # It syncs a file just as well.
    note.unlink()
    sync_directory(target)
    with contextlib.suppress(PermissionError):
        sync_directory(target.parent)


async def await_departure(access: Access, names: list[str], progress: Progress) -> None:
    """Listings say nothing of damage that has not been read, so every fragment is read first.

    The last word is that of a count which began after the reading had ended.
    """
    command, audited = secrets.token_hex(8), None
    while True:
        health = await examine(access)
        if found := _departure_obstacles(health, names) or await _seal_obstacles(access, health):
            progress(found[0])
        elif not (health.view and health.demand) or audited == health.roster.version:
            return
        elif left := await count_unaudited(access, health.view, health.demand, command):
            progress(f"The fragments of {left} shards are being read.")
        else:
            audited = health.roster.version
            continue
        await asyncio.sleep(POLL_S)


async def _seal_obstacles(access: Access, health: Health) -> list[str]:
    """A sealed cluster does not know which blobs it needs. Only a move's copy can be made again."""
    standing = Standing.parse(health.view.departure, health.view.arrival) if health.view else None
    if standing and standing.phase is Phase.SEALED:
        return ["Waiting for the cutover to end."]
    if standing and standing.arrival and standing.arrival.is_sealed:
        terms = await persist(lambda: stored_terms(access.log), POLL_S, LOG_PATIENCE_S)
        if not (terms and terms.addresses):
            return ["Waiting for the restore to end. If it was interrupted, run it again."]
    return []


def _departure_obstacles(health: Health, names: list[str]) -> list[str]:
    for worker in health.view.workers.values() if health.view else ():
        if worker.node in names:
            return [f"{worker.node} is handing over its shards."]
    if health.ledgers is None or any(nodes & set(names) for nodes in health.ledgers.values()):
        return ["Waiting for the shards to move their newest records to other nodes' ledgers."]
    if down := [node.name for node in health.absent()]:
        return [f"Waiting for {', '.join(down)}, as every node that stays must take fragments."]
    if health.unreadable and any(not health.reports[n.name] for n in health.roster.storage()):
        return [health.describe_unreadable()]
    return health.obstacles() or health.repair_obstacles()


async def _find_living(
    access: Access, nodes: list[NodeEntry], reports: Mapping[str, NodeReport | None]
) -> list[str]:
    witnesses = [node for node in access.charter.roster.nodes if reports.get(node.name)]
    return await find_living(access, nodes, witnesses)


async def _await_quorum_without(access: Access, name: str, progress: Progress) -> None:
    """A node that has left the roster keeps its seat in the log for a moment more.

    Its removal also replaces keys, during which a running node may not answer.
    """
    from cairn.node.etcd.control import Control  # gRPC is slow to import.

    async def find_majority() -> tuple[list[NodeEntry], list[NodeEntry]]:
        reports = await gather_reports(access)
        others = [node for node in access.charter.roster.storage() if node.name != name]
        living = [node for node in others if reports[node.name]]
        if len(living) <= len(others) // 2:
            raise Unavailable(" ".join(node.name for node in others if node not in living))
        return others, living

    while True:
        try:
            others, living = await persist(find_majority, POLL_S, LOG_PATIENCE_S)
        except Unavailable as silent:
            raise SetupError(
                f"Without {name}, no majority of storage nodes would be running. "
                f"Start or remove these first: {silent}"
            ) from None
        control = Control(living[0].log_address, access.credentials)
        try:
            with contextlib.suppress(Unavailable):
                if len(await control.voters()) <= len(others) + 1:
                    return
        finally:
            await control.close()
        progress("Waiting for the log to let go of the nodes that have left.")
        await asyncio.sleep(POLL_S)


async def _drop(access: Access, name: str) -> None:
    dropped = find_node(access, name)
    await _edit(access, lambda nodes: [node for node in nodes if node.name != name], [name])
    await _erase(access, dropped)


async def _erase(access: Access, dropped: NodeEntry) -> None:
    """Delete a removed node's directory, if it is on this machine."""
    directory = NodeDirectory(access.home, dropped.name)
    while directory.run.is_awake():
        await asyncio.sleep(POLL_S)
    try:
        await set_aside_if_lost(access, dropped)
    except (Unavailable, SetupError):
        return  # The whole directory is left to the operator.
    if kept_copies(directory):
        directory.clear_all_but({directory.set_aside})
    else:
        shutil.rmtree(directory.path, ignore_errors=True)


async def set_aside_if_lost(access: Access, node: NodeEntry) -> None:
    """Do for a stopped node, whose data is about to be erased, what it would do on its return."""
    directory = NodeDirectory(access.home, node.name)
    with contextlib.suppress(OSError):  # Its disk is dead.
        if access.charter.has_etcd and directory.log.exists():
            directory.check_belonging(access.charter.cluster_id)
            reading = partial(read_key, access.log, DECLARATIONS_KEY)
            row = await persist(reading, POLL_S, LOG_PATIENCE_S)
            await Keeper(access, directory, node).heed(row)


async def _require_room_to_grow(access: Access) -> None:
    """The vault counts the new node at once, and needs a majority before that node has started."""
    reports, nodes = await gather_reports(access), access.charter.roster.storage()
    # Two nodes keep no spare fragment, so one of them is enough.
    needed = 1 if len(nodes) == 1 else (len(nodes) + 1) // 2 + 1
    if sum(reports[node.name] is not None for node in nodes) < needed:
        raise SetupError("Too many nodes are down to add one. Start or replace them first.")


async def _require_majority_without(access: Access, names: list[str]) -> None:
    reports, nodes = await gather_reports(access), access.charter.roster.storage()
    staying = [node.name for node in nodes if node.name not in names and not node.is_leaving]
    if sum(reports[name] is not None for name in staying) <= len(staying) // 2:
        raise SetupError("That would leave no majority of storage nodes running.")


async def _edit(
    access: Access,
    edit: Callable[[list[NodeEntry]], list[NodeEntry]],
    revoked: Sequence[str],
    consent: Consent = NO_CONSENT,
) -> None:
    await edit_roster(
        access,
        lambda old: revoking(access.home, replace(old, nodes=edit(old.nodes)), revoked),
        consent.judge,
    )


def _is_here(home: Home, name: str) -> bool:
    charter, directory = home.read_charter(), NodeDirectory(home, name)
    if charter.is_local or directory.run.holder() == os.getpid():
        return True
    return any(has_joined_here(directory, n) for n in charter.roster.startable() if n.name == name)


async def _catch_up(access: Access) -> None:
    await persist(access.catch_up, POLL_S, LOG_PATIENCE_S)
