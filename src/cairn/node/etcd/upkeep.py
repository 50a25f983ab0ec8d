"""Keeping one member's files small."""

import fcntl
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path

from cairn.cluster.roster import ROSTER_KEY
from cairn.node.etcd import wal
from cairn.node.etcd.control import Control
from cairn.runtime.randomness import chance

logger = logging.getLogger(__name__)

DEFRAGMENT_CHANCE = 0.2
"""Members grow in step, and each stalls while it shrinks. So they draw lots in each round."""
ENTRIES_KEPT_FOR_FOLLOWERS = 5000
"""etcd sends a snapshot only to a member that is further behind than this. One that arrives during
a defragmentation can corrupt the member, in releases before 3.4.38, 3.5.23 and 3.6.5."""


async def shrink_database(
    control: Control, allowance_bytes: int, rejoin: Callable[[], Awaitable[None]]
) -> None:
    """Free pages are used again, so a rewrite pays only after a burst has passed."""
    status = await control.recent_status()
    is_wasteful = status.dbSize > max(allowance_bytes // 4, 3 * status.dbSizeInUse)
    is_too_large = status.dbSize > max(allowance_bytes, 1.3 * status.dbSizeInUse)
    if (is_wasteful or is_too_large) and chance.random() < DEFRAGMENT_CHANCE:
        logger.info("Shrinking the log from %d bytes to %d", status.dbSize, status.dbSizeInUse)
        await defragment(control, rejoin)


async def defragment(control: Control, rejoin: Callable[[], Awaitable[None]]) -> None:
    index = (await control.status()).raftIndex
    await control.read(ROSTER_KEY)  # Succeeds only on a member that is up to date.
    try:
        await control.defragment()
    finally:
        if (await control.status()).raftIndex >= index + ENTRIES_KEPT_FOR_FOLLOWERS:
            logger.warning("The log moved far on while it shrank. Copying it afresh.")
            await rejoin()


def released_files(data: Path) -> list[Path]:
    """The write-ahead files that a running etcd has unlocked.

    etcd must not delete them: it would not wait for the base, and looks only every 30 seconds.
    """
    paths = wal.files(data)
    released: list[Path] = []
    for path in paths:
        with path.open("r+b") as file:
            try:
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except OSError:
                return released
        released.append(path)
    return []  # No file is locked, so etcd has died, and its silence releases nothing.
