"""Copying accounts' email addresses, and their links to single sign-on."""

from typing import Any

from cairn.accounts.identities import Identity, Link
from cairn.importing.shard.accounts import claim_identities
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.tables import IS_USABLE_ADDRESS
from cairn.services.signon.identities import folded_address

_IDENTITIES = f"""
SELECT NULL, address, added_at FROM user_threepids WHERE user_id = %(user)s AND {IS_USABLE_ADDRESS}
UNION ALL SELECT auth_provider, external_id, 0 FROM user_external_ids WHERE user_id = %(user)s"""


def openid_providers(config: SynapseConfig) -> dict[str, dict[str, Any]]:
    """The settings of those that know members by `sub`, under the name in Synapse's database."""
    found = {}
    listed = list(config.setting("oidc_providers") or ())
    if config.setting("oidc_config", "enabled"):
        listed.append(config.setting("oidc_config"))
    for provider in listed:
        mapper = provider.get("user_mapping_provider") or {}
        rules = mapper.get("config") or {}
        subject = "".join(rules.get("subject_template", rules.get("subject_claim", "sub")).split())
        is_stock = mapper.get("module", "synapse.").startswith("synapse.")
        if is_stock and subject in ("sub", "{{user.sub}}"):
            name = provider.get("idp_id", "oidc")
            found[name if name == "oidc" else f"oidc-{name}"] = provider
    return found


async def copy_links(copier: Copier, user_id: str, is_barred: bool) -> None:
    """They are claimed at the end, since until then an address may pass to another account."""
    links, providers = [], openid_providers(copier.config)
    for provider, name, added_ms in await copier.database.rows(_IDENTITIES, user=user_id):
        if provider is None:
            identity = folded_address(name)
        elif provider in providers:
            identity = Identity(providers[provider]["issuer"].rstrip("/"), name)
        else:
            identity = Identity(f"synapse:{provider}", name)
        links.append(Link(user_id, identity, added_ms, is_barred=is_barred))
    call = copier.writer.deferred(claim_identities, user_id, links) if links else b""
    await copier.writer.defer(claim_identities.name, user_id, {"": call})
