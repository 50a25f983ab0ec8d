"""Recognising access tokens without leaving the front.

The front follows the sessions of every user who has lately called it. Changes are urgent, so by
the time a logout is acknowledged each front has either seen it or lost its lease.
"""

import math
from collections import OrderedDict
from dataclasses import dataclass, field

from cairn.accounts.bridges import Bridge
from cairn.accounts.lost_names import soft_logout_reason
from cairn.accounts.refreshing import refreshed_device
from cairn.accounts.sessions import SESSIONS, Sessions, list_devices, note_seen, read_sessions
from cairn.accounts.users import Sanctions, account_locked, account_suspended
from cairn.cluster.client import Moved
from cairn.cluster.front import Front
from cairn.cluster.restores import Restore, lost_times
from cairn.protocol.errors import MatrixError, forbidden
from cairn.runtime.clock import wall_s
from cairn.runtime.memory import MIB, MemoryClass
from cairn.services.accounts.tokens import hash_token, issued_ms, user_named_in

KNOWN = MemoryClass("access tokens", 192 * MIB)
USER_BYTES, SESSION_BYTES = 1000, 780
"""With the longest user and device IDs."""
SEEN_INTERVAL_S = 3600.0


@dataclass(slots=True)
class Requester:
    """`Authenticator.confirm` brings its standing up to date, so read that after the body."""

    user_id: str
    device_id: str
    is_admin: bool = False
    is_suspended: bool = False
    is_locked: bool = False
    incarnation: str = ""
    bridge: Bridge | None = None
    """The one whose token the request has. Its `device_id` may then be empty."""

    @property
    def author(self) -> str:
        """The device's name in rooms, which is not that of a deleted device with this ID."""
        return self.scoped(self.device_id)

    def scoped(self, endpoint: str) -> str:
        """Its name in a transaction, which must not match one of a deleted device with this ID."""
        return f"{self.incarnation}/{endpoint}" if self.incarnation else endpoint


@dataclass(slots=True)
class Session:
    requester: Requester
    seen_s: float
    expires_s: float
    token_hash: bytes


@dataclass(slots=True)
class _User:
    is_admin: bool
    sanctions: Sanctions = field(default_factory=Sanctions)
    token_hashes: set[bytes] = field(default_factory=set)

    def update(self, who: Requester) -> None:
        who.is_admin = self.is_admin
        who.is_suspended, who.is_locked = self.sanctions.is_suspended, self.sanctions.is_locked


def unknown_token() -> MatrixError:
    return MatrixError(401, "M_UNKNOWN_TOKEN", "Unknown access token", {"soft_logout": False})


def expired_token() -> MatrixError:
    return MatrixError(
        401, "M_UNKNOWN_TOKEN", "The access token has expired", {"soft_logout": True}
    )


def refusal_of(token: str, *restores: Restore) -> MatrixError:
    """For an unknown token. If a restore lost it, the client must keep its encryption keys."""
    if not any(_may_have_lost(each, issued_ms(token)) for each in restores):
        return unknown_token()
    message = "The server was restored from a backup that lacks this session. Sign in again"
    return MatrixError(401, "M_UNKNOWN_TOKEN", message, {"soft_logout": True})


async def refuse_if_suspended(
    front: Front, user_id: str, token_hash: bytes, restore: Restore | None
) -> None:
    """The device may be its owner's, so it must keep its encryption keys."""
    if restore and (message := await front.cluster.call(soft_logout_reason, user_id, token_hash)):
        raise MatrixError(401, "M_UNKNOWN_TOKEN", message, {"soft_logout": True})


def _may_have_lost(restore: Restore, made_ms: int) -> bool:
    if not made_ms:
        return not restore.has_dated_tokens
    return restore.backup_ms <= made_ms <= restore.restored_ms


def not_an_admin() -> MatrixError:
    return forbidden("You are not a server admin")


class Authenticator:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._sessions: dict[bytes, Session] = {}
        self._users: OrderedDict[str, _User] = OrderedDict()
        self._restore: Restore | None = None
        self._feed = front.feeds.open(SESSIONS, self._on_update, self._forget)

    def known(self, token: str) -> Session | None:
        """The token's session, if this front can be sure of it without asking."""
        session = self._sessions.get(hash_token(token))
        if session is None or not self._feed.is_current(session.requester.user_id):
            return None
        self._users.move_to_end(session.requester.user_id)
        return session

    async def look_up(self, token: str) -> Session:
        if user_id := user_named_in(token, self._front.server_name):
            await self._feed.follow([user_id])
            # Not `known`: a lease that has just lapsed says nothing against the token.
            session = self._sessions.get(hash_token(token))
            while self._weight() > KNOWN.limit_bytes:
                self._drop(next(iter(self._users)))
            if session is not None:
                return session
            if found := await self._front.cluster.call(
                refreshed_device, user_id, hash_token(token)
            ):
                device_id, may_be_unheard = found
                if not may_be_unheard:
                    raise expired_token()
                # The answer to its refresh may have been lost, so it counts as expired.
                return Session(Requester(user_id, device_id), wall_s(), 0.0, hash_token(token))
            await refuse_if_suspended(self._front, user_id, hash_token(token), self._restore)
            restores = await self._front.cluster.call(lost_times, user_id) if self._restore else []
            raise refusal_of(token, *restores)
        raise unknown_token()

    async def confirm(
        self, session: Session, as_admin: bool = False, reaches_others: bool = False
    ) -> None:
        """Refuse a request that has outlived its session. One refresh ends no request."""
        who = session.requester
        if not self._feed.is_current(who.user_id):
            try:
                await self._feed.follow([who.user_id])
            except Moved:  # An open request's calls are relayed to the new cluster, but no feed is.
                sessions = await self._front.cluster.call(read_sessions, who.user_id)
                self._on_update(who.user_id, sessions, is_first=True)
        user = self._users.get(who.user_id)
        if session.token_hash not in self._sessions and not await self._front.cluster.call(
            refreshed_device, who.user_id, session.token_hash
        ):
            await refuse_if_suspended(self._front, who.user_id, session.token_hash, self._restore)
            devices = await self._front.cluster.call(list_devices, who.user_id)
            renewal = devices[who.device_id].renewal if who.device_id in devices else None
            # A second refresh forgets this token, but the client must keep its encryption keys.
            raise expired_token() if renewal and renewal.replaced_hashes else unknown_token()
        if user:
            user.update(who)
        if user and user.sanctions.is_locked:
            raise account_locked()
        if reaches_others and user and user.sanctions.is_suspended:
            raise account_suspended()
        if as_admin and not (user and user.is_admin):
            raise not_an_admin()

    def note_seen(self, session: Session, address: str) -> None:
        session.seen_s, who = wall_s(), session.requester
        call = self._front.cluster.call(
            note_seen, who.user_id, who.device_id, session.token_hash, address
        )
        self._front.tasks.spawn(call)

    def _on_update(self, user_id: str, update: Sessions, is_first: bool) -> None:
        if is_first:
            self._restore = update.restore
            self._forget(user_id)
            self._users[user_id] = _User(update.is_admin)
            if not update.started:
                # Made-up names are the first to be dropped, so they push no real user out.
                self._users.move_to_end(user_id, last=False)
        user = self._users[user_id]
        for token_hash in user.token_hashes.intersection(update.ended):
            user.token_hashes.remove(token_hash)
            del self._sessions[token_hash]
        if user.is_admin != update.is_admin or update.sanctions:
            user.is_admin, user.sanctions = update.is_admin, update.sanctions or user.sanctions
            for session in map(self._sessions.__getitem__, user.token_hashes):
                user.update(session.requester)
        for token_hash, device_id, seen_ms, expires_ms in update.started:
            user.token_hashes.add(token_hash)
            incarnation = update.incarnations.get(device_id, "")
            user.update(requester := Requester(user_id, device_id, incarnation=incarnation))
            expires_s = expires_ms / 1000 or math.inf
            self._sessions[token_hash] = Session(requester, seen_ms / 1000, expires_s, token_hash)

    def _weight(self) -> int:
        KNOWN.used_bytes = USER_BYTES * len(self._users) + SESSION_BYTES * len(self._sessions)
        return KNOWN.used_bytes

    def _drop(self, user_id: str) -> None:
        self._feed.drop(user_id)
        self._forget(user_id)

    def _forget(self, user_id: str) -> None:
        if user := self._users.pop(user_id, None):
            for token_hash in user.token_hashes:
                del self._sessions[token_hash]
