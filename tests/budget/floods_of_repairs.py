"""More of `IN_ROOMS`: what a room stores about gaps, doubts and absent servers.

Where the scene would need other servers, a flood calls the function that stores the rows.
"""

from copy import copy
from unittest.mock import patch

from cairn.federation.fetch.shard import absences, merges, old_edges, own_line, successions
from cairn.federation.judge.shard import emptied, hidden_redactions
from cairn.federation.key_store import PublicKey
from cairn.federation.send.shard import bridges, doubts, pulls
from cairn.federation.verify.shard import room_keys
from cairn.protocol.events import redact_event
from cairn.protocol.identifiers import server_of
from cairn.rooms import pins
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.gaps import (
    corrections,
    latecomers,
    lately_heard,
    long_corrections,
    pardons,
    restating,
)
from cairn.rooms.history import handed, trails
from cairn.rooms.intake import ingest
from cairn.rooms.intake.settling import settle
from cairn.rooms.past import amended_states, edges
from cairn.rooms.store import schema
from cairn.rooms.unverified import precautions
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import Viewer
from cairn.rooms.write import continuation, links, parking, unjudged
from cairn.runtime.clock import now_ms
from tests.budget.floods import BOB, IN_ROOMS, RANDOM, grows, noise, stranger
from tests.rooms.room_rig import ADA, Branch, receive, say


def server():
    return server_of(stranger())


def across_a_gap(room, event, state):
    with room.writing():
        missing = room.missing_for([event]).parents
        return room.receive(event, dict.fromkeys(missing, room.state_from_ids(state.values())))


@grows(IN_ROOMS, 30, 33, 53, 510)
def gaps_that_narrow(room):
    state = dict((branch := Branch(room)).state)
    _, *late = [branch.say(BOB) for _ in range(4)]
    say(room)
    across_a_gap(room, late.pop(), state)
    say(room)
    across_a_gap(room, late.pop(0), state)
    receive(room, *late)


@grows(IN_ROOMS, 37, 42)
def false_states(room):
    receive(room, Branch(room).member(user := stranger()))
    state = dict((branch := Branch(room)).state)
    ban = branch.member(user, "ban", ADA)
    branch.state = dict(state)
    across_a_gap(room, branch.member(user, displayname="x"), state)
    say(room)
    receive(room, ban)


@grows(IN_ROOMS, 513, 782)
def soft_failures_beside_a_gap(room):
    receive(room, Branch(room).member(user := stranger()))
    early = Branch(room)
    with room.writing():
        room.send(ADA, "m.room.member", {"membership": "ban"}, user)
    (branch := Branch(room)).say(BOB)
    across_a_gap(room, branch.say(BOB), branch.state)
    receive(room, early.say(user), early.member(user, displayname="x"))


@grows(IN_ROOMS, 179, 180, 511, 2107)
def unjudged_messages(room):
    event = Branch(room).say(BOB, also=[f"${noise(43)}" for _ in range(9)])
    with room.writing():
        unjudged.note_needs(room, event, say(room).number)
        unjudged.note_arrival(room, room.events.fingerprint(event.prev_events[-1]))
        schema.JUDGED_LATE.put(room.shard, room.events.key(room.head.last), b"\1")


@grows(IN_ROOMS, 156, 381, 382, 383)
def omissions_from_states(room):
    with room.writing():
        left_out = {f"${noise(43)}": [f"${noise(43)}" for _ in range(50)]}
        edges.note(room, left_out, [Branch(room).say(BOB, noise(10))])
        amended_states.note_restored(room, say(room).number, amended_states.Restored(stranger(), 1))


@grows(IN_ROOMS, 61)
def unverified_bans(room):
    ban = Branch(room).member(stranger(), "ban", ADA, reason=noise(1000))
    with room.writing():
        precautions.take(room, precautions.Precaution(ban, server()), room.current)


@grows(IN_ROOMS, 60, 885)
def keys_on_others_word(room):
    keys = {f"ed25519:{noise(20)}": PublicKey(RANDOM.randbytes(32), 1) for _ in range(20)}
    room_keys.take_room_keys(room.shard, room.room_id, name := server(), keys)
    room_keys.note_objectors(room.shard, room.room_id, name, [server() for _ in range(16)])


@grows(IN_ROOMS, 49, 129, 245, 470, 640, 650)
def absent_servers(room):
    pulls.order_pulls(room.shard, room.room_id, name := server(), room.head.last)
    doubts.note_doubts(room.shard, room.room_id, name, [room.head.last])
    pins.add(room, [say(room).event.event_id], 3600)


@grows(IN_ROOMS, 87, 880)
def paginations(room):
    viewer, number = Viewer(ADA, noise(100)), say(room).number
    stretch = handed.Handed(b"a", b"b", 0)
    handed.note_handed(room, viewer, EventFilter(), stretch, {number: b"a"})
    trails._save(room, viewer, number, trails._Saved(RANDOM.randbytes(20), [], b""))


@grows(IN_ROOMS, 515)
def false_states_behind_a_cut(room):
    state = dict((branch := Branch(room)).state)
    join = branch.member(stranger())
    across_a_gap(room, branch.say(BOB), state)
    say(room)
    compact_room(room.shard, room.room_id)
    links.UNLINKED.delete(room.shard, room.room_id)  # As if 0.7.0 had made the cut.
    receive(room, join)


@grows(IN_ROOMS, 181, 182)
def corrections_in_slices(room):
    false_state = dict(Branch(room).state)
    receive(room, Branch(room).member(user := stranger()))
    late = (branch := Branch(room)).say(BOB)
    across_a_gap(room, branch.say(BOB), false_state)
    receive(room, branch.say(user))
    with room.writing():
        room.send(ADA, "m.room.member", {"membership": "ban"}, user)
    with patch.object(restating, "is_quick", return_value=False):
        receive(room, late)
    with room.writing(), patch.object(long_corrections, "_show_some_refused", return_value=True):
        long_corrections.advance(room, settle)


@grows(IN_ROOMS, 2105, 2106)
def corrections_behind_a_cut(room):
    number = say(room).number
    corrections.DETOURS.put(room.shard, room.room_id, number, value=(1, number - 1))
    corrections.SHOWN.put(room.shard, room.room_id, number, value=True)


@grows(IN_ROOMS, 516, 517, version="2")
def gaps_with_chosen_ids(room):
    gaps_that_narrow(room)


@grows(IN_ROOMS, 1305, 1306)
def pardons_beside_a_gap(room):
    with room.writing():
        record = room.events.record(room.send(ADA, noise(50), {}, "").number)
    pardons.watch(room, record, [])
    with patch.object(latecomers, "show"):
        pardons.pardon(room, record.number)


@grows(IN_ROOMS, 1620)
def back_dated_state_in_gaps(room):
    with room.writing():
        number = room.send(ADA, noise(50), {}, "").number
        continuation.note_replaced(room, number, number - 1)


@grows(IN_ROOMS, 2140, 2141, 2143)
def forks_beside_gaps(room):
    start = Branch(room)
    (line := copy(start)).say(BOB, noise(10))
    across_a_gap(room, child := line.say(BOB), line.state)
    receive(room, *(copy(start).say(BOB, noise(10)) for _ in range(3)))
    own_line.note_own_line(room.shard, room.room_id, child.event_id, server(), [child.event_id], [])
    crossed = successions.Crossed(child.event_id, server())
    successions.UNANSWERED.put(room.shard, room.room_id, value=crossed)


@grows(IN_ROOMS, 2142)
def merges_of_parked_forks(room):
    start = Branch(room)
    forks = [copy(start).say(BOB, noise(10)) for _ in range(4)]
    with patch.object(parking, "MAX_TIPS", 1), patch.object(parking, "KEPT_TIPS", 1):
        receive(room, *forks, start.say(BOB, also=[each.event_id for each in forks]))


@grows(IN_ROOMS, 380, 514)
def doubted_gaps(room):
    missing = (branch := Branch(room)).say(BOB, noise(10))
    across_a_gap(room, child := branch.say(BOB), branch.state)
    merges.doubt(room, child.event_id)
    old_edges._list_edge(room, missing.event_id)


@grows(IN_ROOMS, 166)
def state_that_scrollback_passes_over(room):
    with room.writing():
        ingest._pass_over(room, Branch(room).member(stranger()), {})


@grows(IN_ROOMS, 1303)
def emptied_messages(room):
    message = (branch := Branch(room)).say(BOB, noise(10))
    receive(room, redact_event(message, room.version), branch.member(stranger()))
    emptied.note(room, [room.events.require(message.event_id)])


@grows(IN_ROOMS, 58, 1304, 2420)
def compacted_messages_fetched_again(room):
    join = (branch := Branch(room)).member(user := stranger())
    receive(room, join, message := branch.say(user), *(branch.say(user) for _ in range(4)))
    compact_room(room.shard, room.room_id)
    expire_anchors(room.shard, room.room_id, now_ms() + 10_000)
    room.note_fetched([message])


@grows(IN_ROOMS, 2160, 2161)
def returns_after_old_history(room):
    state, clock = dict((branch := Branch(room)).state), branch.clock
    branch.say(BOB)
    branch.depth, branch.clock = branch.depth + 10, clock + 10
    join = across_a_gap(room, branch.member(stranger()), state).number
    (old := Branch(room)).depth = old.clock = 1
    old.parents, state = [room.head.create_id], dict(old.state)
    first = old.say(BOB)
    across_a_gap(room, old.say(BOB), state)
    with room.writing():
        absences.note_return(room, join)
        room.backfill([first], join=room.entry(join))


@grows(IN_ROOMS, 2163, 2164)
def doubts_and_loose_ends(room):
    receive(room, (branch := Branch(room)).member(user := stranger()))
    held, state = [copy(branch).say(user, str(n)) for n in range(2)], dict(branch.state)
    branch.say(user)
    across_a_gap(room, branch.say(user), state)
    receive(room, *(branch.say(user) for _ in range(4)))
    compact_room(room.shard, room.room_id)
    expire_anchors(room.shard, room.room_id, now_ms() + 10_000)
    with patch.object(lately_heard, "is_new", return_value=False):
        room.note_fetched(held)
        receive(room, *held)


@grows(IN_ROOMS, 1300)
def bridges_for_absent_servers(room):
    receive(room, join := Branch(room).member(user := stranger()))
    branch = Branch(room)
    *_, last = said = [branch.say(BOB) for _ in range(8)]
    receive(room, *said)
    compact_room(room.shard, room.room_id)
    with patch.object(bridges, "_is_due", return_value=True):
        bridges.spans_for(room, server_of(user), [join.event_id], [last.event_id], [], 10)


@grows(IN_ROOMS, 1500, version="10")
def hidden_redactions_by_moderators(room):
    receive(room, (branch := Branch(room)).member(user := stranger()))
    receive(room, branch.event(ADA, "m.room.power_levels", {"users": {ADA: 100, user: 50}}, ""))
    hide_a_redaction(room, user)
    hidden_redactions.find_targets(room.shard)


def hide_a_redaction(room, user=BOB):
    redaction = Branch(room).event(user, "m.room.redaction", {"reason": "x"})
    receive(room, redact_event(redaction, room.version))
    hidden_redactions.note(room, room.entry(room.events.require(redaction.event_id)))
