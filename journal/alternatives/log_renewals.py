"""What a routine renewal of the log would cost, on bare etcd. See ../generations-of-the-log.md.

Three members hold some rows and 48 MB of history. The next generation is founded beside them, and
the rows are copied ahead. The pause runs from the seal, through copying what changed, to the opening.
From the project's root: PYTHONPATH=. python journal/alternatives/log_renewals.py
"""

import asyncio
import os
import tempfile
import time
from pathlib import Path

from cairn.node.disk import allocated_bytes
from cairn.storage.log import Change, Span
from cairn.storage.logs.etcd import EtcdLog
from tests.storage.test_logs import etcd_members, until_answered


async def put(log, rows):
    await until_answered(lambda: log.commit([Change(put=rows)]))


async def renew(old_directory, new_directory, live_megabytes):
    rows = [(b"r%03d" % number, os.urandom(1 << 20)) for number in range(live_megabytes)]
    with etcd_members(old_directory, 3) as (members, tls):
        old = EtcdLog(lambda: list(members), tls, 1 << 30)
        for row in rows:
            await put(old, [row])
        history = Change([(b"never", b"")], [(b"never", bytes(1 << 20))])
        for _ in range(48):
            await until_answered(lambda: old.commit([history]))
        with etcd_members(new_directory, 3) as (heirs, new_tls):
            new = EtcdLog(lambda: list(heirs), new_tls, 1 << 30)
            for row in rows:
                await put(new, [row])
            await put(old, [(b"w%02d" % number, bytes(500)) for number in range(48)])
            began = time.monotonic()
            await put(old, [(b"sealed", b"")])
            (changed,) = await until_answered(lambda: old.read([Span(b"w", b"x")]))
            await put(new, changed)
            await put(new, [(b"open", b"")])
            pause_s = time.monotonic() - began
            await asyncio.sleep(1)
            size = sum(allocated_bytes(each / "m0") for each in (old_directory, new_directory))
            print(f"{live_megabytes} MB of rows: {pause_s:.3f} s, {size / 1e6:.0f} MB on a node")
            await new.close()
        await old.close()


for megabytes in (1, 32) * 3:
    with tempfile.TemporaryDirectory() as first, tempfile.TemporaryDirectory() as second:
        asyncio.run(renew(Path(first), Path(second), megabytes))
