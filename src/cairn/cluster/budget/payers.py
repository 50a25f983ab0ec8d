"""Who pays for a row, in a form that is stored with it."""

from msgspec import Struct

from cairn.cluster.budget import reservations
from cairn.cluster.shard.budget_classes import CLASSES, BudgetClass
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import forbidden


class Payer(Struct, array_like=True, frozen=True, gc=False):
    class_name: str
    owner: str

    @property
    def budget_class(self) -> BudgetClass:
        return CLASSES[self.class_name]

    def charge(self, shard: Shard, size: int) -> None:
        """A negative size releases."""
        reservations.charge(shard, self.budget_class, self.owner, size)

    def require_room(self, shard: Shard, size: int) -> None:
        """For a request that a person waits for: a full share gets a 403, as no retry would help.

        It may suspend, so call it before any write. Then `charge` what is written.
        """
        budget_class, owner = self.budget_class, self.owner
        if not reservations.make_room(shard, budget_class, owner, size):
            raise forbidden(reservations.no_room(budget_class, owner).message)
