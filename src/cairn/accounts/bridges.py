"""The registered bridges (application services), and the names that they own.

Every shard has a copy of the list, so that no event or registration has to ask for it.
https://spec.matrix.org/latest/application-service-api/
"""

import re
from collections.abc import Iterable
from hashlib import blake2b

from msgspec import Struct

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of

FROM_LEVEL = 8
MAX_BRIDGES = 24
"""A copy of the largest event for each must fit in the step that stores the event."""
PUPPET_NAME = re.compile("[!-9;-~]+")
"""The localparts that the specification calls historical."""


class Namespace(Struct, frozen=True):
    regex: str
    exclusive: bool


class Registration(Struct, frozen=True):
    id: str
    url: str
    """Empty for one that is sent nothing."""
    as_token_hash: bytes
    hs_token: str
    bot: str
    """The user ID that it has unless it names another."""
    users: tuple[Namespace, ...] = ()
    aliases: tuple[Namespace, ...] = ()
    rooms: tuple[Namespace, ...] = ()
    protocols: tuple[str, ...] = ()
    networks: tuple[str, ...] = ()
    """If any are listed, its token works only from them."""
    is_rate_limited: bool = True
    ephemeral_fields: tuple[str, ...] = ()
    """The names under which its transactions carry typing, receipts and presence."""
    wants_keys: bool = False
    """MSC3202: its transactions carry changes of devices, and counts of one-time keys."""
    added_ms: int = 0


class Names:
    """As in Synapse, an expression has to match only the beginning of a name."""

    def __init__(self, namespaces: Iterable[Namespace]) -> None:
        self._all = [(re.compile(each.regex).match, each.exclusive) for each in namespaces]

    def __contains__(self, name: str) -> bool:
        return any(match(name) for match, _ in self._all)

    def reserves(self, name: str) -> bool:
        return any(is_exclusive and match(name) for match, is_exclusive in self._all)


class Bridge:
    def __init__(self, registration: Registration) -> None:
        self.registration = registration
        self.id, self.bot, self.url = registration.id, registration.bot, registration.url
        self.aliases, self.rooms = Names(registration.aliases), Names(registration.rooms)
        self._users, self._server = Names(registration.users), server_of(self.bot)
        self.incarnation = "bridge-" + blake2b(self.id.encode(), digest_size=6).hexdigest()
        """Of its requests that name no device. Two bridges can act as one member."""

    def has_user(self, user_id: str) -> bool:
        """It hears of this user, and may act as them."""
        return user_id == self.bot or (
            server_of(user_id) == self._server and user_id in self._users
        )

    def owns_user(self, user_id: str) -> bool:
        return user_id == self.bot or (
            server_of(user_id) == self._server and self._users.reserves(user_id)
        )


class Registry:
    def __init__(self, registrations: Iterable[Registration] = ()) -> None:
        self.by_id = {each.id: Bridge(each) for each in registrations}
        self.by_token = {each.registration.as_token_hash: each for each in self.by_id.values()}
        self.listeners = [each for each in self.by_id.values() if each.url]

    def owner_of(self, user_id: str) -> Bridge | None:
        for bridge in self.by_id.values():
            if bridge.owns_user(user_id):
                return bridge
        return None

    def payer_of(self, user_id: str) -> str:
        """Whose allowances a user spends. A bridge's puppets share those of its bot."""
        owner = self.owner_of(user_id) if self.by_id else None
        return owner.bot if owner else user_id

    def check_user(self, user_id: str, asker: Bridge | None) -> None:
        """Whether the name may be registered by that bridge, or by anyone who is no bridge."""
        if asker and not asker.has_user(user_id):
            raise _exclusive(f"{user_id} is outside the namespaces of this bridge")
        if not (asker and asker.owns_user(user_id)) and self.owner_of(user_id):
            raise _exclusive("That username is reserved for a bridge")

    def check_alias(self, alias: str, asker: Bridge | None) -> None:
        if asker and alias not in asker.aliases:
            raise _exclusive(f"{alias} is outside the namespaces of this bridge")
        is_reserved = any(each.aliases.reserves(alias) for each in self.by_id.values())
        if is_reserved and not (asker and asker.aliases.reserves(alias)):
            raise _exclusive("That alias is reserved for a bridge")


def _exclusive(reason: str) -> MatrixError:
    return MatrixError(400, "M_EXCLUSIVE", reason)


REGISTRATIONS = Records(
    2770,
    "bridges' registrations",
    list[Registration],
    Retention(Keep.FLOOR, "One row a shard, and one more."),
)
PUPPETS = Records(2771, "puppets", str, Retention(Keep.FLOOR, "At most a row an account."))
"""By user: the bridge that made the account, or that owned its name until it was removed."""


class Registered:
    """Get it with `shard.local`."""

    def __init__(self, shard: Shard) -> None:
        self.registry = Registry(REGISTRATIONS.get(shard) or ())


def registry_of(shard: Shard) -> Registry:
    return shard.local(Registered).registry


def bridge_behind(shard: Shard, user_id: str) -> str | None:
    """On the user's shard: the ID of the bridge, present or removed, whose puppet they are."""
    owner = registry_of(shard).owner_of(user_id)
    return owner.id if owner else PUPPETS.get(shard, user_id)
