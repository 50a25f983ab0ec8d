"""Short-lived permissions that work once: mailed links, login tokens, codes and approvals.

A ticket is kept on its holder's shard, so one command can spend it and do what it permits.
A restore voids every ticket, since the lost future may have spent it.
"""

import enum
from collections import Counter
from hashlib import sha256

import msgspec

from cairn.cluster.restores import unused_from
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Age, Keep, Lifetime, Records, Retention, parts_of

MAX_TICKETS = 50
"""For one holder and purpose. A further one replaces the oldest of whoever has asked for most."""
MAILED_LIFETIME_MS, LIFETIME_MS = 3_600_000, 300_000


class Purpose(enum.StrEnum):
    ADD_ADDRESS = "add address"
    RESET_PASSWORD = "reset password"
    LOGIN_TOKEN = "login token"
    AUTHORIZATION_CODE = "authorization code"
    APPROVAL = "approval"
    ACCOUNT_PAGE = "account page"


def digest_of(secret: str) -> str:
    return sha256(secret.encode(errors="replace")).hexdigest()[:32]


class TicketKey(msgspec.Struct, array_like=True, frozen=True):
    purpose: Purpose
    digest: str

    @classmethod
    def of(cls, purpose: Purpose, secret: str) -> "TicketKey":
        """The secret that the bearer shows is never stored."""
        return cls(purpose, digest_of(secret))


class Ticket(msgspec.Struct, array_like=True, omit_defaults=True):
    note: str = ""
    """What the ticket is for, in a form that its purpose defines."""
    awaits_link: bool = False
    """It permits nothing until the link in a mail is confirmed."""
    session_id: str = ""
    sent_attempt: int | None = None
    """The client's number for the last mail that the mail server took."""
    issued_ms: int = 0
    restored_ms: int = 0
    asker: bytes = b""
    """For a holder that strangers share: it stands for the network that asked."""

    def awaits(self, session_digest: str) -> bool:
        """Whether a link that was mailed for that session can still confirm the ticket."""
        return self.awaits_link and digest_of(self.session_id) == session_digest


TICKETS = Records(
    840,
    "sign-on tickets",
    Ticket,
    Retention(
        Keep.EXPIRES,
        f"An hour, and {MAX_TICKETS} of each kind for a user or a group of addresses.",
        (WORKING,),
        Lifetime(MAILED_LIFETIME_MS, lambda ticket: ticket.issued_ms, Age.AT_MOST),
    ),
)


@operation("accounts.read_ticket")
def read_ticket(shard: Shard, holder: str, key: TicketKey) -> Ticket | None:
    ticket = TICKETS.get(shard, holder, key.purpose, key.digest)
    if ticket is None or ticket.restored_ms != unused_from(shard):
        return None
    is_mailed = key.purpose in (Purpose.ADD_ADDRESS, Purpose.RESET_PASSWORD)
    lifetime_ms = MAILED_LIFETIME_MS if is_mailed else LIFETIME_MS
    return ticket if stamp_ms(shard) < ticket.issued_ms + lifetime_ms else None


@command("accounts.issue_ticket")
def issue_ticket(shard: Shard, holder: str, key: TicketKey, ticket: Ticket) -> Ticket:
    """If the key has a valid ticket already, that one is renewed and returned."""
    ticket = read_ticket(shard, holder, key) or ticket
    ticket.issued_ms, ticket.restored_ms = stamp_ms(shard), unused_from(shard)
    TICKETS.delete(shard, holder, key.purpose, key.digest)
    if len(others := list(TICKETS.under(shard, holder, key.purpose))) >= MAX_TICKETS:
        counts = Counter([ticket.asker, *(other.asker for _, other in others)])
        oldest, _ = min(others, key=lambda row: (-counts[row[1].asker], row[1].issued_ms))
        TICKETS.delete(shard, holder, key.purpose, *parts_of(oldest, str))
    TICKETS.put(shard, holder, key.purpose, key.digest, value=ticket)
    return ticket


@command("accounts.drop_ticket")
def drop_ticket(shard: Shard, holder: str, key: TicketKey, session_id: str) -> None:
    if (ticket := read_ticket(shard, holder, key)) and ticket.session_id == session_id:
        TICKETS.delete(shard, holder, key.purpose, key.digest)


@command("accounts.note_mail_sent")
def note_mail_sent(shard: Shard, holder: str, key: TicketKey, attempt: int) -> None:
    if ticket := read_ticket(shard, holder, key):
        ticket.sent_attempt = attempt
        TICKETS.put(shard, holder, key.purpose, key.digest, value=ticket)


@command("accounts.confirm_ticket")
def confirm_ticket(shard: Shard, holder: str, key: TicketKey, session_digest: str) -> bool:
    ticket = read_ticket(shard, holder, key)
    if ticket is None or not ticket.awaits(session_digest):
        return False
    ticket.awaits_link = False
    TICKETS.put(shard, holder, key.purpose, key.digest, value=ticket)
    return True


@command("accounts.spend_ticket")
def spend_ticket(shard: Shard, holder: str, key: TicketKey) -> Ticket | None:
    ticket = read_ticket(shard, holder, key)
    if ticket is None or ticket.awaits_link:
        return None
    TICKETS.delete(shard, holder, key.purpose, key.digest)
    return ticket


def void_resets(shard: Shard, user_id: str, address: str) -> None:
    for key, ticket in list(TICKETS.under(shard, user_id, Purpose.RESET_PASSWORD)):
        if ticket.note == address:
            TICKETS.delete(shard, user_id, Purpose.RESET_PASSWORD, *parts_of(key, str))
