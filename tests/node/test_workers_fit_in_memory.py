"""A node runs no more workers than it has memory for, and says if even the fewest may not fit."""

from types import SimpleNamespace

import pytest

from cairn.node import sizing
from cairn.node.settings import ProcessSettings


def counts_on(monkeypatch, cores, gigabytes):
    monkeypatch.setattr(sizing, "usable_cores", lambda: cores)
    monkeypatch.setattr(sizing, "total_bytes", lambda: gigabytes * 10**9)
    node = SimpleNamespace(is_storage=True, is_leaving=False)
    charter = SimpleNamespace(
        roster=SimpleNamespace(nodes=[node], storage=lambda: [node]),
        is_local=True,
        has_etcd=False,
        shard_count=16,
        budget_bytes=10**11,
    )
    return charter, sizing.worker_counts(charter, node, ProcessSettings())


@pytest.mark.parametrize(
    ("cores", "gigabytes", "fronts"), [(2, 16, 1), (3, 16, 2), (4, 4, 2), (4, 8, 3), (12, 64, 8)]
)
def test_roles_take_four_cores_and_the_memory(monkeypatch, cores, gigabytes, fronts):
    assert counts_on(monkeypatch, cores, gigabytes)[1].fronts == fronts


@pytest.mark.parametrize(("gigabytes", "workers"), [(64, 12), (4, 4), (2, 2), (1, 2)])
def test_on_twelve_cores(monkeypatch, gigabytes, workers):
    charter, counts = counts_on(monkeypatch, 12, gigabytes)
    assert counts.shard_workers + counts.fronts == workers
    assert bool(sizing.memory_warning(charter, counts)) == (gigabytes == 1)
