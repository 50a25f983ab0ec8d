"""The status suggests giving up several nodes at once only if it sees none of them run."""

from dataclasses import replace

import pytest

from tests.node.test_draining import health_of


def advice(down, running_here="", **findings):
    health = replace(health_of("abcde", down), view=None, **findings)
    return [each.rpartition(": ")[2] for each in health.problems(running_here) if "lost" in each]


def test_nodes_that_are_gone_are_named_singly_and_together():
    assert advice("ab") == ["cairn node lost a", "cairn node lost b", "cairn node lost a b"]


def test_more_than_a_minority_is_not_named_together():
    assert advice("abc") == [f"cairn node lost {name}" for name in "abc"]


@pytest.mark.parametrize("sign", ["running_here", "estranged", "outdated"])
def test_no_advice_gives_up_a_node_that_runs(sign):
    assert advice("ab", **{sign: ["b"]}) == ["cairn node lost a"]
