"""Setting a password for the bearer of a ticket, from a mailed link or the account page."""

from cairn.accounts.identities import EMAIL, Identity, is_linked, list_links, require_usable
from cairn.accounts.lifecycle import set_password
from cairn.accounts.tickets import Purpose, TicketKey, spend_ticket
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.protocol.errors import forbidden


@operation("accounts.check_resettable")
def check_resettable(shard: Shard, user_id: str) -> None:
    """A first password would let a member in after their provider has shut them out."""
    has_provider = any(link.identity.kind != EMAIL for link in list_links(shard, user_id))
    if not require_usable(shard, user_id).password_hash and has_provider:
        raise forbidden("This account has no password. Use single sign-on, or ask an admin")


@command("accounts.reset_password", subject=Subject("password"))
def reset_password(
    shard: Shard, user_id: str, key: TicketKey, password_hash: str, sign_out: bool
) -> bool:
    """False if the ticket is not valid, or its address has left the account."""
    if require_usable(shard, user_id).password_hash == password_hash:
        # A hash is salted, so this very call set it, and was cut short while signing out.
        shard.await_effects()
        return True
    check_resettable(shard, user_id)
    ticket = spend_ticket(shard, user_id, key)
    is_mailed = key.purpose is Purpose.RESET_PASSWORD
    if not ticket or (is_mailed and not is_linked(shard, user_id, Identity(EMAIL, ticket.note))):
        return False
    set_password(shard, user_id, password_hash, sign_out, None)
    return True
