"""Faults planted in the server, each with the check that must notice it."""

import asyncio
import math
from types import SimpleNamespace

from cairn.cluster import worker
from cairn.cluster.directory import DRAINED_KEY, encode
from cairn.cluster.ownership import controller
from cairn.cluster.ownership.handover import Handovers
from cairn.cluster.shard import shard
from cairn.net.rpc import connection
from tests.simulation import exchanges, rounds, trial, world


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


def frames_go_through_exchanges():
    """No fault of the server's. The exchanges have faults of their own, beside all the others."""

    async def run(self):
        model = exchanges.Exchanges(self.world)
        self.world.on_start = exchanges.join
        await original(self)
        self.counts += model.counts

    original, trial.Trial.run = trial.Trial.run, run


def copies_are_taken_twice():
    def take_again(self, copies, messages):
        for _, place, _, frame in copies:
            messages += connection._decode_frame(frame)
            self.frames_taken = max(self.frames_taken, place + 1)
        return True

    connection.Connection._take_again = take_again


def rounds_go_through_exchanges():
    """No fault of the server's."""
    rounds.Exchanges().install()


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


def faults_strike_handovers():
    """No fault of the server's. Each hits an owner, an heir or a front at a step of a handover."""

    def watch(target, name):
        async def step(self, *args):
            if name in awaited and (heirs := self._heartbeat.heirs or moving.get(self._name)):
                awaited.pop(name).set_result([self._name, *list(heirs.values())[:1]])
            return await original(self, *args)

        original = getattr(target, name)
        setattr(target, name, step)
        steps.append(name)

    async def note_heirs(self, heirs):
        moving[self._name] = heirs
        try:
            return await hand_over(self, heirs)
        finally:
            moving.pop(self._name, None)

    async def strike(self, _):
        rng, front = trial.rng, trial.FRONTS[1]
        awaited[rng.choice(steps)] = reached = asyncio.get_running_loop().create_future()
        await asyncio.wait([reached], timeout=5)
        awaited.clear()
        if not reached.done():
            return
        await asyncio.sleep(rng.choice([0, rng.expovariate(200), rng.expovariate(30)]))
        name = rng.choice([*reached.result(), front])
        harm = rng.choice(["freeze", "cut off", "cut off" if name == front else "kill"])
        self.counts["strike"] += 1
        process = self.world.processes[name]
        process.is_frozen = harm == "freeze"
        if harm == "kill":
            self.world.kill(name)
            moving.pop(name, None)
        elif harm == "cut off":
            self.world.cut_off = {name, front}
            self.world.reset_crossing_connections()
        await asyncio.sleep(rng.uniform(0.1, 5))
        process.is_frozen, self.world.cut_off = False, set()
        if harm == "kill":
            self.start_worker(name)

    nodes_keep_draining()
    steps, awaited, moving = [], {}, {}
    hand_over, Handovers._hand_over = Handovers._hand_over, note_heirs
    for name in ("_prepare", "_tell", "tend"):
        watch(Handovers, name)
    watch(controller.ShardController, "dismiss_fronts")
    owners_are_stranded()
    trial.Trial.strand = strike


def fronts_are_not_waited_for():
    async def dismiss_fronts(self):
        self._dismissal = None

    controller.ShardController.dismiss_fronts = dismiss_fronts


def a_refusal_is_taken_for_a_death():
    firewalls_refuse()
    controller.ShardController._hold_commits = lambda *_: None


def owners_are_stranded():
    """No fault of the server's. Every fault cuts an owner off, together with a reading front."""
    trial.Trial.weights = (0, 0, 0, 0, 0, 1)
