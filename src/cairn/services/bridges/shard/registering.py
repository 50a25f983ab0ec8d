"""Adding and removing bridges. One shard decides, and gives every shard the new list."""

from operator import attrgetter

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
from cairn.services.bridges.shard.puppets import is_a_persons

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
    known = _decided(shard)
    old = known.get(new.id)
    known[new.id] = new = replace(new, added_ms=old.added_ms if old else now_ms())
    check_together(list(known.values()), shard.server_name)
    _decide(shard, known, new.id)
    return old is not None


@command("bridges.remove")
def remove_bridge(shard: Shard, home: str, bridge_id: str) -> None:
    known = _decided(shard)
    if known.pop(bridge_id, None) is None:
        raise not_found(f"No bridge has the ID {bridge_id}. See cairn bridge list")
    _decide(shard, known, bridge_id)


def unfinalized() -> MatrixError:
    return invalid_param("Bridges need the upgrade to be finished. Run cairn upgrade finalize")


def check_together(wanted: list[Registration], server_name: str) -> None:
    if len(wanted) > MAX_BRIDGES:
        raise invalid_param(f"A server can have at most {MAX_BRIDGES} bridges")
    for number, one in enumerate(wanted):
        if one.bot == notices_user(server_name):
            raise invalid_param(f"{one.bot} is reserved for the server's notices")
        for other in wanted[:number]:
            if one.id == other.id or one.as_token_hash == other.as_token_hash:
                raise invalid_param(f"{one.id} and {other.id} have the same id or as_token")


def _decided(shard: Shard) -> dict[str, Registration]:
    """The shard's own copy lags behind this, like any other."""
    decided = REGISTRATIONS.get(shard, HOME)
    return {each.id: each for each in (registrations(shard, HOME) if decided is None else decided)}


def _decide(shard: Shard, known: dict[str, Registration], changed_id: str) -> None:
    REGISTRATIONS.put(shard, HOME, value=list(known.values()))
    for index in range(shard.host.shard_count):
        post(shard, adopt_registration, index, changed_id, known.get(changed_id))


def store_registrations(shard: Shard, wanted: list[Registration]) -> None:
    REGISTRATIONS.put(shard, value=wanted)
    shard.local(Registered).registry = Registry(wanted)
    REGISTERED.publish(shard, HOME, wanted, urgent=True)


@operation("bridges.adopt_registration", is_postable=True)
def adopt_registration(shard: Shard, index: int, bridge_id: str, new: Registration | None) -> None:
    """Puppets go on weighing as one member, even if the bridge gives up their names."""
    if old := registry_of(shard).by_id.get(bridge_id):
        for key, account in ACCOUNTS.under(shard):
            [user_id] = parts_of(key, str)
            if old.owns_user(user_id) and not is_a_persons(shard, user_id, account):
                PUPPETS.put(shard, user_id, value=bridge_id)
            shard.pause()
    others = [each for each in registrations(shard, HOME) if each.id != bridge_id]
    store_registrations(shard, sorted([*others, new] if new else others, key=attrgetter("id")))
    if new is None:
        directory.unlist_all(shard, bridge_id)
    elif shard_of(new.bot, shard.host.shard_count) == index and not ACCOUNTS.get(shard, new.bot):
        open_account(shard, new.bot, Account(now_ms()), localpart_of(new.bot), None, True)
    queue.discard_unwanted(shard)


@operation("bridges.members_among_puppets")
def members_among_puppets(shard: Shard, index: int, bridge_id: str) -> list[str]:
    """People's accounts whose names the bridge owns."""
    bridge, found = registry_of(shard).by_id.get(bridge_id), []
    for key, account in ACCOUNTS.under(shard):
        [user_id] = parts_of(key, str)
        if bridge and bridge.owns_user(user_id) and is_a_persons(shard, user_id, account):
            found.append(user_id)
        shard.pause()
    return found
