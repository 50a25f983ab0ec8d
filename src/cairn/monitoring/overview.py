"""All that is known of the cluster at one moment. Each part is optional, and none waits long."""

import asyncio
import contextlib
import heapq
from dataclasses import dataclass
from typing import NamedTuple

from humanfriendly import format_timespan
from msgspec import Struct
from msgspec.structs import replace

from cairn.backup.report import BackupStatus, backup_status
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.health import Health, examine
from cairn.cluster.front import Front
from cairn.cluster.roster import NodeEntry
from cairn.cluster.site import Site
from cairn.federation.send.front.backlogs import Backlog
from cairn.monitoring.activity import NodeActivity
from cairn.monitoring.flaws import Flaws, find_flaws_within
from cairn.monitoring.survey import LISTED, PATIENCE_S, Survey, Surveyor
from cairn.monitoring.traffic import Point, gather_activity, plot
from cairn.move.operator import Operator
from cairn.move.status import Status
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable

MOVE_PATIENCE_S = 2.5
WORRYING_LAG_MS = 300_000


class Outlook(Struct):
    """What only a running front can tell."""

    survey: Survey | None
    lag_ms: int
    """The age of the oldest event that waits for a server which has not been written off."""
    lagging: list[Backlog]
    warnings: list[str]
    is_sound: bool | None
    """No room is damaged, or has state that is unverified. None if the shards have yet to say."""
    complete_since_ms: int | None
    unverified_room_ids: list[str] = []
    backup: BackupStatus | None = None


class NodeRow(Struct):
    name: str
    host: str
    role: str
    up: bool
    is_voting: bool
    log: str
    shards: int
    disk: dict[str, int]
    free_bytes: int | None


class Overview(Struct):
    server_name: str
    time_ms: int
    ready: bool
    healthy: bool
    can_lose: int
    unserved_shards: int
    budget_bytes: int
    pressure: int
    problems: list[str]
    nodes: list[NodeRow]
    outlook: Outlook
    move: Status | None
    traffic: list[Point]


@dataclass(frozen=True, slots=True)
class Observation:
    overview: Overview
    activity: dict[str, NodeActivity]


class _Findings(NamedTuple):
    survey: Survey | None
    flaws: Flaws | None


async def read_outlook(front: Front) -> Outlook:
    access = front.service(Site).access
    return _outlook(front, *await asyncio.gather(_findings(front), gather_activity(access, False)))


async def observe(front: Front, with_plots: bool) -> Observation:
    access = front.service(Site).access
    health, findings, activity, move = await asyncio.gather(
        examine(access),
        _findings(front),
        gather_activity(access, with_plots),
        _move(front, access),
    )
    view = health.view or front.cluster.view
    outlook = _outlook(front, findings, activity)
    overview = Overview(
        server_name=front.server_name,
        time_ms=now_ms(),
        ready=health.is_ready(),
        healthy=health.is_healthy() and bool(outlook.is_sound),
        can_lose=health.spare_nodes(),
        unserved_shards=front.cluster.shard_count - sum(map(health.shards_on, health.reports)),
        budget_bytes=view.budget_bytes or access.charter.budget_bytes,
        pressure=view.pressure,
        problems=health.problems(),
        nodes=[_row(health, node) for node in health.roster.nodes],
        outlook=outlook,
        move=move,
        traffic=await plot(list(activity.values())),
    )
    return Observation(overview, activity)


async def _findings(front: Front) -> _Findings:
    """Flaws are read afresh, since a survey may be minutes old or not finished."""
    survey, flaws = await asyncio.gather(
        front.service(Surveyor).latest(), find_flaws_within(front.cluster, PATIENCE_S)
    )
    if flaws is None:
        return _Findings(survey, Flaws(survey.unverified, survey.damaged) if survey else None)
    return _Findings(survey and replace(survey, **flaws._asdict()), flaws)


def _outlook(front: Front, findings: _Findings, activity: dict[str, NodeActivity]) -> Outlook:
    survey, flaws = findings
    backlogs = [backlog for node in activity.values() for backlog in node.backlogs]
    lagging = heapq.nlargest(LISTED, backlogs, key=lambda backlog: backlog.lag_ms)
    warnings = list(survey.budget.warnings) if survey else []
    warnings += flaws.describe() if flaws else []
    if lagging and lagging[0].lag_ms > WORRYING_LAG_MS:
        warnings.append(
            f"Sending to {lagging[0].server} is {format_timespan(lagging[0].lag_ms // 1000)} "
            "behind. If many servers are, add a node with cairn node add --front."
        )
    if backup := backup_status(front.cluster.view):
        warnings += backup.warnings()
    lag_ms = lagging[0].lag_ms if lagging else 0
    since_ms = survey.complete_since_ms if survey else None
    is_sound, room_ids = (flaws.is_sound, flaws.unverified.room_ids) if flaws else (None, [])
    return Outlook(survey, lag_ms, lagging, warnings, is_sound, since_ms, room_ids, backup)


def _row(health: Health, node: NodeEntry) -> NodeRow:
    report = health.reports[node.name]
    return NodeRow(
        name=node.name,
        host=node.host,
        role=node.role,
        up=report is not None,
        is_voting=report is not None and report.is_voting,
        log=report.log_state if report else "down",
        shards=health.shards_on(node.name),
        disk=health.disk_of(node.name),
        free_bytes=report.free_bytes if report else None,
    )


async def _move(front: Front, access: Access) -> Status | None:
    if front.cluster.view.departure is None:
        return None
    with contextlib.closing(Operator(access)) as operator:
        try:
            return await asyncio.wait_for(operator.status(), MOVE_PATIENCE_S)
        except (Unavailable, TimeoutError):
            return Status("unknown", problems=["One of the two clusters does not answer."])
