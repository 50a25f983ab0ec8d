"""Keeping one room's failure from a reader's other rooms."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager

from cairn.cluster.shard.shard import Shard
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

LOG_INTERVAL_S = 60.0
"""Every sync of every member meets the same failure."""


class _Logged:
    def __init__(self, shard: Shard) -> None:
        self.until = 0.0


@contextmanager
def contained(shard: Shard, room_id: str) -> Iterator[None]:
    """Log and swallow an error in reading a room, unless another attempt would cure it."""
    try:
        yield
    except Unavailable:
        raise
    except Exception:
        if monotonic_s() > (logged := shard.local(_Logged)).until:
            logged.until = monotonic_s() + LOG_INTERVAL_S
            logger.exception("%s could not be read for a sync", room_id)
