"""Zones: nodes that may fail together, such as those in one rack or site.

Data survives any minority of the storage nodes, so it needs no placing by zone. A zone can be lost
if it is such a minority.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from cairn.cluster.deployment.home import SetupError
from cairn.cluster.roster import Roster
from cairn.storage.vault.placement import spares

ACCEPTING = "--accept-zone-risk"


def storage_by_zone(roster: Roster) -> dict[str, list[str]]:
    """The names of the storage nodes that are staying. Empty if the cluster has no zones."""
    found: dict[str, list[str]] = {}
    for node in roster.storage():
        if not node.is_leaving and (zone := roster.zones.get(node.name)):
            found.setdefault(zone, []).append(node.name)
    return dict(sorted(found.items()))


def with_zones(roster: Roster, zones: Mapping[str, str]) -> Roster:
    """`zones` is by node."""
    nodes = roster.startable()
    if unknown := sorted(zones.keys() - {node.name for node in nodes}):
        names = ", ".join(node.name for node in nodes)
        raise SetupError(f"There is no node {unknown[0]}. The cluster has: {names}.")
    merged = {**roster.zones, **zones}
    if merged and (left := [n.name for n in nodes if n.is_storage and n.name not in merged]):
        raise SetupError(f"Give every storage node a zone, or none. Missing: {', '.join(left)}.")
    return replace(roster, zones=merged)


def require_survivable(roster: Roster, before: Roster | None = None) -> None:
    """A zone that was too large `before` may stay so, if the change makes it no worse.

    A node that is being removed has its vote and its fragments until it has left, so both stages
    are judged.
    """
    _require_survivable(roster, before)
    _require_survivable(_before_departures(roster), before and _before_departures(before))


def _before_departures(roster: Roster) -> Roster:
    dead = roster.being_evicted()
    return replace(roster, nodes=[replace(n, is_leaving=n.name in dead) for n in roster.nodes])


def _require_survivable(roster: Roster, before: Roster | None) -> None:
    total = len(roster.staying())
    most, tolerated = spares(total), {}
    if before:
        lost_spares = max(0, spares(len(before.staying())) - most)
        tolerated = {z: len(names) - lost_spares for z, names in storage_by_zone(before).items()}
    for zone, names in storage_by_zone(roster).items():
        if len(names) > max(most, tolerated.get(zone, 0)):
            raise SetupError(
                f"Zone {zone} would have {len(names)} of the {total} storage nodes, and the "
                f"cluster survives the loss of only {most}. Losing that zone could lose data. "
                f"Spread the nodes evenly over three or more zones, or add {ACCEPTING}."
            )
