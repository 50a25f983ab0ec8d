"""How much of each kind a user may store."""

from collections.abc import Iterator
from dataclasses import dataclass

from cairn.cluster.shard.budget_classes import ROW_COST
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.errors import MatrixError

LEAST_LIMIT_BYTES = 1 << 20

USED = Records(92, "quotas", int, Retention(Keep.FLOOR, "A few rows a user."))


def limit_reached(message: str) -> MatrixError:
    """For a count. Clients show a 403 from a sign-in as a wrong password, so this is none."""
    return MatrixError(400, "M_UNKNOWN", message)


@dataclass(frozen=True, slots=True)
class Quota:
    name: str
    """Stored, and shown to the user."""
    limit_bytes: int
    share: float | None = None
    """The most of the space for data that one user's rows may take. They are floor, so this is
    how much of everyone's history one user can displace."""

    def limit(self, shard: Shard) -> int:
        if self.share is None or not shard.host.budget_bytes:
            return self.limit_bytes
        affordable = int(self.share * shard.host.budget_bytes / ROW_COST)
        return min(self.limit_bytes, max(affordable, LEAST_LIMIT_BYTES))

    def used(self, shard: Shard, user_id: str) -> int:
        return USED.get(shard, user_id, self.name) or 0

    def users(self, shard: Shard) -> Iterator[str]:
        for key, _ in USED.under(shard):
            user_id, name = parts_of(key, str, str)
            if name == self.name:
                yield user_id

    def check(self, shard: Shard, user_id: str, size: int) -> int:
        """What the user would have with `size` more bytes, unless that is refused."""
        used = self.used(shard, user_id) + size
        if size > 0 and used > (limit := self.limit(shard)) and not is_importing(shard):
            message = f"This account is at its limit of {limit} bytes of {self.name}"
            raise MatrixError(403, "M_FORBIDDEN", message)
        return used

    def charge(self, shard: Shard, user_id: str, size: int) -> None:
        """Count `size` more bytes or refuse them, so call it before writing. Negative refunds."""
        if size:
            USED.put(shard, user_id, self.name, value=max(0, self.check(shard, user_id, size)))
