"""The cluster's level: the one format in which all its nodes store, send and decide.

A release that can run at several levels keeps to the cluster's, so it can run beside an earlier
release, and be replaced by it. Only `cairn upgrade finalize` raises the level, and nothing lowers
it. The log, each machine's `cluster.json` and each backup record it. The rules for code are in
docs/developers/schema.md.
"""

from cairn.storage.errors import UnknownFormat

FIRST_FORMAT_WITH_LEVELS = 6
"""Also what a record means if it names no level."""
FIRST_LEVEL = 7
"""Data of an earlier format takes this level when it is opened, with every node stopped."""
OLDEST_LEVEL = 7
NEWEST_LEVEL = 8
"""This release runs at those two, and at any between them. A new cluster has the newest."""


def known_level(level: int) -> int:
    if level > NEWEST_LEVEL:
        raise UnknownFormat("The server's data", level, NEWEST_LEVEL)
    return max(level, FIRST_LEVEL)


def parse_level(stamp: bytes | None) -> int:
    """Of the log's `LEVEL_KEY`."""
    return known_level(int(stamp or 0))


def encode_level(level: int) -> bytes:
    return b"%d" % level
