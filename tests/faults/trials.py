"""Running a trial for a test."""

import json

from sim.promises.judge.verdict import judge
from sim.promises.local import Trial, run_trial
from sim.promises.record import read_record
from sim.promises.session import Load


def record_of(directory, faults, *, seed=1, nodes=3, engine="rocksdb", everyday=None, **options):
    load = Load(seed=seed, rate=30, rooms=6, keep_newest=40, everyday=everyday, write_off=False)
    return read_record(run_trial(Trial(load, faults, nodes, engine, **options), directory))


def verdict_of(directory, faults, **options):
    verdict = judge(record_of(directory, faults, **options))
    print(json.dumps(verdict, indent=1))
    return verdict
