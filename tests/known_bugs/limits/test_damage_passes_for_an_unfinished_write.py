"""A bit flips in the last commit but one of a write-ahead file, in a frame whose header lies in two
sectors. In the control, it lies in one.
"""

import sqlite3
from contextlib import closing

from cairn.storage.logs.sqlite_wal import has_damaged_commit
from tests.rigs.basics import need
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug

HEADER_BYTES, FRAME_BYTES = 32, 24 + 4096
STRADDLING_FRAME = 41


@known_bug("damage-passes-for-unfinished-write")
def test_the_damage_is_noticed(tmp_path):
    with closing(sqlite3.connect(tmp_path / "log", isolation_level=None)) as log:
        log.executescript("PRAGMA page_size=4096; PRAGMA journal_mode=WAL; CREATE TABLE t(n)")
        for number in range(50):
            log.execute("INSERT INTO t VALUES (?)", [number])
        written = (tmp_path / "log-wal").read_bytes()
    start = HEADER_BYTES + (STRADDLING_FRAME - CONTROL) * FRAME_BYTES
    content = bytearray(written[: start + 2 * FRAME_BYTES])
    need(not has_damaged_commit(bytes(content)), "a sound file")
    content[start + 2000] ^= 1
    bug_unless(has_damaged_commit(bytes(content)))
