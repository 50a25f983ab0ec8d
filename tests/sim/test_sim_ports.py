"""Claiming ports in a row."""

from types import SimpleNamespace

from sim.servers import ports


def test_a_failed_try_gives_its_ports_back(monkeypatch):
    claims, starts, taken = {}, iter([10_000, 10_010]), 10_003

    def claim(port):
        if port != taken:
            claims[port] = SimpleNamespace(close=lambda: None)
        return port != taken

    monkeypatch.setattr(ports, "_claims", claims)
    monkeypatch.setattr(ports, "_claim", claim)
    monkeypatch.setattr(ports, "free_port", lambda: next(filter(claim, starts)))
    assert ports.free_ports(5) == 10_010
    assert sorted(claims) == list(range(10_010, 10_015))
