"""How much of each kind a user may store."""

from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from cairn.accounts.imported_limits import limit_for
from cairn.accounts.pool import Kind
from cairn.cluster.shard.budget_classes import ROW_COST
from cairn.cluster.shard.import_phase import has_imported, is_importing
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of, parts_of
from cairn.protocol.errors import MatrixError

LEAST_LIMIT_BYTES = 1 << 20
ROW_BYTES = 64
"""What a measured row counts for beside its key and value."""
MAX_REMEMBERED = 2000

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
    kind: Kind | None = None

    @classmethod
    def in_pool(cls, kind: Kind, limit_bytes: int, share: float) -> "Quota":
        """One whose rows must also fit beside those of all other members."""
        return cls(kind.name, limit_bytes, share, kind)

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
        is_over = size > 0 and used > self.limit(shard) and not is_importing(shard)
        if is_over and used > self.limit_of(shard, user_id, used - size):
            raise self.refusal(shard, user_id)
        return used

    def limit_of(self, shard: Shard, user_id: str, held: int = 0) -> int:
        return limit_for(shard, user_id, self.name, self.limit(shard), held)

    def refusal(self, shard: Shard, user_id: str) -> MatrixError:
        limit = self.limit_of(shard, user_id)
        message = f"This account is at its limit of {limit} bytes of {self.name}"
        return MatrixError(403, "M_FORBIDDEN", message)

    def charge(self, shard: Shard, user_id: str, size: int) -> None:
        """Count `size` more bytes or refuse them, so call it before writing. Negative refunds."""
        if size:
            used = self.check(shard, user_id, size)
            if self.kind:
                self.kind.admit(shard, user_id, size)
            USED.put(shard, user_id, self.name, value=max(0, used))


class _UpperBounds(dict[tuple[str, str], int]):
    """By quota and user: the last measurement, and all that has been let in since."""

    def __init__(self, shard: Shard) -> None:
        super().__init__()


@dataclass(frozen=True, slots=True)
class MeasuredQuota:
    """For tables whose keys begin with the user. No count is stored, so a deletion needs no refund.

    Asking may pause. Ask before reading what the write depends on, and do not pause in between.
    """

    quota: Quota
    kind: Kind

    @classmethod
    def of(cls, kind: Kind, limit_bytes: int, share: float) -> "MeasuredQuota":
        return cls(Quota(kind.name, limit_bytes, share), kind)

    def has_room(self, shard: Shard, user_id: str, size: int, overdraft: bool = False) -> bool:
        """`size` is the most that the write adds. An overdraft allows as much again."""
        times = 2 if overdraft else 1
        most = self.quota.limit_of(shard, user_id) * times - size
        bounds, key = shard.local(_UpperBounds), (self.quota.name, user_id)
        with shard.lock(key):
            if (used := bounds.get(key)) is None or used > most:
                enough = inf if has_imported(shard) else 2 * self.quota.limit(shard)
                used = self._measure(shard, user_id, enough)
                most = self.quota.limit_of(shard, user_id, used) * times - size
            if len(bounds) >= MAX_REMEMBERED:
                bounds.clear()
            bounds[key] = used + size
        return used <= most

    def admit(self, shard: Shard, user_id: str, size: int, overdraft: bool = False) -> None:
        if size and not (is_importing(shard) or self.has_room(shard, user_id, size, overdraft)):
            raise self.quota.refusal(shard, user_id)
        self.kind.admit(shard, user_id, size, overdraft)

    def _measure(self, shard: Shard, user_id: str, enough: float) -> int:
        used = 0
        for table in self.kind.tables:
            for key, value in table.under(shard, key_of(user_id), page_rows=4):
                if (used := used + ROW_BYTES + len(key) + len(value)) > enough:
                    return used
                shard.pause()
        return used
