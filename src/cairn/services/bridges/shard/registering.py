"""Adding and removing bridges. One shard decides, and gives every shard the new list."""

from msgspec.structs import replace

from cairn.accounts.bridges import (
    FROM_LEVEL,
    MAX_BRIDGES,
    PUPPETS,
    REGISTRATIONS,
    Registered,
    Registration,
    Registry,
    registry_of,
)
from cairn.accounts.lifecycle import open_account
from cairn.accounts.users import ACCOUNTS, Account
from cairn.cluster.outbox import post
from cairn.cluster.shard.level import take_up_level
from cairn.cluster.shard.operations import command, operation, shard_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.cluster.subscriptions.topics import Topic
from cairn.protocol.errors import MatrixError, invalid_param, not_found
from cairn.protocol.identifiers import localpart_of
from cairn.rooms.actions.notices import notices_user
from cairn.runtime.clock import now_ms
from cairn.services.bridges.shard import directory, queue

HOME = "bridges"


@operation("bridges.registrations")
def registrations(shard: Shard, home: str) -> list[Registration]:
    return REGISTRATIONS.get(shard) or []


REGISTERED = Topic("bridges", list[Registration], registrations)


@command("bridges.add")
def add_bridge(shard: Shard, home: str, new: Registration) -> bool:
    """True if it replaces one with the same ID, whose queue it keeps."""
    if take_up_level(shard) < FROM_LEVEL:
        raise unfinalized()
    known = {each.id: each for each in registrations(shard, home)}
    old = known.get(new.id)
    known[new.id] = replace(new, added_ms=old.added_ms if old else now_ms())
    check_together(list(known.values()), shard.server_name)
    _spread(shard, list(known.values()))
    return old is not None


@command("bridges.remove")
def remove_bridge(shard: Shard, home: str, bridge_id: str) -> None:
    if bridge_id not in registry_of(shard).by_id:
        raise no_such_bridge(bridge_id)
    _spread(shard, [each for each in registrations(shard, home) if each.id != bridge_id])


def unfinalized() -> MatrixError:
    return invalid_param("Bridges need the upgrade to be finished. Run cairn upgrade finalize")


def no_such_bridge(bridge_id: str) -> MatrixError:
    return not_found(f"No bridge has the ID {bridge_id}. See cairn bridge list")


def check_together(wanted: list[Registration], server_name: str) -> None:
    if len(wanted) > MAX_BRIDGES:
        raise invalid_param(f"A server can have at most {MAX_BRIDGES} bridges")
    for number, one in enumerate(wanted):
        if one.bot == notices_user(server_name):
            raise invalid_param(f"{one.bot} is reserved for the server's notices")
        for other in wanted[:number]:
            if one.id == other.id or one.as_token_hash == other.as_token_hash:
                raise invalid_param(f"{one.id} and {other.id} have the same id or as_token")


def _spread(shard: Shard, wanted: list[Registration]) -> None:
    """This shard's own copy changes now, so that the next command builds on it."""
    former = registrations(shard, HOME)
    store_registrations(shard, wanted)
    changed = [each for each in former if each not in wanted]
    for index in range(shard.host.shard_count):
        post(shard, adopt_registrations, index, None if index == shard.index else wanted, changed)


def store_registrations(shard: Shard, wanted: list[Registration]) -> None:
    REGISTRATIONS.put(shard, value=wanted)
    shard.local(Registered).registry = Registry(wanted)
    REGISTERED.publish(shard, HOME, wanted, urgent=True)


@operation("bridges.adopt_registrations", is_postable=True)
def adopt_registrations(
    shard: Shard, index: int, wanted: list[Registration] | None, former: list[Registration]
) -> None:
    """`former` have been changed or removed. Their puppets must go on weighing as one member."""
    if wanted is not None:
        store_registrations(shard, wanted)
    registry = registry_of(shard)
    for bridge in registry.by_id.values():
        is_here = shard_of(bridge.bot, shard.host.shard_count) == index
        if is_here and ACCOUNTS.get(shard, bridge.bot) is None:
            open_account(shard, bridge.bot, Account(now_ms()), localpart_of(bridge.bot), None, True)
    for bridge in Registry(former).by_id.values():
        for key, account in ACCOUNTS.under(shard):
            if not account.password_hash and bridge.owns_user(user_id := parts_of(key, str)[0]):
                PUPPETS.put(shard, user_id, value=bridge.id)
            shard.pause()
        if bridge.id not in registry.by_id:
            directory.unlist_all(shard, bridge.id)
        if all(each.id != bridge.id for each in registry.listeners):
            queue.discard(shard, bridge.id)


@operation("bridges.members_among_puppets")
def members_among_puppets(shard: Shard, index: int, bridge_id: str) -> list[str]:
    """Accounts with a password whose names the bridge owns. People have registered those."""
    bridge, found = registry_of(shard).by_id.get(bridge_id), []
    for key, account in ACCOUNTS.under(shard):
        if bridge and account.password_hash and bridge.owns_user(user_id := parts_of(key, str)[0]):
            found.append(user_id)
        shard.pause()
    return found
