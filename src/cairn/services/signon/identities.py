"""Finding and changing the owners of email addresses and providers' subjects."""

import re

from cairn.accounts.identities import (
    EMAIL,
    MAX_IDENTITIES,
    Identity,
    Link,
    await_claim,
    change_links,
    is_linked,
    read_claim,
)
from cairn.accounts.quotas import limit_reached
from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError, invalid_param
from cairn.runtime.clock import now_ms

MAX_ADDRESS_LENGTH = 254
_ADDRESS = re.compile(r'[^\s@<>()\[\],;:"\\]+@[\w-]+(\.[\w-]+)*')


def folded_address(typed: str) -> Identity:
    """Mail goes to this form too, so a look-alike that folds to a member's address gets none."""
    local, at, domain = typed.strip().rpartition("@")
    # Folding would make "ss" of "ß", and so name a domain with another owner.
    return Identity(EMAIL, local.casefold() + at + domain.lower())


def parse_address(typed: str) -> Identity:
    name = (identity := folded_address(typed)).name
    # A header would decode what follows "=?".
    is_plain = len(name) <= MAX_ADDRESS_LENGTH and name.isprintable() and "=?" not in name
    if not (is_plain and _ADDRESS.fullmatch(name)):
        raise invalid_param("That is not an email address")
    return identity


def in_use(identity: Identity) -> MatrixError:
    if identity.kind == EMAIL:
        return MatrixError(400, "M_THREEPID_IN_USE", "An account already has that email address")
    return MatrixError(409, "M_UNKNOWN", "An account already has that external ID")


async def owner_of(front: Front, identity: Identity) -> str | None:
    claim = await front.cluster.call(read_claim, identity.name, identity.kind)
    if claim is None or not await front.cluster.call(is_linked, claim.user_id, identity):
        return None
    return claim.user_id


async def relink(
    front: Front, user_id: str, removed: list[Identity], added: list[Identity]
) -> None:
    call, links = front.cluster.call, [Link(user_id, each, now_ms()) for each in added]
    await call(change_links, user_id, removed, links)
    for identity in added:
        claim = await call(await_claim, identity.name, identity.kind)
        if claim is not None and claim.user_id != user_id:
            raise in_use(identity)
        if not await call(is_linked, user_id, identity):
            raise limit_reached(
                f"The account is deactivated, or has {MAX_IDENTITIES} addresses and external IDs"
            )


def shown_addresses(links: list[Link]) -> list[JsonObject]:
    return [
        {
            "medium": EMAIL,
            "address": link.identity.name,
            "added_at": link.added_ms,
            "validated_at": link.added_ms,
        }
        for link in links
        if link.identity.kind == EMAIL
    ]
