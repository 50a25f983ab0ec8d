"""Faults planted in the server, each with the check that must notice it."""

import asyncio
import math
from types import SimpleNamespace

from cairn.cluster import worker
from cairn.cluster.directory import DRAINED_KEY, encode
from cairn.cluster.ownership import controller
from cairn.cluster.ownership.handover import Handovers
from cairn.cluster.shard import shard
from tests.simulation import trial, world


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


def nodes_keep_draining():
    """No fault of the server's. Every other fault then meets handovers."""

    async def drain_at_random(self):
        while world.now < self.ends_at:
            marks = dict.fromkeys(trial.rng.sample(trial.WORKERS, trial.rng.randrange(4)), "mark")
            self.storage.log.write([(DRAINED_KEY, encode(marks))])
            await asyncio.sleep(trial.rng.uniform(0.2, 2))

    async def run(self):
        trials.append(self)
        await asyncio.gather(original(self), drain_at_random(self))

    async def count(*args):
        trials[0].counts["handover"] += (has_moved := await hand_over(*args))
        return has_moved

    original, trial.Trial.run = trial.Trial.run, run
    hand_over, Handovers._hand_over, trials = Handovers._hand_over, count, []


def a_refusal_is_taken_for_a_death():
    firewalls_refuse()
    controller.ShardController._hold_commits = lambda *_: None


def owners_are_stranded():
    """No fault of the server's. Every fault cuts an owner off, together with a reading front."""
    trial.Trial.weights = (0, 0, 0, 0, 0, 1)
