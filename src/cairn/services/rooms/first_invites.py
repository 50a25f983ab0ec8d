"""Sending a new room's invites to other servers, for as long as their sender may invite.

The request has paid for them all, so they go as fast as those servers take them.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http import HTTPStatus

from cairn.accounts.users import Sanctions, read_account
from cairn.cluster.front import Front
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.federation.client import REQUESTS_AT_ONCE
from cairn.federation.errors import RemoteError, Unreachable
from cairn.federation.judge.shard.judging import is_passing
from cairn.protocol.canonical import decode_object
from cairn.protocol.errors import MatrixError, retry_later
from cairn.protocol.identifiers import server_of
from cairn.rooms.actions.first_invites import (
    FINISH_INVITES,
    HEAD_START_S,
    Inviter,
    awaits_invites,
    begin_invite,
    count_invited,
    end_invites,
    finish_opening,
    owed_invites,
    stops_inviter,
)
from cairn.runtime.abandonment import has_left
from cairn.runtime.backoff import Backoff
from cairn.runtime.errors import Unavailable
from cairn.services.rooms.membership import change_membership

logger = logging.getLogger(__name__)

POLL_S, LEAVING_PATIENCE_S = 0.5, 30.0
SILENCE_S = 50.0
"""For which other servers may put off every invite that is left. Proxies often give up at 60 s."""
INVITES_AT_ONCE = REQUESTS_AT_ONCE // 4
"""To one server. The request and the task together leave half of its places to other work."""


async def invite_all(front: Front, room_id: str, inviter: Inviter, invitees: list[str]) -> None:
    """Waits for as long as invites are being answered. A task sends what is left."""
    if not invitees:
        return
    sending = _Sending(front, room_id, inviter)
    finishing = asyncio.create_task(sending.outlast_faults(invitees))
    progress, silent_s = (0, 0), 0.0
    try:
        while not (await asyncio.wait([finishing], timeout=POLL_S))[0]:
            before = progress
            with sending.excusing_faults():
                progress = sending.steps, await front.cluster.call(count_invited, room_id, invitees)
                # Only the rests count, as a slow call is no silence of another server's.
                silent_s = silent_s + POLL_S if progress == before else 0.0
            if silent_s >= SILENCE_S or sending.is_given_up:
                break
        else:
            finishing.result()
            return
    finally:
        finishing.cancel()
    if sending.held_up:  # After a 429 or a 5xx, a client would make a second room.
        reason = f"The room was made, and its invites will follow: {sending.held_up.message}"
        raise MatrixError(HTTPStatus.CONFLICT, "M_UNKNOWN", reason, {"room_id": room_id})


async def invite_before_leaving(front: Front, room_id: str, user_id: str) -> None:
    if owed := await _owed_by(front, room_id, user_id):
        await _send_at_once(front, room_id, owed)


async def invite_before_levels(front: Front, room_id: str, user_id: str, levels: bytes) -> None:
    if not (owed := await _owed_by(front, room_id, user_id)):
        return
    if await front.cluster.call(stops_inviter, room_id, user_id, decode_object(levels)):
        await _send_at_once(front, room_id, owed)


async def _owed_by(front: Front, room_id: str, user_id: str) -> dict[str, Inviter]:
    owed = await front.cluster.call(owed_invites, room_id)
    return {invitee: inviter for invitee, inviter in owed.items() if inviter.user_id == user_id}


async def _send_at_once(front: Front, room_id: str, owed: dict[str, Inviter]) -> None:
    """Afterwards nobody could send them.

    It refuses while a server is still taking them. One that takes none costs a single wait.
    """
    call, invitees, inviter = front.cluster.call, list(owed), next(iter(owed.values()))
    with suppress(TimeoutError):
        async with asyncio.timeout(LEAVING_PATIENCE_S):
            await _Sending(front, room_id, inviter).finish(invitees)
            return
    owed = await call(owed_invites, room_id)
    slow = set(map(server_of, owed))
    theirs = [each for each in invitees if server_of(each) in slow]
    if await call(count_invited, room_id, theirs):
        raise retry_later("The room's first invites are still being sent", 1000)


class _Sending:
    """One front's part. Any number may work on a room, as each invite is begun at the shard."""

    def __init__(self, front: Front, room_id: str, inviter: Inviter) -> None:
        self._front, self._call = front, front.cluster.call
        self._room_id, self._inviter = room_id, inviter
        self._open: set[str] = set()
        """Invitees who were left to another front, or whose server gave no answer in time."""
        self.steps = 0
        """Servers' verdicts on invites, and faults here. No server is to blame for those."""
        self.held_up: MatrixError | None = None
        """Why this server did not let the last invite out."""
        self.is_given_up = False

    @contextmanager
    def excusing_faults(self) -> Iterator[None]:
        """For as long as the client waits."""
        try:
            yield
        except Unavailable:
            self.steps, self.is_given_up = self.steps + 1, has_left()

    async def outlast_faults(self, invitees: list[str]) -> None:
        while True:
            with self.excusing_faults():
                return await self.finish(invitees)
            await asyncio.sleep(POLL_S)

    async def finish(self, invitees: list[str]) -> None:
        while True:
            await self.send(invitees)
            invitees = list(await self._call(owed_invites, self._room_id))
            awaited = sorted(self._open.union(invitees))
            if not awaited or not await self._call(awaits_invites, self._room_id, awaited):
                return
            await asyncio.sleep(POLL_S)

    async def send(self, invitees: list[str]) -> None:
        """Invites that go out together are siblings in the graph, until an event cites them."""
        by_server = defaultdict[str, list[str]](list)
        for invitee in invitees:
            by_server[server_of(invitee)].append(invitee)
        queues = [(iter(theirs), len(theirs)) for theirs in by_server.values()]
        lanes = [queue for queue, size in queues for _ in range(min(size, INVITES_AT_ONCE))]
        for failure in await asyncio.gather(*map(self._send_each, lanes), return_exceptions=True):
            if failure is not None:
                raise failure

    async def _send_each(self, queue: Iterator[str]) -> None:
        """It stops at an invite that is put off."""
        call, room_id = self._call, self._room_id
        try:
            for invitee in queue:
                if not await self._may_invite():
                    await call(end_invites, room_id, [invitee, *queue])
                elif await call(begin_invite, room_id, invitee):
                    await self._invite(invitee)
                    await call(end_invites, room_id, [invitee])
                else:
                    self._open.add(invitee)
        except MatrixError as error:
            self.held_up = None if isinstance(error, RemoteError) else error

    async def _may_invite(self) -> bool:
        account = await self._call(read_account, self._inviter.user_id)
        return bool(account and not account.is_deactivated and account.sanctions == Sanctions())

    async def _invite(self, invitee: str) -> None:
        room_id, sender = self._room_id, self._inviter.user_id
        direct = {"is_direct": True} if self._inviter.is_direct else {}
        try:
            await change_membership(
                self._front, sender, room_id, invitee, "invite", direct, (), [""]
            )
        except MatrixError as error:
            if error.status in (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.CONFLICT):
                raise
            logger.info("%s was made without an invite of %r: %r", room_id, invitee, error)
            if isinstance(error, Unreachable):  # It may only have waited too long for its place.
                self._open.add(invitee)
            if is_passing(error):
                return
        self.steps, self.held_up = self.steps + 1, None


@runs(FINISH_INVITES, in_order=False, is_slow=True, retries=Backoff(1.0, HEAD_START_S))
async def finish_invites(front: Front, task: Task) -> None:
    call, room_id = front.cluster.call, task.subject
    await call(finish_opening, room_id)
    if not (owed := await call(owed_invites, room_id)):
        return
    await _Sending(front, room_id, next(iter(owed.values()))).send(list(owed))
    if left := await call(owed_invites, room_id):
        raise retry_later(f"{len(left)} invites await their servers", int(HEAD_START_S * 1000))
