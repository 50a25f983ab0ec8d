"""Letting days pass for shards that run in the test's own process."""

import time

from cairn.cluster.budget import reservations
from cairn.cluster.shard import ages, lifetimes
from cairn.runtime import clock


def set_wall_clock(monkeypatch, ahead_s):
    """Only the time of day, as when it is wrong."""
    monkeypatch.setattr(clock, "wall_s", lambda: time.time() + ahead_s)


def pass_time(monkeypatch, since_start_s):
    set_wall_clock(monkeypatch, since_start_s)
    monkeypatch.setattr(ages, "monotonic_s", lambda: time.monotonic() + since_start_s)


def crowd_shares(monkeypatch):
    """A share's lifetime acts only while it is crowded."""
    monkeypatch.setattr(reservations, "UNCROWDED_SHARE", 0)


def expire_all(shard):
    for table in lifetimes.expiring_tables():
        lifetimes.sweep(shard, table)
