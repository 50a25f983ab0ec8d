"""Faults planted in the server, each with the check that must notice it."""

import math
from types import SimpleNamespace

from cairn.cluster import worker
from cairn.cluster.ownership import controller
from cairn.cluster.shard import shard
from tests.simulation import world


def reply_without_the_lease():
    def reply(self, *args):
        host, self.host = self.host, SimpleNamespace(has_lease=lambda: True)
        try:
            original(self, *args)
        finally:
            self.host = host

    original, shard.Shard._reply = shard.Shard._reply, reply


def front_lease_outlives_the_workers():
    original = worker.subscription_handlers
    worker.subscription_handlers = lambda _, shard_at: original(lambda: math.inf, shard_at)


def retries_run_again():
    worker.run_once = lambda shard, _, called, args: worker.pack(called.function(shard, *args))


def firewalls_refuse():
    """No fault of the server's."""
    world.World.firewalls_refuse = True


def a_refusal_is_taken_for_a_death():
    firewalls_refuse()
    controller.ShardController._hold_commits = lambda *_: None
