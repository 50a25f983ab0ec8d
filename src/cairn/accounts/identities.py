"""What names an account from outside: an email address, or a subject at an identity provider.

An identity hashes to another shard than its account. That shard first records a *claim*, which
keeps other accounts out, and then posts the *link* to the account's shard. Only a link lets anyone
in. A link that ends, or is refused, posts a release of the very claim that made it. So whatever
fails, an identity never has two owners, and no claim is left behind.
"""

import secrets

import msgspec

from cairn.accounts.imported_limits import limit_for
from cairn.accounts.tickets import void_resets
from cairn.accounts.users import (
    ACCOUNTS,
    Account,
    account_locked,
    refuse_if_deactivated,
    require_account,
)
from cairn.cluster.outbox import await_posts, post
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.errors import forbidden

EMAIL = "email"
MAX_IDENTITIES = 20
_LINKS = Subject("links")


class Identity(msgspec.Struct, array_like=True, frozen=True):
    kind: str
    """`EMAIL`, or a provider's issuer."""
    name: str
    """The address or the subject. It picks the shard of the claim."""


class Link(msgspec.Struct, array_like=True):
    user_id: str
    identity: Identity
    added_ms: int
    serial: str = ""
    """Tells one claim from the same account's next."""
    is_barred: bool = False
    """Its account was imported under a sanction. It lets nobody in until a password is set."""


CLAIMS = Records(841, "identity claims", Link, Retention(Keep.FLOOR, "One for each link."))
LINKS = Records(
    842,
    "identity links",
    Link,
    Retention(Keep.FLOOR, f"Until removed. A member can add up to {MAX_IDENTITIES}."),
)


@operation("accounts.read_claim")
def read_claim(shard: Shard, name: str, kind: str) -> Link | None:
    return CLAIMS.get(shard, kind, name)


@operation("accounts.list_links")
def list_links(shard: Shard, user_id: str) -> list[Link]:
    return [link for _, link in LINKS.under(shard, user_id)]


@operation("accounts.is_linked")
def is_linked(shard: Shard, user_id: str, identity: Identity) -> bool:
    return LINKS.get(shard, user_id, identity.kind, identity.name) is not None


@operation("accounts.require_usable")
def require_usable(shard: Shard, user_id: str) -> Account:
    """For a way in that needs no password. Some accounts are shut only by lacking one."""
    refuse_if_deactivated(shard, user_id)
    account = require_account(shard, user_id)
    is_barred = account.is_locked or any(link.is_barred for link in list_links(shard, user_id))
    if is_barred and not account.password_hash:
        raise forbidden("This account cannot be used until an admin sets a password for it")
    if account.is_locked_by_admin:
        raise account_locked()
    return account


def record_claim(shard: Shard, link: Link) -> bool:
    """False if another account has the identity. Otherwise the caller must post the link."""
    held = CLAIMS.get(shard, link.identity.kind, link.identity.name)
    if held is not None and held.user_id != link.user_id:
        return False
    link.serial = secrets.token_hex(8)
    CLAIMS.put(shard, link.identity.kind, link.identity.name, value=link)
    return True


@command("accounts.claim_identity", is_postable=True)
def claim_identity(shard: Shard, name: str, link: Link, is_limited: bool) -> bool:
    if is_free := record_claim(shard, link):
        post(shard, add_link, link.user_id, link, is_limited)
    return is_free


@command("accounts.change_links", subject=_LINKS)
def change_links(shard: Shard, user_id: str, removed: list[Identity], added: list[Link]) -> None:
    """Both begin on the account's shard, where a late change can be told from a newer one."""
    if not removed:  # It may be a repeat, whose first try has yet to release a claim.
        shard.await_effects()
    for identity in removed:
        remove_link(shard, user_id, identity)
    for link in added:
        post(shard, claim_identity, link.identity.name, link, True)


@operation("accounts.await_claim")
def await_claim(shard: Shard, name: str, kind: str) -> Link | None:
    """It answers once the claim's link has been made or refused."""
    shard.await_effects()
    return read_claim(shard, name, kind)


@operation("accounts.add_link", is_postable=True)
def add_link(shard: Shard, user_id: str, link: Link, is_limited: bool) -> None:
    account, identity = ACCOUNTS.get(shard, user_id), link.identity
    held = len(list_links(shard, user_id)) if is_limited else 0
    is_refused = (
        account is None
        or (account.is_deactivated and identity.kind == EMAIL)
        or held >= limit_for(shard, user_id, "identities", MAX_IDENTITIES, held)
    )
    if is_refused and not is_linked(shard, user_id, identity):
        post(shard, release_claim, identity.name, link)
    else:
        LINKS.put(shard, user_id, identity.kind, identity.name, value=link)


@operation("accounts.release_claim", is_postable=True)
def release_claim(shard: Shard, name: str, link: Link) -> None:
    if CLAIMS.get(shard, link.identity.kind, name) == link:
        CLAIMS.delete(shard, link.identity.kind, name)


@command("accounts.remove_link", subject=_LINKS)
def remove_link(shard: Shard, user_id: str, identity: Identity) -> None:
    if link := LINKS.get(shard, user_id, identity.kind, identity.name):
        LINKS.delete(shard, user_id, identity.kind, identity.name)
        if identity.kind == EMAIL:
            void_resets(shard, user_id, identity.name)
        post(shard, release_claim, identity.name, link)
    else:  # It may be a repeat.
        await_posts(shard, identity.name)


def remove_links(shard: Shard, user_id: str, kind: str | None = None) -> None:
    for link in list_links(shard, user_id):
        if kind in (None, link.identity.kind):
            remove_link(shard, user_id, link.identity)
