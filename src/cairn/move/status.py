"""The state of a move as the operator is told it, and how long a command waits for the copy."""

import math

import msgspec

from cairn.move.cutover import Departure
from cairn.move.pairing import Size
from cairn.move.target import MAX_DRAIN_S, MAX_LONG_DRAIN_S, CopyProgress

WITHIN_REACH_S = 30.0
TRAILING_PATIENCE_S = 30.0
"""How long a copy that is within reach is given to catch up."""
STALL_PATIENCE_S = 90.0
SLOW_ADVICE = (
    "New writes may outrun it: free CPU in both clusters, check the link, raise --rate, "
    "or wait for a quieter hour"
)


class Status(msgspec.Struct, frozen=True):
    phase: str
    copied_bytes: int = 0
    total_bytes: int = 0
    bytes_per_s: int = 0
    seconds_left: float | None = None
    lag_s: float | None = None
    verified_shards: int = 0
    verified_pages: int = 0
    """Of rows, in each shard's first verification."""
    shards: int = 0
    is_caught_up: bool = False
    is_within_reach: bool = False
    """It is verified and keeps pace, so it may catch up when a cutover lifts its rate limit."""
    is_active: bool = False
    """The new cluster is serving."""
    pause_s: float | None = None
    """How long the last cutover or rehearsal stayed sealed."""
    problems: list[str] = []
    hazards: list[str] = []
    """What a cutover would be refused over. Only `Operator.review` fills this and the next."""
    differences: list[str] = []


class CopyWait:
    """Tells from a series of statuses when waiting longer for the copy would not help."""

    def __init__(self, began_s: float) -> None:
        self._gained_at = began_s
        self._in_reach_at = math.inf
        self._best = [-math.inf] * 3

    def is_over(self, status: Status, now_s: float) -> bool:
        """The copy has caught up, or is seen to trail at a distance that it keeps."""
        if status.is_within_reach:
            self._in_reach_at = min(self._in_reach_at, now_s)
        has_trailed = status.is_within_reach and now_s > self._in_reach_at + TRAILING_PATIENCE_S
        return status.is_caught_up or has_trailed

    def has_stalled(self, status: Status, now_s: float) -> bool:
        """It has long come no nearer to its end than it once was."""
        left = status.total_bytes - status.copied_bytes if status.total_bytes else math.inf
        # Once a copy follows the log, the bytes that are left are only those of the last moments.
        is_first_pass = status.lag_s is None and left > 0
        marks = [
            -left if is_first_pass else -math.inf,
            status.verified_shards,
            status.verified_pages,
        ]
        best = [max(pair) for pair in zip(self._best, marks, strict=True)]
        if best != self._best:
            self._best, self._gained_at = best, now_s
        return now_s > self._gained_at + STALL_PATIENCE_S


def status_of(
    departure: Departure, progress: CopyProgress, size: Size, shards: int, problems: list[str]
) -> Status:
    total = max(size.archived_bytes + size.blob_bytes, progress.held_bytes)
    seconds_left = None
    if progress.is_caught_up:
        seconds_left = 0.0
    elif progress.bytes_per_s:
        seconds_left = round((total - progress.held_bytes) / progress.bytes_per_s, 1)
    is_verified = progress.verified_shards == shards
    is_near = progress.lag_s is not None and progress.lag_s < WITHIN_REACH_S
    if progress.obstacle and not progress.is_caught_up:
        problems.append(f"The copy is waiting: {progress.obstacle}.")
    elif progress.lag_s is not None and progress.drain_s >= MAX_DRAIN_S:
        seconds_left = None  # It depends on new writes, and not on the bytes that are left.
        problems.append(
            f"The copy is {progress.lag_s:.0f} s behind, and the rest would take "
            f"{progress.drain_s:.1f} s of the {MAX_DRAIN_S:g} that a cutover allows. {SLOW_ADVICE}."
        )
        if is_verified and progress.drain_s < MAX_LONG_DRAIN_S:
            problems[-1] += " Or accept a longer pause with: cairn move cutover --long-pause."
    elif progress.is_crawling:
        problems.append(f"The copy runs at under a tenth of its rate. {SLOW_ADVICE}.")
    if progress.mismatches:
        problems.append(f"Shards rebuilt after failing verification: {progress.mismatches}.")
    return Status(
        phase=departure.phase.value,
        copied_bytes=total if progress.is_caught_up else progress.held_bytes,
        total_bytes=total,
        bytes_per_s=round(progress.bytes_per_s),
        seconds_left=seconds_left,
        lag_s=None if progress.lag_s is None else round(progress.lag_s, 2),
        verified_shards=progress.verified_shards,
        verified_pages=progress.verified_pages,
        shards=shards,
        is_caught_up=progress.is_caught_up,
        is_within_reach=(is_verified and is_near and not progress.obstacle)
        or progress.is_caught_up,
        is_active=progress.is_active,
        pause_s=round(departure.sealed_s, 3) or None,
        problems=problems,
    )
