"""On SIGURG, a worker writes what it holds for others to a file in `$HELD_REPORTS`."""

import gc
import json
import os
import signal
from pathlib import Path


def report(*_):
    from cairn.cluster.admission_queue import CallQueue
    from cairn.net.http.server import HttpServer
    from cairn.runtime.memory import CLASSES
    from cairn.runtime.places import Places
    from cairn.runtime.shared_work import SharedWork

    held = {name: each.used_bytes for name, each in CLASSES.items() if each.refit is None}
    counts = {
        Places: lambda each: each._taken + len(each._lines),
        SharedWork: lambda each: len(each._running),
        HttpServer: lambda each: len(each._running),
        CallQueue: lambda each: len(each._lines),
    }
    gc.unfreeze()
    for each in gc.get_objects():
        if count := counts.get(kind := type(each)):
            held[kind.__name__] = held.get(kind.__name__, 0) + count(each)
    gc.freeze()
    draft = Path(os.environ["HELD_REPORTS"], f"{os.getpid()}.draft")
    draft.write_text(json.dumps({name: amount for name, amount in held.items() if amount}))
    draft.rename(draft.with_suffix(".json"))


signal.signal(signal.SIGURG, report)
