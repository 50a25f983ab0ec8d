"""Before format 6, no withdrawal followed an invite that a ban or another's kick had ended."""

import logging

from cairn.cluster.shard.migrating import Progress, finish_migration, migration
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.membership import rows
from cairn.rooms.membership.withdrawals import withdraw_unless_believed
from cairn.rooms.model import Found
from cairn.rooms.registry import open_room, room_ids
from cairn.rooms.room import Room
from cairn.rooms.store.event_store import MissingEventError

logger = logging.getLogger(__name__)

_ENDS = ("leave", "ban")


@migration(58)
def withdraw_ended_invites(shard: Shard, progress: Progress) -> None:
    finish_migration(shard, 7)
    finish_migration(shard, rows.MIGRATION)
    for room_id in room_ids(shard, progress.cursor.decode()):
        try:
            if room := open_room(shard, room_id):
                for (_, user_id), _ in room.state_items(type=MEMBER):
                    if _is_outside(room, user_id):
                        with room.writing():
                            _withdraw_last_invite(room, user_id)
                    shard.pause()
        except (MissingEventError, MatrixError):
            logger.exception("The ended invites of %s cannot be checked", room_id)
        progress.save(room_id.encode())
        shard.pause()


def _is_outside(room: Room, user_id: str) -> bool:
    server = server_of(user_id)
    is_told = server == room.shard.server_name or server in room.joined_servers
    return not is_told and room.membership(user_id) in _ENDS


def _withdraw_last_invite(room: Room, user_id: str) -> None:
    """It may lie beneath several bans and unbans."""
    event, end = room.state_event((MEMBER, user_id)), None
    while event and event.membership in _ENDS and event.sender != user_id:
        event, end = _replaced_by(room, event), event
        room.shard.pause()
    if event and end and event.membership == "invite":
        withdraw_unless_believed(room, event, end)


def _replaced_by(room: Room, event: Event) -> Event | None:
    cited = (each for each in map(room.lookup, event.auth_events) if isinstance(each, Found))
    return next((each.entry.event for each in cited if each.entry.event.key == event.key), None)
