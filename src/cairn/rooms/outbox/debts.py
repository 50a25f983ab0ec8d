"""What a room owes to servers that have been written off.

Our events are replayed to such a server, since a cut could take them before it fetched them.
For those that were cut meanwhile, see `undelivered`, which may have to drop some. A server must
still hear of a redaction of something that it holds, and that it was put out. So a room lists those
two kinds, and keeps them through cuts while any server may be owed them.
"""

import enum
from collections.abc import Callable, Iterator

from msgspec import Struct

from cairn.cluster.shard.ages import ago_ms, stamp_ms
from cairn.cluster.shard.budget_classes import DAY_MS, WORKING
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Lifetime, Records, Retention, parts_of
from cairn.rooms.hooks import Hook

on_return: Hook[Callable[[Shard, str, str], None]] = Hook()
"""Given a room, and a server that has been caught up in it."""

OWED_FOR_MS = 30 * DAY_MS
"""After this, what is kept for a server that is away stays only while space is plentiful."""
AFTER_RETURN_MS = 3_600_000


class Essential(Struct, array_like=True, gc=False):
    sent_ms: int
    server: str
    """Whose user the event removes. Empty for a redaction, which is for every server."""


class Versions(Struct, array_like=True, frozen=True, gc=False):
    """Of a debt. A sender may erase only a part that has not changed since the sender read it."""

    replay: int = 0
    set_aside: int = 0


class Doubt(Struct, array_like=True, gc=False):
    since_ms: int
    due_ms: int = 0


class Offer(Struct, array_like=True, frozen=True, gc=False):
    """Pulls have been answered so many `times` with our events in this range of numbers."""

    after: int = 0
    through: int = 0
    times: int = 0


class Left(enum.Enum):
    """What remains of a debt after a replay."""

    NOTHING = "nothing"
    SET_ASIDE = "events that were set aside meanwhile, or are in doubt"
    REPLAY = "more to replay"


ESSENTIALS = Records(
    128,
    "redactions and removals sent",
    Essential,
    Retention(Keep.COMPACTED, "Dropped at a cut, unless it is owed and under 30 days old."),
)
"""By room and event number."""
DEBTS = Records(
    129, "debts of rooms", int, Retention(Keep.QUEUE, "Until the server is caught up.", (WORKING,))
)
"""By room and server: the number of the first event that the server missed."""
DOUBTS = Records(
    640, "events in doubt", Doubt, Retention(Keep.COMPACTED, "Until no body is kept to send.")
)
"""By room, event number and server. The server holds the event, but perhaps in no timeline."""
_WITH_THE_DEBT = Retention(Keep.QUEUE, "As long as the debt.", (WORKING,))
REPLAYS = Records(245, "replays of rooms", int, _WITH_THE_DEBT)
"""Beside a debt: the number from which to replay, or 0 for no replay. With no row, the debt's own.

A debt for an event that the server refuses lasts for weeks, while it takes all the later ones.
"""
RETURNS = Records(
    244,
    "returned servers",
    tuple[int, int],
    Retention(
        Keep.EXPIRES, "For an hour.", (WORKING,), Lifetime(AFTER_RETURN_MS, lambda row: row[1])
    ),
)
"""By room and server: where its debt began, and when it last took some. A stock server answers
first, and only later asks for the parents of what it took."""
VERSIONS = Records(470, "versions of debts", Versions, _WITH_THE_DEBT)
OFFERS = Records(650, "offers in pulls", Offer, _WITH_THE_DEBT)
"""Beside a debt for events that the server acknowledged and did not show."""


@operation("federation.owe")
def owe(
    shard: Shard, index: int, server: str, first_missed: dict[str, int], was_sent: bool = False
) -> None:
    for room_id, number in first_missed.items():
        starts = replay_start(shard, room_id, server), 0 if was_sent else max(number, 1)
        REPLAYS.put(shard, room_id, server, value=min(filter(None, starts), default=0))
        old, now = versions_of(shard, room_id, server), shard.next_position()
        new = Versions(old.replay, now) if was_sent else Versions(now, old.set_aside)
        VERSIONS.put(shard, room_id, server, value=new)
        if (known := DEBTS.get(shard, room_id, server)) is None or number < known:
            DEBTS.put(shard, room_id, server, value=number)


def replay_start(shard: Shard, room_id: str, server: str) -> int:
    start = REPLAYS.get(shard, room_id, server)
    return (DEBTS.get(shard, room_id, server) or 0) if start is None else start


def versions_of(shard: Shard, room_id: str, server: str) -> Versions:
    return VERSIONS.get(shard, room_id, server) or Versions()


@operation("federation.pay")
def pay(shard: Shard, room_id: str, server: str, read: Versions, through: int) -> None:
    """So that a replay which fails need not start again."""
    current = versions_of(shard, room_id, server)
    if not (read.replay == current.replay and 0 < replay_start(shard, room_id, server) <= through):
        return
    REPLAYS.put(shard, room_id, server, value=through + 1)
    first_missed = DEBTS.get(shard, room_id, server)
    if read == current and first_missed is not None and first_missed <= through:
        _note_return(shard, room_id, server)
        DEBTS.put(shard, room_id, server, value=through + 1)


@operation("debts.end_replay")
def end_replay(shard: Shard, room_id: str, server: str, read: Versions) -> Left:
    if (current := versions_of(shard, room_id, server)).replay != read.replay:
        return Left.REPLAY
    for observer in on_return.observers if replay_start(shard, room_id, server) else ():
        observer(shard, room_id, server)
    REPLAYS.put(shard, room_id, server, value=0)
    if current != read:
        return Left.SET_ASIDE
    settle(shard, room_id, server)
    return Left.SET_ASIDE if any(doubts_of(shard, room_id, server)) else Left.NOTHING


@operation("rooms.debts.settle", is_postable=True)
def settle(shard: Shard, room_id: str, server: str) -> None:
    """Erase the debt, unless some of it has yet to be replayed."""
    if not replay_start(shard, room_id, server):
        _note_return(shard, room_id, server)
        for table in DEBTS, REPLAYS, VERSIONS, OFFERS:
            table.delete(shard, room_id, server)


@operation("debts.list_unshown")
def list_unshown(shard: Shard, room_id: str, numbers: list[int]) -> None:
    """So that every try of the debt sends them. Having no date, they last only until a cut."""
    for number in numbers:
        if number and ESSENTIALS.get(shard, room_id, number) is None:
            ESSENTIALS.put(shard, room_id, number, value=Essential(0, ""))


def doubted(shard: Shard, room_id: str, after: int = 0) -> Iterator[int]:
    """By rising number, once for each server. Pauses."""
    for key, _ in DOUBTS.under(shard, room_id, start=(after + 1,)):
        yield parts_of(key, int)[0]
        shard.pause()


def doubts_of(
    shard: Shard, room_id: str, server: str, after: int = 0
) -> Iterator[tuple[int, Doubt]]:
    """By rising number. Pauses."""
    for key, doubt in DOUBTS.under(shard, room_id, start=(after + 1,)):
        number, holder = parts_of(key, int, str)
        if holder == server:
            yield number, doubt
        shard.pause()


def end_doubts_unless_essential(shard: Shard, room_id: str, number: int) -> None:
    """For a compacted event that has no copy. The room itself keeps an essential one."""
    if ESSENTIALS.get(shard, room_id, number) is None:
        DOUBTS.delete_under(shard, room_id, number)


@operation("debts.has_only_doubts")
def has_only_doubts(shard: Shard, room_id: str, server: str) -> bool:
    return any(doubts_of(shard, room_id, server)) and DEBTS.get(shard, room_id, server) is None


def _note_return(shard: Shard, room_id: str, server: str) -> None:
    if (first := DEBTS.get(shard, room_id, server)) is not None:
        earlier, _ = RETURNS.get(shard, room_id, server) or (first, 0)
        RETURNS.put(shard, room_id, server, value=(min(first, earlier), stamp_ms(shard)))


def essentials_for(
    shard: Shard, room_id: str, server: str, after: int
) -> Iterator[tuple[int, Essential]]:
    """Those that the server has missed, by rising number. Pauses."""
    if (first_missed := DEBTS.get(shard, room_id, server)) is not None:
        for key, each in ESSENTIALS.under(shard, room_id, start=(max(first_missed, after + 1),)):
            if each.server in ("", server):
                yield int.from_bytes(key), each
            shard.pause()


def essentials_owed(shard: Shard, room_id: str, in_log_from: int | None) -> Iterator[int]:
    """Those that a server may still be owed. Pauses.

    `in_log_from` is the room's oldest event in the outbound log, which may yet become a debt.
    """
    return (number for number, is_owed in _essentials(shard, room_id, in_log_from) if is_owed)


def forget_essentials(shard: Shard, room_id: str, cut: int, in_log_from: int | None) -> None:
    """The others, up to a cut. Pauses."""
    for number, is_owed in _essentials(shard, room_id, in_log_from):
        if number <= cut and not is_owed:
            ESSENTIALS.delete(shard, room_id, number)


def _essentials(shard: Shard, room_id: str, in_log_from: int | None) -> Iterator[tuple[int, bool]]:
    debts = {parts_of(key, str)[0]: number for key, number in DEBTS.under(shard, room_id)}
    if debts:
        debts[""] = min(debts.values())
    for key, each in ESSENTIALS.under(shard, room_id):
        number = int.from_bytes(key)
        is_in_log = in_log_from is not None and number >= in_log_from
        is_missed = debts.get(each.server, number + 1) <= number or any(
            each.server in ("", *parts_of(holder, str))
            for holder, _ in DOUBTS.under(shard, room_id, number)
        )
        yield number, is_in_log or (is_missed and each.sent_ms > ago_ms(shard, OWED_FOR_MS))
        shard.pause()
