"""Making an account for a provider's subject. One subject gets one account, whatever fails."""

from cairn.accounts.identities import (
    Identity,
    Link,
    add_link,
    is_linked,
    record_claim,
    release_claim,
)
from cairn.accounts.lifecycle import create_account
from cairn.accounts.users import Account
from cairn.cluster.front import Front
from cairn.cluster.outbox import post
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError, retry_later
from cairn.protocol.identifiers import localpart_of
from cairn.runtime.clock import now_ms
from cairn.services.accounts.lost_names import refuse_lost_name
from cairn.services.accounts.registration import new_user_id, require_available
from cairn.services.signon.identities import owner_of


async def register_subject(
    front: Front, identity: Identity, username: str, display_name: str | None
) -> str:
    """Gives the subject's account, which a sign-in at the same moment may have made."""
    await refuse_lost_name(front, user_id := new_user_id(front, username))
    link, name = Link(user_id, identity, now_ms()), display_name or localpart_of(user_id)
    await front.cluster.call(claim_for_new_account, identity.name, link, name)
    if owner := await owner_of(front, identity):
        return owner
    await require_available(front, user_id)
    raise retry_later("Your account is still being made. Try again in a moment", 1000)


@command("signon.claim_for_new_account")
def claim_for_new_account(shard: Shard, name: str, link: Link, display_name: str) -> None:
    if record_claim(shard, link):
        post(shard, create_linked_account, link.user_id, link, display_name)


@operation("signon.create_linked_account", is_postable=True)
def create_linked_account(shard: Shard, user_id: str, link: Link, display_name: str) -> None:
    """The account and its link are one step, so an account that exists is never linked."""
    try:
        if not is_linked(shard, user_id, link.identity):
            create_account(shard, user_id, Account(link.added_ms), display_name, None)
    except MatrixError:
        post(shard, release_claim, link.identity.name, link)
    else:
        add_link(shard, user_id, link, False)
