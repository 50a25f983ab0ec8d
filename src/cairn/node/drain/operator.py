"""`cairn node drain` and `cairn node resume`. Either may be interrupted, and run again."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.health import Health, examine
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.deployment.roster_edits import LOG_PATIENCE_S
from cairn.node.drain.drainer import POLL_S, Progress, advance_drain
from cairn.node.drain.marks import (
    is_mark_of,
    new_mark,
    read_marks,
    remove_mark,
    set_mark,
)
from cairn.node.drain.sparing import can_be_spared, others_drained
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist

SETTLING_PATIENCE_S = 120.0
"""For a cluster whose nodes are all up, but which is still taking in the last one to start."""


async def drain_node(access: Access, name: str, force: bool, say: Callable[[str], None]) -> str:
    """Return once nothing depends on the node, with what to tell the operator."""
    if needless := await persist(lambda: _mark(access, name, force, say), POLL_S, LOG_PATIENCE_S):
        return needless
    while (progress := await _ask(access, name)).state != "drained":
        if not progress.is_marked:
            raise SetupError(f"{name} was resumed or restarted meanwhile, so it is not drained.")
        if progress.has_heirs:
            say(f"{name} is handing over {', '.join(progress.left)}.")
        else:
            say(f"Waiting for another node that can take the work of {name}.")
        await asyncio.sleep(POLL_S)
    # Another node may have failed meanwhile. New owners have yet to count their fragments.
    health = replace(await examine(access), unrepaired=0)
    if not (force or can_be_spared(health, name)):
        reasons = " ".join(_others_away(health, name) or health.problems())
        raise SetupError(f"{name} has handed over its work, but do not stop it yet. {reasons}")
    return (
        f"{name} is drained, and can be stopped.\n"
        f"It takes work again after its next start, or after: cairn node resume {name}"
    )


async def resume_node(access: Access, name: str) -> bool:
    """False if it was not drained."""
    await persist(access.catch_up, POLL_S, LOG_PATIENCE_S)
    _require_node(access, name)
    marks = await persist(lambda: read_marks(access.log), POLL_S, LOG_PATIENCE_S)
    await persist(lambda: remove_mark(access.log, name), POLL_S, LOG_PATIENCE_S)
    with suppress(Unavailable):  # So that the next command sees it in the node's report.
        await access.dialer.call(access.supervisor_of(name), advance_drain)
    return name in marks


async def _mark(access: Access, name: str, force: bool, say: Callable[[str], None]) -> str:
    """Gives the reason, if the node has no work and so needs no mark."""
    deadline = monotonic_s() + SETTLING_PATIENCE_S
    while True:
        health = await examine(access)
        _require_node(access, name)
        if (view := health.view) is None:
            raise SetupError(f"{name} cannot be drained. {' '.join(health.obstacles())}")
        if (report := health.reports[name]) is None:
            if not any(each.startswith(f"{name}/") for each in (*view.workers, *view.fronts())):
                return f"{name} is down, so it has no work to hand over."
            raise Unavailable(f"{name} does not answer, though its workers are still listed")
        if is_mark_of(view.drained.get(name), report.run_id):
            return ""
        is_idle = health.is_standby and view.arrival is None
        if not (is_idle or view.answering_nodes() - {name, *view.drained}):
            raise SetupError(f"{name} cannot be drained, as no other node can take its work.")
        if force or can_be_spared(health, name):
            if is_idle:
                return f"{name} has no work until a move or a restore begins, and can be stopped."
            await set_mark(access.log, view.drained, name, new_mark(report.run_id))
            continue
        unsettled = health.obstacles() or health.repair_obstacles()
        if not unsettled or _others_away(health, name) or monotonic_s() > deadline:
            raise SetupError(_refusal(health, name))
        say(f"Waiting for the cluster to settle. {unsettled[0]}")
        await asyncio.sleep(POLL_S)


async def _ask(access: Access, name: str) -> Progress:
    try:
        return await persist(
            lambda: access.dialer.call(access.supervisor_of(name), advance_drain),
            POLL_S,
            LOG_PATIENCE_S,
        )
    except Unavailable as error:
        raise SetupError(
            f"{name} or the log stopped answering during the drain ({error}). If the node has "
            "died, the others take over its work as after any failure. See cairn status."
        ) from error


def _others_away(health: Health, name: str) -> list[str]:
    return [f"{node.name} is down: start it first." for node in health.absent()] + [
        f"{other} is drained: restart it first, or run cairn node resume {other}."
        for other in others_drained(health, name)
    ]


def _refusal(health: Health, name: str) -> str:
    reasons = _others_away(health, name) or health.problems() or health.repair_obstacles()
    is_spare = health.spare_nodes() > len(others_drained(health, name))
    outcome = "could lose no further node" if is_spare else "might stop serving"
    return " ".join(
        [f"Without {name}, the cluster {outcome}.", *reasons, "To drain it anyway, add --force."]
    )


def _require_node(access: Access, name: str) -> None:
    if access.charter.roster.find(name) is None:
        names = ", ".join(node.name for node in access.charter.roster.nodes)
        raise SetupError(f"There is no node {name}. The cluster has: {names}.")
