"""Events whose write has closed the shard. They are refused, so that none can keep closing it.

Only a bug gets an event here. The record is the process's own, as the shard's writes were dropped.
"""

import logging
from collections.abc import Hashable, Iterator
from contextlib import contextmanager

from cairn.cluster.shard.shard import PASSING_FAULTS, Shard
from cairn.protocol.canonical import encode_canonical
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.runtime.cache import FixedCache, fixed_cache
from cairn.runtime.memory import MIB, MemoryClass

logger = logging.getLogger(__name__)

ATTEMPTS = 2
"""The first failure may have had another cause than the event."""
REASON = "This server could not store the event. Its log has the cause"

failures: "FixedCache[Hashable, int]" = fixed_cache(MemoryClass("failed writes", 2 * MIB), 1800)


def note(write: Hashable, failure: BaseException) -> None:
    """For a failure that has closed the shard, or is about to."""
    if isinstance(failure.__cause__ or failure, PASSING_FAULTS):
        return
    failures[write] = failures.get(write, 0) + 1
    if is_hopeless(write):
        logger.error("A write has closed its shard %d times, and is now refused", ATTEMPTS)


def is_hopeless(write: Hashable) -> bool:
    return failures.get(write, 0) >= ATTEMPTS


@contextmanager
def guarded(shard: Shard, write: Hashable) -> Iterator[None]:
    """Refuse the write if it is hopeless, and note it if it closes the shard."""
    if is_hopeless(write):
        raise MatrixError(500, "M_UNKNOWN", REASON)
    try:
        yield
    except Exception as failure:
        if not shard.is_open:
            note(write, failure)
        raise


def write_of(event: Event) -> Hashable:
    """Not its ID, since a member's retry makes a new one."""
    content = hash(encode_canonical(event.content))
    return event.room_id, event.sender, event.type, event.state_key, event.redacts, content
