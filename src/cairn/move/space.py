"""Keeping what is moving in inside the new cluster's budget."""

from humanfriendly import format_size
from msgspec import Struct
from msgspec.structs import replace

from cairn.cluster.budget.terms import Entitlement, Terms
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.total import present_budget
from cairn.cluster.directory import SHARES_KEY, decode, encode
from cairn.cluster.front import Front
from cairn.cluster.shard.blobs import folder_of
from cairn.cluster.site import Site
from cairn.move.source import Source
from cairn.net.rpc.peers import remote
from cairn.rooms.gaps.compacted_ids import IDS_CLASS
from cairn.services.budget.loss import least_budget, measured
from cairn.services.budget.meter import Meter
from cairn.services.budget.owned import Survey
from cairn.services.budget.policy import TOLERANCE
from cairn.storage.log import Change, read_key

ADVICE = "Raise the new budget with: cairn budget set SIZE --dir NEW"


class Holdings(Struct, frozen=True):
    """What the old cluster's governor goes by. The new one's will go by the same."""

    surveys: list[Survey] = []
    kept_share: float = 1.0
    """How much of its history and floor the old cluster itself has room for."""

    def ids_bytes(self) -> int:
        return sum(each.reserved.get(IDS_CLASS.name, 0) for each in self.surveys)


@remote("move.read_names")
async def read_names(source: Source, index: int) -> set[str]:
    """Every blob of a shard that the old cluster still has. No name is ever used again."""
    return await source.access.vault.names(folder_of(index))


async def holdings_of(access: Access) -> Holdings:
    async with measured(access) as meter:
        if meter is None:
            return Holdings()
        lasting = meter.at_rest(meter.terms()).lasting()
        return Holdings(meter.surveys, min(1.0, meter.gauge().room() / max(1, lasting)))


async def granted_shares(access: Access) -> tuple[dict[str, float], int]:
    """The shares on record, and the budget of which they are parts."""
    stored = await read_key(access.log, SHARES_KEY)
    shares = decode(stored, type=dict[str, float]) if stored else {}
    return shares, await present_budget(access)


async def adopt_shares(front: Front, shares: dict[str, float], old_budget_bytes: int) -> None:
    """So that a raise which waits on the old cluster goes on waiting. In a smaller budget the
    settings may give a class as many bytes as it had, as it may be holding them.

    Nothing that was agreed on this cluster while it was empty is a consent to a cut.
    """
    access, configured = front.service(Site).access, Meter.of(front).configured_shares()
    scale = max(1.0, old_budget_bytes / await present_budget(access))
    scaled = {name: min(most, shares.get(name, most) * scale) for name, most in configured.items()}
    rows = [(SHARES_KEY, encode(scaled))] if shares else []
    await access.log.commit([Change(put=[*rows, Entitlement().row()])])


def _holding(front: Front, holdings: Holdings) -> tuple[Meter, Terms]:
    meter = Meter.of(front)
    meter.surveys = holdings.surveys
    # The shares that an earlier attempt brought may have been raised since.
    return meter, replace(meter.terms(), shares=meter.configured_shares(), is_divided=True)


async def ids_excess(front: Front, holdings: Holdings) -> int:
    """The sealed bytes of compacted IDs that the new cluster would drop as soon as it served.

    Zero if the move is to be refused all the same.
    """
    if await shortage(front, holdings):
        return 0
    meter, terms = _holding(front, holdings)
    return int(meter.at_rest(terms).ids_excess() / meter.parity_cost())


async def shortage(front: Front, holdings: Holdings) -> str | None:
    """In words, if the new cluster would cut history that the old one has room for.

    Within the tolerance it cuts none: see `presumed_room`.
    """
    meter, terms = _holding(front, holdings)
    gauge = meter.at_rest(terms)
    kept = int(gauge.lasting() * holdings.kept_share)
    if kept <= TOLERANCE * gauge.room():
        return None

    def is_enough(budget_bytes: int) -> bool:
        return meter.at_rest(replace(terms, budget_bytes=budget_bytes)).room() >= kept

    return (
        f"The new cluster's budget has room for {format_size(gauge.room())} of history and "
        f"accounts, and they take {format_size(kept)} there, so it would drop messages: about "
        f"{format_size(kept - gauge.room())}. To give those up, lower the old cluster's budget. "
        f"Keeping them takes {least_budget(is_enough)}. {ADVICE}"
    )
