"""Floods of rows that no room pays for. Each takes one step on a shard, as Ada or a stranger.

Those in `PASSING` must go with time or with their work. Those in `CAPPED` must stop growing.
"""

from contextlib import suppress
from unittest.mock import patch

from cairn.accounts import identities, memberships, nonces, registration_tokens, tickets
from cairn.accounts.joins import begin_join
from cairn.accounts.media import writing
from cairn.accounts.media.files import File
from cairn.accounts.one_time_keys import add_keys, claim_keys
from cairn.accounts.profiles import set_profile_field
from cairn.cluster.budget.payers import Payer
from cairn.cluster.budget.reservations import DELETERS, holders
from cairn.cluster.shard.budget_classes import STRANGERS
from cairn.cluster.shard.tables import parts_of
from cairn.cluster.tasks import queue
from cairn.federation.judge.shard import hidden_redactions
from cairn.federation.key_store import PublicKey, store_keys
from cairn.federation.send.shard import absences
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import redact_event
from cairn.protocol.identifiers import server_of
from cairn.rooms.actions import aliases, first_invites
from cairn.rooms.actions.sending import send_message
from cairn.rooms.ephemeral.receipts import trim_receipts
from cairn.rooms.intake import importing
from cairn.rooms.membership import intents, outdated_joins, roll_calls, rows
from cairn.rooms.membership.machine import Row, Signed
from cairn.rooms.outbox import debts
from cairn.rooms.views.own_events import MAX_TRANSACTION_ID_BYTES
from cairn.services.keys import empty_lists
from tests.budget import floods
from tests.budget.floods import BOB, RANDOM, blob, grows, noise, stranger
from tests.budget.floods_of_repairs import hide_a_redaction
from tests.rooms.room_rig import ADA, Branch

PASSING, CAPPED = {}, {}
ENDS = {}
"""The work that ends a flood's rows, where time alone does not."""
HELLO = b'{"msgtype":"m.text","body":"hi"}'


def ended_by(end):
    def register(flood):
        ENDS[flood] = end
        return flood

    return register


def far_room():
    return f"!{noise(100)}:far.test"


@grows(PASSING, 72)
def local_echoes(room):
    for size in 100_000, MAX_TRANSACTION_ID_BYTES:
        with suppress(MatrixError):
            sending = room.room_id, ADA, "D", "send", noise(size)
            send_message(room.shard, *sending, "m.room.message", HELLO)


@grows(PASSING, 149, 212, 1321, 1322)
def joins_that_never_end(room):
    begin_join(room.shard, ADA, room_id := far_room(), [])
    intents.intend_join(room.shard, room_id, f"${noise(43)}", "12", "far.test")
    leave = Branch(room).member(user := stranger(), "leave")
    outdated_joins.note_taken_back(room.shard, leave, (leave.event_id,))
    roll_calls.contest(room, user, leave.event_id)


def free_strangers(room):
    """As their lifetime does."""
    for owner in list(holders(room.shard, STRANGERS)):
        for delete in DELETERS[STRANGERS]:
            delete(room.shard, owner, 1 << 62)


@ended_by(free_strangers)
@grows(PASSING, 70, 231, 1402)
def invites_that_expire(room):
    invite = Branch(room).member(ADA, "invite", BOB)
    row = memberships.remote_membership(invite, "12", [], Payer(STRANGERS.name, "far.test"))
    memberships.admit_invite(room.shard, ADA, room_id := far_room(), row)
    memberships.show_again(room.shard, ADA, room_id, row)
    free_strangers(room)
    memberships.admit_invite(room.shard, ADA, room_id := far_room(), row)
    memberships.show_again(room.shard, ADA, room_id, row)


@grows(PASSING, 114, 840)
def tickets_and_nonces(room):
    key = tickets.TicketKey.of(tickets.Purpose.LOGIN_TOKEN, noise(20))
    tickets.issue_ticket(room.shard, noise(20), key, tickets.Ticket())
    nonces.spend_nonce(room.shard, noise(32))


@grows(PASSING, 125, 126, 127)
def uploads_that_never_end(room):
    with suppress(MatrixError):
        writing.reserve(room.shard, ADA, noise(24))
    draft = writing.Draft(noise(16), noise(24), "", File("image/png", noise(200), ADA))
    writing.write_chunk(room.shard, 0, draft, 0, b"x", False)


def catch_up(room):
    for key, absence in absences.ABSENCES.under(room.shard):
        (server,) = parts_of(key, str)
        absences.caught_up(room.shard, server, [room.room_id], [], absence.version)
        debts.settle(room.shard, room.room_id, server)


@ended_by(catch_up)
@grows(PASSING, 145, 244)
def servers_that_come_and_go(room):
    debts.owe(room.shard, 0, server := server_of(stranger()), {room.room_id: 1})
    debts.pay(
        room.shard, room.room_id, server, debts.versions_of(room.shard, room.room_id, server), 2
    )
    absences.write_off(room.shard, server, {room.room_id: None}, [])


def finish_tasks(room):
    while any(queue.SCHEDULED.under(room.shard)) or any(queue.TASKS.under(room.shard)):
        queue.start_due_tasks(room.shard)
        for _, task in queue.TASKS.under(room.shard):
            queue.finish_task(room.shard, task.subject, task.number)
    for key, _ in registration_tokens.PENDING.under(room.shard):
        registration_tokens.settle_use(room.shard, 0, *parts_of(key, str, str), False)


@ended_by(finish_tasks)
@grows(PASSING, 113, 730, 1203)
def tasks(room):
    set_profile_field(room.shard, ADA, "displayname", b'"%s"' % noise(200).encode())
    token = registration_tokens.RegistrationToken(noise(20), None, None)
    registration_tokens.add_token(room.shard, 0, token)
    registration_tokens.reserve_use(room.shard, 0, token.token, stranger())


def end_invites(room):
    owed = first_invites.owed_invites(room.shard, room.room_id)
    first_invites.end_invites(room.shard, room.room_id, list(owed))


@ended_by(end_invites)
@grows(PASSING, 1202)
def first_invitees(room):
    opening = first_invites.Opening(first_invites.Inviter(ADA, False), [stranger()], False)
    first_invites._open(room.shard, room.room_id, opening)


@ended_by(lambda room: importing.begin(room, "$next"))
@grows(PASSING, 43)
def state_of_a_join(room):
    room.add_outliers([join := Branch(room).member(stranger())])
    with room.writing(), patch.object(room.head, "importing", "$join"):
        importing.add_state(room, "$join", [join.event_id])


@ended_by(lambda room: trim_receipts(room.shard))
@grows(PASSING, 84)
def receipts_in_a_busy_room(room):
    for _ in range(4):
        floods.remote_receipts(room)


@ended_by(lambda room: hidden_redactions.find_targets(room.shard))
@grows(PASSING, 1301, version="10")
def redactions_without_a_target(room):
    hide_a_redaction(room)


@grows(PASSING, 2162, version="10")
def redactions_without_a_target_or_a_place(room):
    blank = redact_event(
        Branch(room).event(BOB, "m.room.redaction", {"reason": noise(9)}), room.version
    )
    with room.writing():
        [outcome] = room.add_outliers([blank]).values()
    hidden_redactions.note_unplaced(room, outcome.number, blank)


@ended_by(lambda room: [empty_lists.follow_up(room.shard) for _ in range(3)])
@grows(PASSING, 249)
def fetches_of_empty_lists(room):
    empty_lists.note_fetch(room.shard, ADA, server_of(stranger()))


def delete_aliases(room):
    for key, _ in aliases.ALIASES.under(room.shard):
        aliases.swap_alias(room.shard, *parts_of(key, str), room.room_id, None)


@ended_by(delete_aliases)
@grows(PASSING, 4, 192)
def aliases_and_their_messages(room):
    """A front charges their maker's allowance: see `test_one_members_floor`."""
    aliases.swap_alias(
        room.shard, f"#{noise(200)}:cairn.test", None, aliases.Alias(room.room_id, ADA)
    )


@grows(CAPPED, 100)
def claimed_keys(room):
    for _ in range(3):
        add_keys(room.shard, ADA, "D", {f"signed_curve25519:{noise(8)}": blob(100)}, {})
        claim_keys(room.shard, ADA, {"D": "signed_curve25519"})


@grows(CAPPED, 140)
def keys_of_strangers(room):
    keys = {f"ed25519:{noise(200)}": PublicKey(RANDOM.randbytes(32), 1) for _ in range(20)}
    store_keys(room.shard, server_of(stranger()), keys)


@grows(CAPPED, 218)
def invites_that_nobody_answers(room):
    invite = Branch(room).member(user := stranger(), "invite", ADA, reason=noise(30_000))
    with suppress(MatrixError):
        rows.refuse_if_crowded(room.shard, ADA)
        rows.save(room.shard, room.room_id, user, Row(1, signed=Signed(invite, "12", "far.test")))


@grows(CAPPED, 841, 842)
def addresses(room):
    link = identities.Link(ADA, identities.Identity(identities.EMAIL, f"{noise(200)}@a.test"), 0)
    identities.record_claim(room.shard, link)
    identities.add_link(room.shard, ADA, link, True)


MOST_BYTES = {
    claimed_keys: 3000,
    keys_of_strangers: 100_000,
    invites_that_nobody_answers: 1_200_000,
    addresses: 25_000,
}
"""Each flood would store several times as much."""
