"""Who pays for a server's stored keys.

Any server that sends one request has its keys fetched, and names cost nothing. So new keys count
against the strangers' share, and expire with it. Once a room has had a member from their server
they are kept for good, since they vouch for its events long after it has gone. Only a usual number
of them then becomes floor. More stay in the share, or each join would bring 300 kB for nothing.
"""

from itertools import islice

from cairn.cluster.budget.reservations import charge, has_room, release
from cairn.cluster.outbox import OutboxSender
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import DAY_MS, STRANGERS
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.rooms.store.schema import KNOWN_SERVERS

ROW_BYTES = 64
"""For each row that a server has, besides its name: here, with its keys, and in the budget."""
SERVERS_PER_CALL = 2000
USUAL_BYTES = 1500
"""About twenty keys, with their rows."""

PROVISIONAL = Records(
    234,
    "strangers' keys",
    tuple[int, int],
    Retention(Keep.EXPIRES, "For 30 days, or until a room knows the server.", (STRANGERS,)),
)
"""By server: the bytes charged, and when."""


def admit(shard: Shard, server: str, key_bytes: int, is_new: bool) -> bool:
    """Whether its keys may be stored. If not, the front that fetched them still has them."""
    charged = PROVISIONAL.get(shard, server)
    size = key_bytes + 3 * (ROW_BYTES + len(server))
    if charged is None and not is_new and size <= USUAL_BYTES:
        return True
    more = size - (charged[0] if charged else 0)
    if more > 0 and not has_room(shard, STRANGERS, server, more):
        return False
    PROVISIONAL.put(shard, server, value=(size, stamp_ms(shard)))
    charge(shard, STRANGERS, server, more)
    return True


def stop_charging(shard: Shard, server: str, before_ms: int) -> bool:
    """False unless its keys are provisional, and were stored before that time."""
    charged = PROVISIONAL.get(shard, server)
    if charged is None or charged[1] >= before_ms:
        return False
    PROVISIONAL.delete(shard, server)
    release(shard, STRANGERS, server, charged[0])
    return True


@operation("federation.known_among")
def known_among(shard: Shard, index: int, servers: list[str]) -> list[str]:
    return [server for server in servers if KNOWN_SERVERS.get(shard, server.encode())]


@job(600.0, queue=PROVISIONAL.table)
def keep_known_servers_keys(shard: Shard) -> None:
    names = (parts_of(key, str)[0] for key, _ in PROVISIONAL.under(shard))
    while servers := list(islice(names, SERVERS_PER_CALL)):
        for known in shard.wait(shard.local(OutboxSender).cluster.call_all(known_among, servers)):
            for server in known:
                _keep(shard, server)
            shard.pause()


def _keep(shard: Shard, server: str) -> None:
    size, stamped_ms = PROVISIONAL.get(shard, server) or (0, 0)
    if size <= USUAL_BYTES:
        stop_charging(shard, server, stamp_ms(shard) + 1)
    elif stamped_ms < stamp_ms(shard) - DAY_MS:
        PROVISIONAL.put(shard, server, value=(size, stamp_ms(shard)))
