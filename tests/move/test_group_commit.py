"""A worker's mirrors share commits, and each learns its own outcome."""

import asyncio

from cairn.move.log_copy import GroupCommit
from cairn.storage.log import MAX_COMMIT_BYTES, Change
from cairn.storage.logs.embedded import EmbeddedLog


async def test_changes_share_commits_within_the_logs_limits(tmp_path, monkeypatch):
    log, sizes = EmbeddedLog(tmp_path, 1 << 30), []
    commit, group = log.commit, GroupCommit(log)
    monkeypatch.setattr(
        log, "commit", lambda changes: sizes.append(len(changes)) or commit(changes)
    )
    value = bytes(MAX_COMMIT_BYTES // 10)
    changes = [
        Change([(b"%d" % n, b"x" if n % 3 else None)], [(b"%d" % n, value)]) for n in range(24)
    ]
    first, *others = [asyncio.create_task(group.commit(change)) for change in changes]
    await asyncio.sleep(0)
    first.cancel()
    assert await asyncio.gather(*others) == [n % 3 == 0 for n in range(1, 24)]
    assert sum(sizes) == 24 > 3 * len(sizes)
    await log.close()
