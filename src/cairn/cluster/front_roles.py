"""The work that each of a node's fronts takes, so that a write never waits behind other work.

A write's reply is due in a fraction of a second, and its sender can do nothing meanwhile. Polls and
sending can wait for a second or more, and cost less when they do. So each kind has processes of its
own, and the kernel decides among them (`runtime.priority`).

A role only says where work is best done. Every front can do all of it, and does if the right one is
missing. It follows from the front's number, so the list of live fronts says who does what.
See journal/fronts-with-roles.md.
"""

import enum
from collections.abc import Iterable

FROM_LEVEL = 8
"""All fronts must agree on who sends and who has each duty, and earlier ones know no roles."""
FEWEST_FRONTS = 3
"""On a node with fewer, each does everything."""


class Role(enum.Flag):
    WRITES = enum.auto()
    """The public ports, and the shards' duties, such as filling gaps."""
    POLLS = enum.auto()
    """The ports for long-polls, and those that a front for writes passes on."""
    SENDING = enum.auto()
    ALL = WRITES | POLLS | SENDING


_IN_TURN = (
    *(Role.WRITES, Role.POLLS, Role.SENDING),
    *(Role.WRITES, Role.POLLS, Role.WRITES, Role.SENDING),
)


def role_of(index: int, count: int = FEWEST_FRONTS) -> Role:
    """Of one of a node's `count` fronts."""
    return _IN_TURN[index % len(_IN_TURN)] if count >= FEWEST_FRONTS else Role.ALL


def numbers_with(role: Role, count: int) -> list[int]:
    return [index for index in range(count) if role in role_of(index, count)]


def number_of(front: str) -> int:
    """From a name such as `n1/front2`."""
    digits = front.rpartition("/front")[2]
    return int(digits) if digits.isdigit() else 0


def fronts_with(role: Role, fronts: Iterable[str]) -> list[str]:
    """Each node's fronts with that role, or all that it has if there is none."""
    by_node: dict[str, list[str]] = {}
    for front in fronts:
        by_node.setdefault(front.partition("/")[0], []).append(front)
    chosen = []
    for names in by_node.values():
        count = max(map(number_of, names)) + 1
        chosen += [name for name in names if role in role_of(number_of(name), count)] or names
    return sorted(chosen)
