"""Holding a reply until the continuous backup has saved the request's writes.

A front asks any shard worker. The backup listens on no port, so it keeps a call open to each worker
to hear of such requests, and then saves an instant that it takes afterwards.
"""

import asyncio
import contextlib
import secrets

from cairn.backup.report import SILENCE_S, backup_status
from cairn.cluster.front import Front, standing
from cairn.cluster.outbox import OutboxSender
from cairn.cluster.ownership.viewing import FRONT_TIMEOUT_S
from cairn.cluster.settings import Section
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.move.cutover import Phase
from cairn.move.state import Standing
from cairn.net.rpc.peers import remote
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.randomness import chance

RETRY_S = 0.1
HEARTBEAT_S = SILENCE_S / 10

Ticket = tuple[str, int]
"""A worker's process, and how many requests have come to wait there."""


class BackupSettings(Section, frozen=True):
    table = "backup"

    # With it no confirmed change of a credential is ever lost. It is off because members then
    # cannot register or set up a device while the backup is down: journal/continuous-backup.md.
    required: bool = False
    """Answer a change of credentials with an error unless a continuous backup has saved it."""


class Waiters:
    """A worker's side."""

    def __init__(self) -> None:
        self.name = secrets.token_hex(8)
        self.asked = self.saved = 0
        self.heard_at = monotonic_s()
        self.changed = asyncio.Condition()


@remote("backup.await_saved")
async def await_saved(waiters: Waiters) -> bool:
    number = waiters.asked = waiters.asked + 1
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(SILENCE_S), waiters.changed:
            waiters.changed.notify_all()
            await waiters.changed.wait_for(lambda: waiters.saved >= number)
    return waiters.saved >= number


@remote("backup.next_ticket")
async def next_ticket(waiters: Waiters, saved: Ticket | None) -> Ticket | None:
    """Release the requests of the last ticket. Give another once there are more, or none."""
    if saved and saved[0] == waiters.name:
        waiters.saved = max(waiters.saved, saved[1])
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(SILENCE_S), waiters.changed:
            waiters.changed.notify_all()
            await waiters.changed.wait_for(lambda: waiters.asked > waiters.saved)
            return waiters.name, waiters.asked
    return None


@remote("backup.note_heartbeat")
async def note_heartbeat(waiters: Waiters) -> None:
    waiters.heard_at = monotonic_s()


@remote("backup.is_heard")
async def is_heard(waiters: Waiters) -> bool:
    return monotonic_s() < waiters.heard_at + SILENCE_S / 2


@operation("backup.promises_backup")
def promises_backup(shard: Shard, index: int) -> bool:
    """Only for a cluster that has handed over. Both clusters of a move run the same release."""
    status = backup_status(shard.local(OutboxSender).cluster.view)
    return shard.settings.of(BackupSettings).required or bool(status and status.has_saved)


@standing
class BackupWatch:
    """A front's side."""

    def __init__(self, front: Front) -> None:
        self._cluster = front.cluster
        self._report, self._viewed_at = front.cluster.view.backup, monotonic_s()
        self._settings = front.settings
        self._silent_s = 0.0
        self._waits: set[asyncio.Timeout] = set()
        front.cluster.on_view.append(self._note_view)

    async def may_confirm(self) -> bool:
        """For a change of credentials that is committed. It waits for the backup, if there is one.

        That ends at a handover. The new cluster then has the change, and so its rule applies.
        """
        if await self.has_saved():
            return True
        if self._has_moved():
            with contextlib.suppress(Unavailable, MatrixError):
                return not await self._cluster.call(promises_backup, 0)
        return not (self._settings.of(BackupSettings).required or await self.is_running())

    async def has_saved(self) -> bool:
        """Wait for it to save all that is committed now. False if there is none, or it is down."""
        deadline = monotonic_s() + SILENCE_S
        while self._is_expected():
            if (left_s := min(deadline - monotonic_s(), SILENCE_S - self._silent_s)) <= 0:
                break
            with contextlib.suppress(Unavailable, TimeoutError):
                if await self._wait_at_a_worker(left_s):
                    return True
            await asyncio.sleep(RETRY_S)
        return False

    async def is_running(self) -> bool:
        """Whether it has made its first copy, and still reaches the cluster.

        In doubt, it does.
        """
        if not self._is_expected():
            return False
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(SILENCE_S):
                return await self._cluster.dialer.call(self._any_worker(), is_heard)
        return True

    async def _wait_at_a_worker(self, patience_s: float) -> bool:
        async with asyncio.timeout(patience_s) as wait:
            self._waits.add(wait)
            try:
                return await self._cluster.dialer.call(self._any_worker(), await_saved)
            finally:
                self._waits.discard(wait)

    def _is_expected(self) -> bool:
        return self._cluster.view.backup is not None and not self._has_moved()

    def _has_moved(self) -> bool:
        return Standing.parse(self._cluster.view.departure, None).phase is Phase.HANDED_OVER

    def _any_worker(self) -> str:
        if not (workers := self._cluster.view.workers):
            raise Unavailable("No shard worker is up")
        return self._cluster.address_of(chance.choice(list(workers)))

    def _note_view(self) -> None:
        """Nothing can be saved while a shard is closed, so that silence is not the backup's."""
        view = self._cluster.view
        if view.backup != self._report:
            self._report, self._silent_s = view.backup, 0.0
        elif view.backup and view.seal is None and view.is_served():
            self._silent_s += min(monotonic_s() - self._viewed_at, FRONT_TIMEOUT_S)
        self._viewed_at = monotonic_s()
        while self._waits and self._has_moved():
            if not (wait := self._waits.pop()).expired():
                wait.reschedule(0)
