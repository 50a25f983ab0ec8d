"""Clusters that share a machine."""

import secrets

from cairn.node.founding import local_nodes


def test_two_clusters_that_draw_one_address_get_different_ports(monkeypatch):
    drawn = {bound: secrets.randbelow(bound) for bound in (200, 256, 128)}
    monkeypatch.setattr(secrets, "randbelow", drawn.get)
    first, second = local_nodes(3), local_nodes(3)  # Neither listens yet.
    assert first[0].host == second[0].host
    assert len({(node.host, node.internal_port) for node in first + second}) == 6
