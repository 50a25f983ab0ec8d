"""A copy that does not keep up with new writes is a problem, and promises no time."""

from types import SimpleNamespace

import pytest

from cairn.move import follower
from cairn.move.cutover import Phase
from cairn.move.mirror import Progress
from cairn.move.pairing import Size
from cairn.move.status import STALL_PATIENCE_S, CopyWait, Status, status_of
from cairn.move.target import CopyProgress


def status(**progress):
    departure = SimpleNamespace(phase=Phase.COPYING, sealed_s=0.0)
    return status_of(departure, CopyProgress(False, 900, 100.0, **progress), Size(1000, 0), 48, [])


def test_only_a_copy_that_lags_is_named():
    lagging = status(lag_s=12.0, drain_s=8.0, verified_shards=48)
    assert lagging.seconds_left is None
    (problem,) = lagging.problems
    assert "12 s behind" in problem
    assert "CPU" in problem
    assert (status().problems, status().seconds_left) == ([], 1.0)
    assert status(lag_s=1.0, verified_shards=48, is_caught_up=True).problems == []


@pytest.mark.parametrize(
    ("age_s", "carried", "lag_s", "is_named"),
    [(60, 50, None, True), (5, 50, None, False), (60, 200, None, False), (60, 50, 1.0, False)],
)
async def test_so_is_a_first_pass_that_crawls(monkeypatch, age_s, carried, lag_s, is_named):
    worker = follower.Follower.__new__(follower.Follower)
    worker.mirrors = {0: SimpleNamespace(progress=lambda: Progress(lag_s=lag_s))}
    worker._connected_at, worker._samples = 0.0, [(0.0, 0), (1.0, carried)]
    worker._allowed_rate = lambda: 1000
    monkeypatch.setattr(follower, "monotonic_s", lambda: age_s)
    report = await follower.report_progress.function(worker)
    assert bool(status(is_crawling=report.is_crawling).problems) is is_named


@pytest.mark.parametrize(
    ("at", "gives_up"),
    [
        (lambda n: {"copied_bytes": n, "total_bytes": 10**6}, False),
        (lambda n: {"copied_bytes": 9, "total_bytes": 9, "verified_pages": n}, False),
        (lambda n: {"copied_bytes": n, "total_bytes": 10**6 + 2 * n}, True),
        (lambda n: {"lag_s": 40.0 + n % 7, "verified_shards": 46 + n % 3}, True),
        (lambda n: {}, True),
    ],
    ids=["copying", "verifying", "outrun", "hovering", "silent"],
)
def test_a_command_waits_only_while_the_copy_gains(at, gives_up):
    wait, seconds = CopyWait(0.0), range(3 * int(STALL_PATIENCE_S))
    assert any(wait.has_stalled(Status("copying", **at(n)), n) for n in seconds) is gives_up
