"""Finding room for sends while dead nodes cannot be evicted. Pure.

New blobs then cost more, and nothing on a dead disk can be freed. Once the room for outages and the
unused shares are spent, the dead disks are written off. If that is not enough in a long outage,
history is charged a little more for each byte, step by step, and the governor cuts it to fit.
"""

from msgspec.structs import replace

from cairn.cluster.deployment.reports import Absences
from cairn.services.budget.policy import Gauge
from cairn.storage.vault.placement import spares

COST_STEP = 1.06
"""Old blobs keep their cheaper stripes, so the full cost at once would cut too much."""
LONG_OUTAGE_S = 24 * 3600.0


def wait_before_cutting_s(eviction_after_s: float, min_age_s: float) -> float:
    """One node's file sets `eviction.after`. Only all nodes together can lower `min_age`."""
    return max(eviction_after_s, min(min_age_s, LONG_OUTAGE_S))


def is_room_spent(gauge: Gauge) -> bool:
    """Whether writes are about to slow, and the disks hold more than an outage is allowed."""
    gauge = gauge.without_set_aside()  # Or it would spend the unused shares, and history would pay.
    return gauge.is_crowded() and gauge.data > gauge.normal + gauge.outage + gauge.stranded


def counted_on(before: Absences, absent: list[str], passed_s: float) -> Absences:
    """A node that has returned, or is leaving, takes its write-off and its cost with it."""
    seconds = {name: before.seconds.get(name, -passed_s) + passed_s for name in absent}
    written_off = [name for name in before.written_off if name in absent]
    parity_cost = before.parity_cost if written_off == before.written_off else 0.0
    return replace(before, seconds=seconds, written_off=written_off, parity_cost=parity_cost)


def with_warning(absences: Absences, cut_after_s: float) -> Absences:
    is_near = absences.written_off or any(s >= cut_after_s / 2 for s in absences.seconds.values())
    return replace(absences, cut_after_s=cut_after_s if is_near else 0.0)


def with_more_room(
    absences: Absences, patience_s: float, cut_after_s: float, nodes: int
) -> Absences:
    """The next step, once the room has stayed spent for longer than garbage lasts."""
    overdue = [
        name
        for name, seconds in absences.seconds.items()
        if seconds >= patience_s or name in absences.written_off
    ]
    if set(overdue) - set(absences.written_off):
        return replace(absences, written_off=overdue)
    spare, living = spares(nodes), nodes - len(overdue)
    if not (overdue and living > spare) or min(absences.seconds.values()) < cut_after_s:
        return absences
    cost = COST_STEP * max(absences.parity_cost, nodes / (nodes - spare))
    return replace(absences, parity_cost=min(cost, living / (living - spare)))
