"""A cluster that has lost writes may never heal, and the checker must still read them back."""

from sim.promises.rig import UnhealedError
from tests.faults.trials import verdict_of


def never_heal(rig):
    raise UnhealedError("not healthy")


def test_a_cluster_that_serves_but_never_heals_fails_and_is_audited(tmp_path):
    harm = []
    verdict = verdict_of(tmp_path / "trial", [never_heal, harm.append])
    assert not verdict["passed"]
    assert any("not healthy" in each for each in verdict["examples"]["answers"])
    assert verdict["checked"]["saved"]
    assert not harm
