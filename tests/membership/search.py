"""An exhaustive search of the handshake machine's own code, against a model of the other server.

A request that has been sent may arrive at any later time, or never, and any answer may be lost. A
template may be held for any time before it is signed. Drivers keep nothing, so a crash is a driver
that does not act again. A wish may be given up, and a day may pass, at any moment.

The other server takes each event once. Of two sibling events the later wins, unless the earlier is
a leave that uses up the invite on which the later rests.
"""

from collections import deque
from typing import NamedTuple

from msgspec.structs import replace

from cairn.rooms.membership import machine
from cairn.rooms.membership.machine import Draft, Drafted, Heard, Outcome, Row, Signed, Wish

MEMBER, INVITER, SERVER = "@member", "@inviter", "far"
MOST_HEALING_STEPS = 40


class Violation(Exception):
    pass


class Event(NamedTuple):
    event_id: str
    membership: str
    parent_id: str = ""
    sender: str = MEMBER
    state_key: str = MEMBER
    room_id: str = "!room"

    @property
    def auth_events(self):
        return (self.parent_id,)


class World(NamedTuple):
    here: Event
    """What this server shows for the member."""
    there: Event
    row: Row = Row()
    wishes: int = 0
    copy: Event | None = None
    """The member's event in our copy of the room, once another member has brought it here."""
    held: Drafted | None = None
    is_unsent: bool = False
    """The signed event's first request has not left."""
    flying: frozenset = frozenset()
    verdict: Outcome | None = None
    """The other server's, on the signed event."""
    has_left: bool = False
    """The member's last wish was to leave, and got a 200."""
    spare: Event | None = None
    """A second copy of a refused event, until the other server takes an event that outranks it."""
    revived: Event | None = None
    """That copy, while it stands."""
    outranked: frozenset = frozenset()
    """Events that a later one, made in our copy of the room, does not follow."""
    requests: tuple = ()
    """The unanswered ones: the wish's number, its membership, and whether another has followed."""


class Search:
    revives, servers_tried, most_signatures = False, 2, 4

    def __init__(self, first, wishes):
        self.first, self.wishes = first, wishes

    def run(self):
        seen = {start := World(self.first, self.first)}
        queue, healed = deque([start]), set()
        while queue:
            world = queue.popleft()
            if self.is_at_rest(world):
                self.check_agreement(world)
            for can_store in (True, False):
                self.check_healing(world, can_store, healed)
            fresh = {*self.steps(world), *self.network_steps(world)} - seen
            seen |= fresh
            queue.extend(fresh)
        return seen

    def is_at_rest(self, world):
        return world.row.is_settled and self.watch(world) == world

    def watch(self, world):
        """What a retry asks about a settled row."""
        row, there = world.row, world.there
        if there.event_id in row.watched:
            return self.observe(world, machine.Standing(row.turn, (there.event_id,)))
        if not (row.doubt and row.is_settled):
            return world
        if world.here.event_id != row.doubt.invite_id:
            return self.observe(world, machine.Doubted(row.doubt, True))
        if there.membership != "leave":
            return world
        return self.observe(world, machine.Doubted(row.doubt, True, has_ended=True))

    def check_healing(self, world, can_store, healed):
        """With a sound network and no client, retries alone settle the row."""
        path = []
        while not self.is_at_rest(world) and (world, can_store) not in healed:
            path.append((world, can_store))
            if len(path) > MOST_HEALING_STEPS:
                raise Violation(f"It never settles: {path[0]}")
            world = self.retry(world, can_store)
        healed.update(path)

    def network_steps(self, world):
        for event in world.flying:
            yield self.arrive(world, event)
            if event.membership != "leave":
                yield self.arrive(world, event, is_refused=True)
            is_repeated = world.row.has_signed(event.event_id) and world.row.signed.is_repeated
            if self.revives and is_repeated and event.membership != "leave":
                refused = self.arrive(world, event, is_refused=True)._replace(spare=event)
                yield self.hear(refused, Outcome.REFUSED)
                if world.copy is None and event.sender == MEMBER:
                    yield self.hear(refused, Outcome.TAKEN)  # Synapse's answer if it soft-fails.
        if world.spare:
            after = self.arrive(world._replace(spare=None), world.spare)
            yield after._replace(revived=world.spare) if after.there == world.spare else after
        yield self.watch(world)
        yield self.observe(world, machine.Aged())
        yield self.observe(world, machine.GaveUp(world.row.number, False))
        if signed := world.row.signed:
            if world.is_unsent:
                yield self.send(world)._replace(is_unsent=False)
                yield self.hear(world._replace(is_unsent=False), Outcome.UNSENT)
            yield self.send(self.hear(world, Outcome.REPEATING))
            if world.verdict:
                yield self.hear(world, world.verdict)
                if signed.is_repeated and self.may_refuse_repeat(world, signed.event):
                    yield self.hear(world, Outcome.REFUSED)  # Only the repeat is refused.

    def send(self, world):
        if world.verdict:
            return world
        return world._replace(flying=world.flying | {world.row.signed.event})

    def arrive(self, world, event, is_refused=False):
        there = None if is_refused else self.judge(world, event)
        world = world._replace(flying=world.flying - {event}, there=there or world.there)
        world = (
            world._replace(spare=None, revived=None) if there and event.sender == MEMBER else world
        )
        if world.row.has_signed(event.event_id):
            return world._replace(verdict=Outcome.TAKEN if there else Outcome.REFUSED)
        return world

    def deliver(self, world):
        return world if world.verdict else self.arrive(world, world.row.signed.event)

    def hear(self, world, outcome):
        return self.observe(world, Heard(world.row.signed.event.event_id, outcome))

    def observe(self, world, seen):
        row, effects = machine.step(world.row, seen)
        if not (world.row.signed and row.has_signed(world.row.signed.event.event_id)):
            world = world._replace(verdict=None, is_unsent=row.signed is not None)
        for effect in effects:
            world = self.apply(world, effect)
        # Watching an event that can never stand has no effect, and would multiply the states.
        live = {each.event_id for each in (world.spare, world.there, world.copy) if each}
        live = live if self.revives else set()
        if not live.issuperset(row.watched):
            row = replace(row, watched=tuple(filter(live.__contains__, row.watched)))
        row = self.stored(row)
        is_current = world.held and world.held.turn == row.turn
        return world._replace(row=row, held=world.held if is_current else None)

    def stored(self, row):
        """No move depends on the clients, which would multiply the states."""
        return Row() if row.is_empty else replace(row, clients=None)


class MemberSearch(Search):
    """Our member joins, knocks and leaves, and another member may join at any time."""

    def __init__(self, first, wishes, join_rule):
        super().__init__(Event("$first", first), wishes)
        self.join_rule = join_rule

    def check_agreement(self, world):
        if world.here.membership != world.there.membership:
            raise Violation(f"The servers disagree: {world}")
        if world.has_left and world.there.membership != "leave":
            raise Violation(f"A leave was undone: {world}")

    def may_refuse_repeat(self, world, event):
        return event.membership == "join"

    def allows(self, world, membership):
        before = world.there.membership
        if membership == "join":
            return self.join_rule == "public" or before in ("invite", "join")
        if membership == "knock":
            return self.join_rule == "knock" and before in ("leave", "knock")
        return before != "leave"

    def judge(self, world, event):
        if not self.allows(world, event.membership):
            return None
        if event.event_id in world.outranked:
            return world.there
        if event.parent_id != world.there.event_id and world.there != world.revived:
            raise Violation(f"Two of the member's events are siblings: {event} in {world}")
        return event

    def steps(self, world):
        if world.wishes < self.wishes:
            for membership in ("join", "leave", *["knock"] * (self.join_rule == "knock")):
                yield self.wish(world, membership)
        if world.copy is None and world.here.membership != "join":
            yield self.show_copy(world, world.there)
        yield self.look(world)
        for number in (world.row.number, None):
            move = machine.next_move(world.row, number)
            if isinstance(move, Draft) and (
                move.is_remedy or world.row.signatures < self.servers_tried
            ):
                yield self.ask(world, move)
        if world.held and world.row.signatures < self.most_signatures:
            yield self.sign(world)
        yield from self.sign_old_templates(world)
        signed = world.row.signed
        if world.verdict is Outcome.TAKEN and signed.event.membership == "join":
            yield self.store(world)
            yield self.hear(world, Outcome.UNSTORABLE)
            yield self.hear(world, Outcome.UNSTORABLE_BY_INVITE)

    def retry(self, world, can_store):
        world = self.look(self.watch(world))
        move = machine.next_move(world.row, None)
        if isinstance(move, Signed):
            world = self.deliver(self.hear(world, Outcome.REPEATING))
            return self.hear(world, world.verdict)
        if move is None:
            return self.observe(world, machine.Aged())
        world = self.ask(world._replace(held=None), move)
        if world.held is None:
            return world
        world = self.deliver(self.sign(world))
        if move.membership == "leave":
            return self.hear(world, world.verdict)
        return self.store(world) if can_store else self.hear(world, Outcome.UNSTORABLE_BY_INVITE)

    def wish(self, world, membership):
        world = world._replace(wishes=world.wishes + 1, has_left=False)
        is_free = world.copy and not machine.needs_handshake(world.row, world.copy.event_id)
        if is_free or (membership == "join" and self.may_join_beside(world)):
            if not self.allows(world, membership):
                return world
            return self.observe(self.make_here(world, membership), machine.ChangedHere(membership))
        if world.here.membership == "join":
            return world
        wish = Wish(membership, held_id=world.here.event_id, held=world.here.membership)
        return self.observe(world, machine.Wished(world.wishes, wish, (SERVER,)))

    def may_join_beside(self, world):
        if world.copy is None or world.copy.membership == "join":
            return False
        is_invited = world.copy.membership == "invite" and not machine.open_leave(world.row)
        return is_invited or self.join_rule == "public"

    def ask(self, world, move):
        row, parent_id = world.row, world.there.event_id
        is_allowed = self.allows(world, move.membership)
        if move.is_remedy and not (is_allowed and parent_id in row.strays):
            return self.observe(world, machine.NoRemedy(row.turn, move.membership))
        event = Event(f"${row.turn}", move.membership, parent_id)
        held = Drafted(row.turn, Signed(event, "11", SERVER), move.is_remedy)
        return world._replace(held=held) if is_allowed else world

    def sign(self, world):
        return self.observe(self.look(world._replace(held=None)), world.held)

    def sign_old_templates(self, world):
        """Other drivers may hold any. They are made up here, as keeping them multiplies states."""
        number, signatures = world.row.turn
        for turn in (number - 1, 0), (number, signatures - 1):
            for membership in "join", "leave":
                event = Event("$old", membership, self.first.event_id)
                yield self.observe(world, Drafted(turn, Signed(event, "11", SERVER)))

    def store(self, world):
        join = world.row.signed.event
        return self.hear(world._replace(here=join, copy=join), Outcome.STORED)

    def look(self, world):
        if world.copy is None:
            return world
        world = self.observe(world, Heard(world.copy.event_id, Outcome.STORED))
        return self.observe(world, machine.InRoom(world.copy.event_id, world.copy.membership))

    def observe(self, world, seen):
        after, row = super().observe(world, seen), world.row
        is_answered = row.is_awaited and not after.row.is_awaited and seen != machine.Aged()
        is_granted = isinstance(seen, machine.GaveUp) or after.here.membership == "leave"
        if is_answered and is_granted and row.wish.membership == "leave":
            return after._replace(has_left=True)
        return after

    def apply(self, world, effect):
        if isinstance(effect, machine.LeaveHere):
            return self.make_here(world, "leave")
        if isinstance(effect, machine.Dismiss):
            dismissed = Event("$dismissed", "leave", effect.pending_id)
            return (
                world._replace(here=dismissed)
                if world.here.event_id == effect.pending_id
                else world
            )
        event = effect.signed.event
        return world._replace(here=event, copy=world.copy and event)

    def make_here(self, world, membership):
        """It may fork only as a join, beside a joined member's join, or beside a revived event."""
        row, there = world.row, world.there
        is_joined = world.copy.membership == there.membership == "join"
        may_fork = is_joined or membership == "join" or there == world.revived
        parent, world = there if may_fork else world.copy, world._replace(spare=None, revived=None)
        if row.signed and membership == "join":
            if row.signed.event.membership == "leave" and self.join_rule != "public":
                raise Violation(f"A leave may void the join: {world}")
            world = world._replace(outranked=world.outranked | {row.signed.event.event_id})
        event = Event(f"$local{world.wishes}{membership}", membership, parent.event_id)
        return world._replace(here=event, copy=event, there=self.judge(world, event) or world.there)

    def show_copy(self, world, event):
        is_declined = world.here.parent_id == event.event_id and event.membership != "join"
        return world._replace(copy=event, here=world.here if is_declined else event)


class RevivalSearch(MemberSearch):
    """The other server may refuse one copy of a join or knock, and take another later.

    That multiplies the states, so each wish gets fewer signatures.
    """

    revives, servers_tried, most_signatures = True, 1, 2


class AnswerSearch(MemberSearch):
    """Each request is answered at any time, or never. It must learn whether it is still wanted."""

    servers_tried, most_signatures = 1, 1

    def stored(self, row):
        return Row(clients=row.clients) if row.is_empty else row

    def check_healing(self, world, can_store, healed):
        """The other searches do, as no move depends on the clients."""

    def steps(self, world):
        if world.row.clients and not world.requests:
            raise Violation(f"The row outlives its clients: {world}")
        for index, (number, _, is_contradicted) in enumerate(world.requests):
            if machine.is_contradicted(world.row, number) != is_contradicted:
                raise Violation(f"Request {number} gets the wrong answer: {world}")
            others = world.requests[:index] + world.requests[index + 1 :]
            yield self.observe(world._replace(requests=others), machine.Answered(number))
        yield from super().steps(world)

    def observe(self, world, seen):
        world = super().observe(world, seen)
        if isinstance(seen, machine.Wished):
            asked, new = seen.wish.membership, [(world.row.number, seen.wish.membership, False)]
        elif isinstance(seen, machine.ChangedHere):
            asked, new = seen.membership, []
        else:
            return world
        old = [(number, kind, was or kind != asked) for number, kind, was in world.requests]
        return world._replace(requests=(*old, *new))


class InviteSearch(Search):
    """We invite the user of a server outside our room, and may kick or ban them at any time."""

    def __init__(self, wishes, revives=False):
        super().__init__(Event("$first", "leave"), wishes)
        self.revives = revives

    def watch(self, world):
        for signed in machine.due_reminders(world.row) if world.here.membership != "invite" else ():
            world = world._replace(there=self.judge(world, signed.event))
        return world

    def check_agreement(self, world):
        if world.here.membership != world.there.membership:
            raise Violation(f"The servers disagree: {world}")

    def may_refuse_repeat(self, world, event):
        """Over an earlier invite, none can be withdrawn. See `docs/limits.md`."""
        return event.membership == "invite" and world.here.membership != "invite"

    def judge(self, world, event):
        """As Synapse does: any new invite is shown, and a leave ends only the one that it cites."""
        is_shown = event.membership == "invite" or event.parent_id == world.there.event_id
        return event if is_shown else world.there

    def steps(self, world):
        yield self.withdraw(world)
        if world.wishes == self.wishes:
            return
        world = world._replace(wishes=world.wishes + 1)
        kick = Event(f"$kick{world.wishes}", "leave", world.here.event_id, INVITER)
        yield world._replace(here=kick, there=self.judge(world, kick))
        if world.here.membership == "invite":  # Synapse ignores a ban. The unban follows at once.
            yield self.observe(world._replace(here=kick), machine.Ended(world.here.event_id))
        if world.row.signed is None:
            world = self.observe(world, machine.Wished(world.wishes, Wish("invite"), ()))
            invite = Event(f"$invite{world.wishes}", "invite", world.here.event_id, INVITER)
            yield self.observe(world, Drafted(world.row.turn, Signed(invite, "11", SERVER)))

    def withdraw(self, world):
        if (row := world.row).signed or not row.strays:
            return world
        leave = Event(row.strays[0] + "-", "leave", row.strays[0], INVITER)
        signed = Signed(leave, "11", SERVER, is_repeated=True)
        return self.observe(world, Drafted(row.turn, signed, True))

    def retry(self, world, _):
        if (world := self.withdraw(self.watch(world))).row.signed is None:
            return self.observe(world, machine.Aged())
        world = self.deliver(self.hear(world, Outcome.REPEATING))
        return self.hear(world, world.verdict)

    def hear(self, world, outcome):
        signed = world.row.signed
        event = signed.event
        if event.membership == "invite":
            if outcome is Outcome.TAKEN and event.parent_id == world.here.event_id:
                return super().hear(world._replace(here=event), Outcome.STORED)
            if machine.may_be_shown(signed, outcome):
                leave = Event(event.event_id + "-", "leave", event.event_id, INVITER)
                failed = machine.Failed(event.event_id, leave, outcome is Outcome.REFUSED)
                world = self.observe(world, failed)
                is_unwanted = world.here.membership == "invite"
                return super().hear(world, Outcome.STORED) if is_unwanted else world
        return super().hear(world, outcome)
