"""Accounts' email addresses and external IDs, as Synapse's admin tools read and write them."""

from typing import Annotated

import msgspec

from cairn.accounts.identities import EMAIL, MAX_IDENTITIES, Identity, list_links
from cairn.api.admin.auth import for_admins
from cairn.api.http import Reply, Request, route
from cairn.api.signon.email import ThirdPartyId, no_phone_numbers
from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import invalid_param, not_found
from cairn.services.signon.identities import (
    folded_address,
    in_use,
    owner_of,
    parse_address,
    relink,
    shown_addresses,
)
from cairn.services.signon.settings import PROVIDER_ID, OidcSettings

_Name = Annotated[str, msgspec.Meta(min_length=1, max_length=1024)]


class ExternalId(msgspec.Struct):
    auth_provider: _Name
    external_id: _Name


class LinkChanges(msgspec.Struct):
    removed: set[Identity]
    added: set[Identity]

    async def apply(self, front: Front, user_id: str) -> None:
        await relink(front, user_id, list(self.removed), list(self.added))


@route("GET", "/_synapse/admin/v1/threepid/{medium}/users/{address}", for_admins)
async def get_user_by_address(request: Request, medium: str, address: str) -> Reply:
    if medium != EMAIL:
        raise no_phone_numbers()
    return await _owner(request.front, folded_address(address))


@route("GET", "/_synapse/admin/v1/auth_providers/{provider}/users/{subject}", for_admins)
async def get_user_by_subject(request: Request, provider: str, subject: str) -> Reply:
    return await _owner(request.front, _external(request.front, ExternalId(provider, subject)))


async def shown_links(front: Front, user_id: str) -> JsonObject:
    links = await front.cluster.call(list_links, user_id)
    others = [link.identity for link in links if link.identity.kind != EMAIL]
    names = {front.settings.of(OidcSettings).bare_issuer(): PROVIDER_ID}
    external = [ExternalId(names.get(each.kind, each.kind), each.name) for each in others]
    return {"threepids": shown_addresses(links), "external_ids": external}


async def plan_links(
    front: Front,
    user_id: str,
    addresses: list[ThirdPartyId] | None,
    external_ids: list[ExternalId] | None,
) -> LinkChanges:
    """Each list replaces what the account has. A bad one is refused before anything changes."""
    held = {link.identity for link in await front.cluster.call(list_links, user_id)}
    wanted = {each for each in held if (addresses if each.kind == EMAIL else external_ids) is None}
    for each in addresses or ():
        if each.medium != EMAIL:
            raise no_phone_numbers()
        wanted.add(parse_address(each.address))
    wanted.update(_external(front, each) for each in external_ids or ())
    if (added := wanted - held) and len(wanted) > MAX_IDENTITIES:
        raise invalid_param(f"An account has at most {MAX_IDENTITIES} addresses and external IDs")
    for identity in added:
        if await owner_of(front, identity) not in (None, user_id):
            raise in_use(identity)
    return LinkChanges(held - wanted, added)


def _external(front: Front, given: ExternalId) -> Identity:
    if given.auth_provider.rstrip("/") == EMAIL:
        raise invalid_param("Give email addresses in threepids")
    if given.auth_provider != PROVIDER_ID:
        return Identity(given.auth_provider.rstrip("/"), given.external_id)
    if not (issuer := front.settings.of(OidcSettings).bare_issuer()):
        raise invalid_param("Set oidc.issuer first, or give the issuer as auth_provider")
    return Identity(issuer, given.external_id)


async def _owner(front: Front, identity: Identity) -> Reply:
    if (user_id := await owner_of(front, identity)) is None:
        raise not_found("There is no such user")
    return {"user_id": user_id}
