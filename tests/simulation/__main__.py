"""`PYTHONHASHSEED=0 python -m tests.simulation SEED [MUTATION...]` replays one trial exactly."""

import asyncio
import json
import os
import sys
import tempfile
import time
from pathlib import Path

from tests.simulation import world


def main(seed, *changes):
    world.begin(int(seed))
    # Only now, as these keep the clocks that they find.
    from cairn.cluster.commit import ledger_links, ledger_writer
    from cairn.cluster.ownership import load_report
    from cairn.net.rpc.connection import Connection
    from cairn.node.features import load_features
    from cairn.runtime import load
    from cairn.runtime.child_pool import ChildPool
    from cairn.runtime.randomness import chance
    from cairn.storage import ledger_files
    from tests.simulation import mutations
    from tests.simulation.trial import Trial

    load_features()
    load.load.__init__(time.thread_time)
    chance.seed(int(seed))
    Connection.__hash__ = world.numbered
    ChildPool.run = lambda _, work: asyncio.to_thread(work)
    load_report._machine_times, load_report.machine_idle_s = lambda: (0.0, 0.0), float
    load_report.wanted_cpu_s, load_report.cores_mark = load_report.cpu_s, int
    for mutation in changes:
        getattr(mutations, mutation)()
    ledger_writer.COPYING_S, ledger_links.AVOID_S, ledger_files.FILE_BYTES = 3, 2, 2000
    ledger_files.sync_directory, os.O_DSYNC = lambda _: None, 0
    with tempfile.TemporaryDirectory() as directory:
        trial = Trial(Path(directory))
        trial.world.run(trial.run())
    trace = trial.storage.trace.hexdigest()
    print(json.dumps({"wrong": trial.wrong, "checks": trial.counts, "trace": trace}), flush=True)
    os._exit(0)


main(*sys.argv[1:])
