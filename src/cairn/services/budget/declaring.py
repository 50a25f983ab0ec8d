"""Telling the cluster this node's settings for what is deleted. See `cluster.budget.agreed`."""

import math

from humanfriendly import format_timespan
from msgspec.structs import replace

from cairn.accounts.media.files import MEDIA_CACHE
from cairn.accounts.media.settings import MediaSettings
from cairn.cluster.budget.agreed import UNKNOWN, Declaration, declarations, in_force, proxies
from cairn.cluster.budget.terms import Entitlement
from cairn.cluster.deployment.access import Access
from cairn.cluster.directory import (
    PROXIES_KEY,
    ROOM_KEY,
    VIEW_SPAN,
    View,
    declaration_key,
    decode,
    encode,
    parse_view,
)
from cairn.cluster.front import Front, standing
from cairn.cluster.roster import ROSTER_KEY, Roster
from cairn.cluster.settings import Settings
from cairn.cluster.shard.budget_classes import SCRATCH, shared_classes
from cairn.cluster.site import Site
from cairn.rooms.compaction.settings import HistorySettings
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Log, single

INTERVAL_S = 1.0


def own_shares(settings: Settings) -> dict[str, float]:
    """By class. Scratch space is in the margin, and the cache gives way."""
    return {
        each.name: each.share(settings)
        for each in shared_classes()
        if each.share and each not in (SCRATCH, MEDIA_CACHE)
    }


def share_setting(class_name: str) -> str:
    return f"shares.{class_name.replace('-', '_')}"


def declaration_of(settings: Settings) -> Declaration:
    history = settings.of(HistorySettings)
    return {
        "history.min_age": float(history.min_age),
        "history.anchor_min_age": float(history.anchor_min_age),
        "media.max_age": settings.of(MediaSettings).upload_lifetime_s(),
        **{share_setting(name): share for name, share in own_shares(settings).items()},
    }


@standing
class Declarer:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._own = encode(declaration_of(front.settings))
        front.tasks.repeat(self._declare, INTERVAL_S)

    async def _declare(self) -> None:
        cluster, access = self._front.cluster, self._front.service(Site).access
        view, roster = cluster.view, access.charter.roster
        if (view.proxies is None or self._front.is_in_charge()) and _tidying(view, roster):
            await _tidy(access.log)
        if view.declarations.get(cluster.node) != self._own and roster.find(cluster.node):
            await access.log.commit([Change(put=[(declaration_key(cluster.node), self._own)])])


async def declare_before_pairing(access: Access, node: str, settings: Settings) -> None:
    """As its own proxy, since it serves nothing yet. It may be down when the data arrives."""
    (rows,) = await access.log.read([VIEW_SPAN])
    view = parse_view(rows)
    if view.declarations:
        return
    await _note_unknown_terms(access.log, view)
    unknown = dict.fromkeys((each.name for each in access.charter.roster.startable()), UNKNOWN)
    wanted = unknown | proxies(view) | {node: declaration_of(settings)}
    if wanted != proxies(view):
        change = Change([(PROXIES_KEY, view.proxies)], [(PROXIES_KEY, encode(wanted))])
        if not all(await access.log.commit([change])):
            raise Unavailable("Another node has declared meanwhile")


async def _note_unknown_terms(log: Log, view: View) -> None:
    if not (view.declarations or view.entitlement):  # A new log, or one from before 0.6.0.
        await log.commit([Change([(ROOM_KEY, None)], [Entitlement().row()])])


async def _tidy(log: Log) -> None:
    while True:
        rows, rosters = await log.read([VIEW_SPAN, single(ROSTER_KEY)])
        if not rosters:
            raise Unavailable("The cluster is still starting")
        await _note_unknown_terms(log, view := parse_view(rows))
        if not (change := _tidying(view, decode(rosters[0][1], type=Roster))):
            return
        if (await log.commit([replace(change, expect=[*change.expect, *rosters])]))[0]:
            return


def _tidying(view: View, roster: Roster) -> Change | None:
    """What gives a say to each node that may start, and to no other.

    An evicted node's row becomes a proxy, as the rows also tell which nodes serve. A node that is
    added stands for the values in force until it starts, so that none is lowered without it.
    """
    said = declarations(view)
    known = [each for each in said.values() if each != UNKNOWN]
    newcomer = in_force(known) if known else UNKNOWN
    gone = {declaration_key(n): row for n, row in view.declarations.items() if not roster.find(n)}
    wanted = {
        node.name: said.get(node.name, newcomer)
        for node in roster.startable()
        if not (node.name in view.declarations and roster.find(node.name))
    }
    if view.proxies and wanted == proxies(view) and not gone:
        return None
    return Change(
        expect=[(PROXIES_KEY, view.proxies), *gone.items()],
        put=[(PROXIES_KEY, encode(wanted))],
        delete=[(key, key + b"\0") for key in gone],
    )


def disagreements(view: View) -> list[str]:
    """In words."""
    said, warnings = declarations(view), []
    by_node = {node: each for node, each in said.items() if each != UNKNOWN}
    if unknown := ", ".join(sorted(said.keys() - by_node.keys())):
        warnings.append(
            f"The settings of {unknown} are not known yet, so nothing is deleted for space or for "
            "its age, and sends stop once the budget is spent. Start or remove each such node."
        )
    for name in sorted({name for each in by_node.values() for name in each}):
        values = {node: each[name] for node, each in by_node.items() if name in each}
        most = max(values.values())
        if most > min(values.values()):
            nodes = ", ".join(node for node, value in values.items() if value == most)
            warnings.append(
                f"The nodes differ on {name}. The value that keeps most is in force: "
                f"{_describe(name, most)}, from {nodes}. Give every node the same, and restart it."
            )
    return warnings


def _describe(name: str, value: float) -> str:
    if name.startswith("shares."):
        return f"{value:g}"
    return "no limit" if value == math.inf else str(format_timespan(value))
