"""A node runs no more workers than it has memory for, and says if even the fewest may not fit."""

from types import SimpleNamespace

import pytest

from cairn.node import sizing
from cairn.node.settings import ProcessSettings


@pytest.mark.parametrize(("gigabytes", "workers"), [(64, 12), (4, 4), (2, 2), (1, 2)])
def test_on_twelve_cores(monkeypatch, gigabytes, workers):
    monkeypatch.setattr(sizing, "usable_cores", lambda: 12)
    monkeypatch.setattr(sizing, "total_bytes", lambda: gigabytes * 10**9)
    node = SimpleNamespace(is_storage=True, is_leaving=False)
    charter = SimpleNamespace(
        roster=SimpleNamespace(nodes=[node], storage=lambda: [node]),
        is_local=True,
        has_etcd=False,
        shard_count=16,
        budget_bytes=10**11,
    )
    counts = sizing.worker_counts(charter, node, ProcessSettings())
    assert counts.shard_workers + counts.fronts == workers
    assert bool(sizing.memory_warning(charter, counts)) == (gigabytes == 1)
