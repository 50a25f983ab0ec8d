"""A returning server's extremities that no pull of its own would get a bridge for.

One is past the anchor horizon, and is fetched from that server. Another it gets after the bridge,
from a third server's backlog, or keeps because it heard from a third server first. So we ask for
its extremities when its replay has ended, and ever after a bridge, as a third server can return at
any time.
"""

import msgspec
from msgspec.structs import replace

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.cluster.tasks.queue import Task, finish_task, schedule_task
from cairn.federation.send.shard import bridges, spans
from cairn.federation.send.shard.bridges import LOOK, WATCHES_FROM_LEVEL, Watch
from cairn.protocol.events import Event
from cairn.rooms.gaps import expired
from cairn.rooms.model import StateVersion
from cairn.rooms.outbox import debts, paths
from cairn.rooms.outbox.copies import copy_of
from cairn.rooms.outbox.debts import DEBTS, RETURNS
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed, shared_room
from cairn.runtime.backoff import Backoff

LOOKS = 64
BETWEEN_LOOKS = Backoff(1.0, 120.0)
"""Two hours in all. A Synapse that fails for longer drops its backlog, and a Cairn looks itself."""
BETWEEN_LATE_LOOKS_S = 3600.0
"""After those, for a third server that was itself down, or runs other software."""
LATE_WATCHES = Records(
    2520,
    "lasting watches for loose extremities",
    int,
    Retention(Keep.FLOOR, "At most a row for each server that was given a ladder."),
)
"""By room and server: the `Watch.number` of the only one that goes on past `LOOKS`."""


@operation("federation.unknown_ends")
def unknown_ends(shard: Shard, room_id: str, server: str, ends: list[str]) -> list[str]:
    """Those extremities of a returning server that may have expired here."""
    room = open_room(shard, room_id)
    if room is None or not room.head.horizon or not _is_member(room, server):
        return []
    returned = RETURNS.get(shard, room_id, server)
    is_back = returned is not None and returned[0] <= room.head.last
    if not (is_back or DEBTS.get(shard, room_id, server) or paths.lately_lacked(shard, room_id)):
        return []
    return [each for each in room.unknown_among(ends) if copy_of(room, each) is None]


@operation("federation.take_expired_end")
def take_expired_end(
    shard: Shard, room_id: str, server: str, end: Event, state: StateVersion | None
) -> bool:
    """With no state before it, this only says whether it is an expired message."""
    with (room := shared_room(shard, room_id, server)).writing():
        if (is_expired := expired.is_hidden(room, end, server)) and state is not None:
            spans.anchor_again(room, end, state)
        return is_expired


@debts.on_return
def _look_after_replay(shard: Shard, room_id: str, server: str) -> None:
    if level_of(shard) >= WATCHES_FROM_LEVEL:
        bridges.begin_watch(shard, room_id, Watch(server, is_brief=True))


@operation("federation.plan_look")
def plan_look(shard: Shard, room_id: str, server: str) -> str | None:
    """A member of ours, for whom to ask for a join's template. None if the watch is over."""
    room = open_room(shard, room_id)
    if room is None or not _is_member(room, server):
        return None
    return next((user_id for user_id, _ in room.members("join", shard.server_name)), None)


@operation("federation.end_look")
def end_look(shard: Shard, room_id: str, task: Task, ends: list[str] | None) -> None:
    """`ends` is None if the server did not answer. It is asked again, unless the watch is over."""
    last = msgspec.msgpack.decode(task.details, type=Watch)
    watch, room = replace(last, looks=last.looks + 1), open_room(shard, room_id)
    if ends is not None and room is not None and _is_member(room, watch.server):
        _lead_loose(room, watch, ends)
        if watch.is_brief and not watch.loose:
            return
    is_news = watch.loose and watch.loose not in (last.loose, watch.led)
    if not finish_task(shard, room_id, task.number):
        return
    if watch.looks < LOOKS:
        delay_s = BETWEEN_LOOKS.delay_s(1 if is_news else watch.looks)
    elif _lasts(shard, room_id, watch):
        # Never twice in a row, or a server with ever new extremities would set the pace.
        is_urgent = is_news and last.loose in ([], last.led)
        delay_s = BETWEEN_LOOKS.first_s if is_urgent else BETWEEN_LATE_LOOKS_S
    else:
        return
    schedule_task(shard, Task(LOOK, room_id, msgspec.msgpack.encode(watch)), delay_s)


def _lasts(shard: Shard, room_id: str, watch: Watch) -> bool:
    """Each bridge begins a watch, so one that comes this far takes over from the one before."""
    if watch.is_brief:
        return False
    if not watch.number:
        watch.number = (LATE_WATCHES.get(shard, room_id, watch.server) or 0) + 1
        LATE_WATCHES.put(shard, room_id, watch.server, value=watch.number)
    return LATE_WATCHES.get(shard, room_id, watch.server) == watch.number


def _lead_loose(room: Room, watch: Watch, ends: list[str]) -> None:
    """One that is loose at two looks in a row gets a bridge, as a backlog may yet pass it."""
    earlier, watch.loose, tips = watch.loose, [], spans.as_tips(room, ends)
    # The newest is no fork, but only as far as it has come. That may be one that we lack.
    goal = tips.pop().number if tips and len(tips) == len(set(ends)) else room.head.last
    if not (older := [end for end in tips if end.event_id not in room.extremities]):
        return
    with room.writing():
        if spans.harm_of(room, {end.state for end in older}):
            watch.loose = [end.event_id for end in older]
        is_due = watch.loose != watch.led and not set(earlier).isdisjoint(watch.loose)
        if is_due and not bridges.is_waiting(room, watch.server, ends):
            watch.led, watch.is_brief = watch.loose, False
            bridges.make(room, watch.server, older, goal)


def _is_member(room: Room, server: str) -> bool:
    return server in room.joined_servers and is_allowed(room, server)
