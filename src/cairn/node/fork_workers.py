"""Starting a node's workers from one process, so that they share what it has imported.

That is 45 MB and over a second of CPU for each worker. This program imports everything, forks once
for each worker, prints their pids and ends. They then become children of the supervisor, which has
asked to adopt orphans. A worker that dies later is started again by itself, in the ordinary way.
"""

import contextlib
import ctypes
import gc
import importlib
import json
import os
import time
from pathlib import Path

from cairn.node.features import load_features
from cairn.node.forked import PLAN_VARIABLE
from cairn.node.tether import die_with

ADOPTION_POLL_S = 0.002
_OWN_NAME = "cairn.node.fork_workers"


def main() -> None:
    gc.disable()
    supervisor, forker = os.getppid(), os.getpid()
    plan: list[tuple[str, list[int], list[int]]] = json.loads(os.environ.pop(PLAN_VARIABLE))
    load_features()
    modules = [importlib.import_module(name) for name, _, _ in plan]
    gc.freeze()  # Collecting first would take a fifth of the time, to free 0.5% of the objects.
    everyones = {each for _, streams, listeners in plan for each in (*streams, *listeners)}
    for module, (name, streams, listeners) in zip(modules, plan, strict=True):
        if pid := os.fork():
            print(pid, flush=True)
            continue
        for number, stream in enumerate(streams):
            os.dup2(stream, number)
        for descriptor in everyones.difference(listeners):
            os.close(descriptor)
        _rename(name)
        while os.getppid() == forker:
            time.sleep(ADOPTION_POLL_S)
        if die_with(supervisor):
            module.run_worker(module.serve)
        break
    os._exit(0)


def _rename(name: str) -> None:
    """So that `ps` tells the kinds of worker apart. Their names are just as long as this one."""
    with contextlib.suppress(OSError, ValueError):
        start = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[45])
        offset = Path("/proc/self/cmdline").read_bytes().index(_OWN_NAME.encode())
        if start and len(name) == len(_OWN_NAME):
            ctypes.memmove(start + offset, name.encode(), len(name))


if __name__ == "__main__":
    main()
