"""Raising the cluster's level, once every node can run at a higher one. See docs/upgrading.md."""

from dataclasses import dataclass

from cairn.backup.report import Report
from cairn.cluster import directory
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.deployment.release_check import directory_level
from cairn.cluster.deployment.reports import NodeReport, ask_every_node, gather_reports
from cairn.cluster.deployment.roster_edits import LOG_PATIENCE_S, POLL_S
from cairn.cluster.directory import (
    ARRIVAL_KEY,
    DEPARTURE_KEY,
    JOINED_KEY,
    LEVEL_KEY,
    View,
)
from cairn.cluster.levels import NEWEST_LEVEL, encode_level
from cairn.cluster.roster import ROSTER_KEY
from cairn.move.cutover import Phase
from cairn.move.state import Standing
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.log import Change, read_keys

_GUARDED_KEYS = LEVEL_KEY, ROSTER_KEY, JOINED_KEY, DEPARTURE_KEY, ARRIVAL_KEY
"""If none has changed since before a survey, then no node, worker or move has escaped it."""


@dataclass(frozen=True, slots=True)
class Releases:
    level: int
    reports: dict[str, NodeReport | None]
    view: View

    def next_level(self) -> int:
        """The highest that any node, or this command, can run at."""
        return max([NEWEST_LEVEL, *(each.newest_level for each in self.reports.values() if each)])

    def obstacles(self) -> list[str]:
        """To raising the level. There are none if there is no level to raise it to."""
        level, found = self.next_level(), []
        if level == self.level:
            return []
        if level > NEWEST_LEVEL:
            found.append("This command is of an older release than some nodes. Use the newer one.")
        with_old_workers = {w.node for w in self.view.workers.values() if w.newest_level < level}
        for name, report in self.reports.items():
            if report is None:
                found.append(f"{name} is down. Start it with the new release, or remove it.")
            elif report.newest_level < level:
                found.append(f"{name} still runs {report.release}. Upgrade it.")
            else:
                continue
            with_old_workers.discard(name)
        found += [f"{name} still has workers of an older release." for name in with_old_workers]
        if self.view.backup:
            backup = directory.decode(self.view.backup, type=Report)
            if backup.newest_level < level:
                found.append(
                    f"The continuous backup to {backup.place} is of an older release. Restart it "
                    "with the new one, or give it up with cairn backup --unfollow."
                )
        move = Standing.parse(self.view.departure, self.view.arrival)
        if move.is_arriving:
            found.append(
                "This standby holds the copy of a move or a restore. Finish that first. "
                "If it was aborted, create a new standby with this release."
            )
        elif move.phase not in (None, Phase.ABORTED):
            found.append("A move is under way. Finish it or abort it first.")
        return found


async def survey_releases(access: Access) -> Releases:
    async def read() -> View:
        await access.catch_up()
        return directory.parse_view((await access.log.read([directory.VIEW_SPAN]))[0])

    view = await persist(
        read, POLL_S, LOG_PATIENCE_S
    )  # The first member that is tried may be down.
    return Releases(max(view.level, access.level), await gather_reports(access), view)


async def finalize(access: Access) -> bool:
    """False if the level was the newest already. It may be interrupted, and run again."""
    await persist(access.catch_up, POLL_S, LOG_PATIENCE_S)
    before = access.level
    await persist(lambda: _raise_level(access), POLL_S, LOG_PATIENCE_S)
    try:
        await persist(lambda: _require_stamped(access), POLL_S, LOG_PATIENCE_S)
    except Unavailable as error:
        raise SetupError(
            f"The cluster is at level {access.level}, but {error}. See cairn status, and then "
            "run this again."
        ) from error
    return access.level > before


async def _raise_level(access: Access) -> None:
    guarded = await read_keys(access.log, *_GUARDED_KEYS)
    releases = await survey_releases(access)
    if obstacles := releases.obstacles():
        raise SetupError("\n".join([f"The cluster stays at level {releases.level}.", *obstacles]))
    if releases.level < NEWEST_LEVEL:
        expect = list(zip(_GUARDED_KEYS, guarded, strict=True))
        change = Change(expect, [(LEVEL_KEY, encode_level(NEWEST_LEVEL))])
        if not (await access.log.commit([change]))[0]:
            raise Unavailable("its nodes keep changing")
    await access.catch_up()


async def _require_stamped(access: Access) -> None:
    """From then on, an older release refuses each directory even while no other node is up."""
    levels = await ask_every_node(access, directory_level)
    if behind := [name for name, level in levels.items() if (level or 0) < access.level]:
        raise Unavailable(f"that is not confirmed by {', '.join(behind)}")
