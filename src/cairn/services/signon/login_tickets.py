"""Login tokens and authorization codes, which a client exchanges once for a signed-in device."""

from cairn.accounts.devices import NewDevice, clear_signed_out, sign_in
from cairn.accounts.identities import require_usable
from cairn.accounts.tickets import Purpose, Ticket, TicketKey, issue_ticket, spend_ticket
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import command
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError, forbidden
from cairn.services.accounts.login import Login
from cairn.services.accounts.tokens import new_token, user_named_in


async def new_ticket(
    front: Front, user_id: str, purpose: Purpose, note: str = "", password_hash: str | None = None
) -> str:
    """Gives its secret, which names the user as an access token does."""
    key = TicketKey.of(purpose, token := new_token(user_id))
    await front.cluster.call(grant_ticket, user_id, key, note, password_hash)
    return token


def user_of_login_token(front: Front, token: str) -> str:
    if (user_id := user_named_in(token, front.server_name)) is None:
        raise _bad_login_token()
    return user_id


async def log_in_by_token(front: Front, login: Login, token: str) -> None:
    key = TicketKey.of(Purpose.LOGIN_TOKEN, token)
    if not await front.cluster.call(sign_in_by_ticket, login.user_id, key, login.device):
        raise _bad_login_token()


def _bad_login_token() -> MatrixError:
    return forbidden("The login token is unknown, has been used or has expired")


@command("signon.grant_ticket")
def grant_ticket(
    shard: Shard, user_id: str, key: TicketKey, note: str, password_hash: str | None
) -> None:
    """`password_hash` is the one that the front checked, if any. It may have been changed since."""
    if password_hash not in (None, require_usable(shard, user_id).password_hash):
        raise forbidden("Invalid username or password")
    issue_ticket(shard, user_id, key, Ticket(note))


@command("signon.sign_in_by_ticket")
def sign_in_by_ticket(shard: Shard, user_id: str, key: TicketKey, device: NewDevice) -> bool:
    with shard.lock(("devices", user_id)):
        # First, since it pauses: the ticket must be spent in the step that signs the device in.
        clear_signed_out(shard, user_id)
        if spend_ticket(shard, user_id, key) is None:
            return False
        require_usable(shard, user_id)
        sign_in(shard, user_id, device, None)
        return True
