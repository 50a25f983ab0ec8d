import pytest


@pytest.mark.parametrize("nodes", [1, 3])
def test_up(start_cairn, nodes):
    server = start_cairn(nodes=nodes)
    assert server.status()["healthy"]
