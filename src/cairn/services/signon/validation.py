"""Proving that someone reads an address's mail.

A client asks for a mail, and gets a session ID. The reader confirms the mail's link. The client
then spends the session, with the secret that it chose at the start.
"""

import msgspec

from cairn.accounts.password_reset import check_resettable, reset_password
from cairn.accounts.tickets import (
    MAILED_LIFETIME_MS,
    Purpose,
    Ticket,
    TicketKey,
    confirm_ticket,
    digest_of,
    drop_ticket,
    issue_ticket,
    note_mail_sent,
    read_ticket,
    spend_ticket,
)
from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError
from cairn.services.accounts.limits import (
    MAIL_FROM,
    MAIL_TO,
    limit_address,
    limit_everywhere,
    refund_everywhere,
    source_of,
)
from cairn.services.accounts.passwords import hash_password, party_at
from cairn.services.accounts.seals import Seals
from cairn.services.accounts.tokens import hash_token
from cairn.services.signon.identities import (
    folded_address,
    in_use,
    owner_of,
    parse_address,
    relink,
)
from cairn.services.signon.mail import Mailer
from cairn.services.signon.settings import PAGES, EmailSettings, public_url

LINK_PATH = PAGES + "/email/confirm"
ADDRESS_GROUPS = 64
"""Anyone may ask to add any address. So many holders share those tickets, which bounds them."""
SESSION_LIFETIME_S = 86_400
"""Longer than its ticket's, which each further mail renews."""

_MAILS = {
    Purpose.ADD_ADDRESS: ("Confirm your email address", "add this address to a Matrix account"),
    Purpose.RESET_PASSWORD: ("Reset your password", "reset the password of your Matrix account"),
}
_TEXT = """Someone has asked to {wish} on {server}.

If that was you, open this link within an hour:

{link}

If it was not you, ignore this mail. Nothing will change.
"""


class MailedLink(msgspec.Struct, array_like=True):
    holder: str
    key: TicketKey
    session_digest: str
    asks_password: bool
    """No client waits for this link, so its page takes the new password."""


async def send_link(
    front: Front,
    purpose: Purpose,
    typed: str,
    secret: str,
    attempt: int,
    peer: str,
    asks_password: bool = False,
) -> str:
    """Gives the session ID. An attempt that has been mailed is not mailed again."""
    if not front.settings.of(EmailSettings).smtp:
        reason = "This server sends no email. Ask an admin"
        raise MatrixError(400, "M_THREEPID_MEDIUM_NOT_SUPPORTED", reason)
    address = parse_address(typed).name
    await limit_address(front, MAIL_FROM, peer)
    holder, tag = await _holder(front, purpose, address), hash_token(address)[:16]
    key, seals = _key(purpose, tag, secret), front.service(Seals)
    ticket = await front.cluster.call(read_ticket, holder, key)
    if ticket and not _session_of(front, ticket.session_id):
        # It was sealed too long ago, or with a key that has been rotated out.
        await front.cluster.call(drop_ticket, holder, key, ticket.session_id)
        ticket = None
    if ticket and ticket.sent_attempt is not None and attempt <= ticket.sent_attempt:
        return ticket.session_id
    party = await party_at(front, holder, peer) if purpose is Purpose.RESET_PASSWORD else ""
    recipient = f"{address} {party}" if party else address
    await limit_everywhere(front, MAIL_TO, recipient, peer)
    ticket = Ticket(address, True, seals.pack(b"sid", (holder, tag)))
    if purpose is Purpose.ADD_ADDRESS and (source := source_of(front, peer)):
        ticket.asker = seals.digest(b"asker", source)
    ticket = await front.cluster.call(issue_ticket, holder, key, ticket)
    link = MailedLink(holder, key, digest_of(ticket.session_id), asks_password)
    url = public_url(front.settings, f"{LINK_PATH}?token={seals.pack(b'link', link)}")
    subject, wish = _MAILS[purpose]
    text = _TEXT.format(wish=wish, server=front.server_name, link=url)
    try:
        await front.service(Mailer).send(address, f"{subject} on {front.server_name}", text)
    except MatrixError:
        await refund_everywhere(front, MAIL_TO, recipient, peer)
        raise
    await front.cluster.call(note_mail_sent, holder, key, attempt)
    return ticket.session_id


async def open_link(front: Front, token: str) -> tuple[MailedLink, str]:
    """The link and its address. It changes nothing, since mail scanners follow links."""
    link = front.service(Seals).unpack(b"link", token, MailedLink, MAILED_LIFETIME_MS // 1000)
    if link is None:
        raise _dead_link()
    ticket = await front.cluster.call(read_ticket, link.holder, link.key)
    if ticket is None or not ticket.awaits(link.session_digest):
        raise _dead_link()
    if link.key.purpose is Purpose.RESET_PASSWORD:
        await front.cluster.call(check_resettable, link.holder)
    return link, ticket.note


async def confirm_link(front: Front, link: MailedLink, password: str, sign_out: bool) -> None:
    """The last two count only if the link asks for a password."""
    call = front.cluster.call
    new_hash = await hash_password(password) if link.asks_password else None
    if not await call(confirm_ticket, link.holder, link.key, link.session_digest):
        raise _dead_link()
    if new_hash and not await call(reset_password, link.holder, link.key, new_hash, sign_out):
        raise _dead_link()


async def add_address(front: Front, user_id: str, session_id: str, secret: str) -> None:
    if (found := await _confirmed(front, Purpose.ADD_ADDRESS, session_id, secret)) is None:
        reason = "The link in the mail has not been confirmed, or has expired"
        raise MatrixError(400, "M_THREEPID_AUTH_FAILED", reason)
    holder, key, ticket = found
    # Spent last, so that a refusal costs no second mail. The claim admits only one account.
    await relink(front, user_id, [], [folded_address(ticket.note)])
    await front.cluster.call(spend_ticket, holder, key)


async def reset(front: Front, session_id: str, secret: str, password: str, sign_out: bool) -> bool:
    """False unless the session is confirmed and unspent."""
    if (found := await _confirmed(front, Purpose.RESET_PASSWORD, session_id, secret)) is None:
        return False
    user_id, key, _ = found
    new_hash = await hash_password(password)
    return await front.cluster.call(reset_password, user_id, key, new_hash, sign_out)


async def _holder(front: Front, purpose: Purpose, address: str) -> str:
    owner = await owner_of(front, identity := folded_address(address))
    if purpose is Purpose.ADD_ADDRESS:
        if owner is not None:
            raise in_use(identity)
        # Whoever could tell an address's group could crowd that one.
        digest = front.service(Seals).digest(b"group", address)
        return f"addresses {digest[0] % ADDRESS_GROUPS}"
    if owner is None:
        raise MatrixError(400, "M_THREEPID_NOT_FOUND", "No account has that email address")
    await front.cluster.call(check_resettable, owner)
    return owner


async def _confirmed(
    front: Front, purpose: Purpose, session_id: str, secret: str
) -> tuple[str, TicketKey, Ticket] | None:
    if (session := _session_of(front, session_id)) is None:
        return None
    holder, key = session[0], _key(purpose, session[1], secret)
    ticket = await front.cluster.call(read_ticket, holder, key)
    if ticket is None or ticket.awaits_link or ticket.session_id != session_id:
        return None
    return holder, key, ticket


def _session_of(front: Front, session_id: str) -> tuple[str, bytes] | None:
    """Its holder, and its address's tag."""
    return front.service(Seals).unpack(b"sid", session_id, tuple[str, bytes], SESSION_LIFETIME_S)


def _key(purpose: Purpose, address_tag: bytes, secret: str) -> TicketKey:
    return TicketKey.of(purpose, address_tag.hex() + secret)


def _dead_link() -> MatrixError:
    reason = "This link has been used or has expired. If you still need one, ask for a new mail"
    return MatrixError(400, "M_THREEPID_AUTH_FAILED", reason)
