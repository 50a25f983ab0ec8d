"""Feeding generated rooms to a shard, and reading states back in the oracle's terms."""

from contextlib import suppress
from itertools import count
from unittest.mock import patch

from cairn.protocol.building import build_event
from cairn.protocol.parsing import parse_pdu
from cairn.protocol.resolution import EventSource, resolve
from cairn.protocol.versions import ROOM_VERSIONS, Resolution
from cairn.rooms import upkeep
from cairn.rooms.gaps.corrections import CORRECTIONS
from cairn.rooms.gaps.soft_failures import RETESTS
from cairn.rooms.model import END, START, Found
from cairn.rooms.registry import create_room, room_for_import
from cairn.rooms.write import overtaking
from cairn.runtime.errors import Unavailable
from tests.oracle.graphs import generate, public_key


def events_of(graph):
    version = ROOM_VERSIONS[graph.version]
    return {name: parse_pdu(pdu, version).verify(public_key) for name, pdu in graph.pdus.items()}


def room_of(shard, graph):
    return room_for_import(shard, graph.room_id, ROOM_VERSIONS[graph.version])


def state_ids(room, version=None):
    numbers = sorted((number, key) for key, number in room.state_items(version))
    return {key: room.shard.pause() or room.event_id(number) for number, key in numbers}


def facts(room, event_id):
    """The verdict and the states around an event, whether or not its body is held."""
    found = room.lookup(event_id)
    known = found.entry if isinstance(found, Found) else found
    return known.verdict, state_ids(room, known.state_before), state_ids(room, known.state_after)


def distinct_graphs(version, seeds, size):
    """Where a room's ID is its create event's hash, two seeds can give the same one."""
    graphs = (generate(seed, version, size) for seed in seeds)
    return list({graph.room_id: graph for graph in graphs}.values())


def cross_gap(room, graph, events, event):
    """Receive an event as federation does when it has the peer's state at the missing parents."""
    oracle, needed = graph.oracle, room.missing_for([event])
    states = {parent: oracle.state_after[parent].values() for parent in needed.parents}
    roots = [*event.auth_events, *(each for state in states.values() for each in state)]
    chain = set().union(*(oracle.auth_chains[each] for each in roots))
    room.add_outliers([events[each] for each in sorted(chain)])
    return room.receive(event, {parent: room.state_from_ids(ids) for parent, ids in states.items()})


def can_cross_gap(graph, event):
    """An outlier is judged by its auth events alone, so it may pass where the oracle rejects it."""
    chains = (graph.oracle.auth_chains[each] for each in event.auth_events)
    return graph.oracle.rejected.isdisjoint(set().union(*chains))


def whole_timeline(room, backwards=False, limit=7):
    entries, gaps, cursor = [], [], END if backwards else START
    while cursor is not None:
        page = room.timeline(cursor, limit, backwards=backwards, soft_failed=True)
        entries, gaps, cursor = entries + page.entries, gaps + page.gaps, page.next
    return entries[::-1] if backwards else entries, gaps


ADA, BEN = "@ada:cairn.test", "@ben:cairn.test"


def new_room(shard, version="12", name="a"):
    """A public room of ours, with Ada in it."""
    version = ROOM_VERSIONS[version]
    create = build_event(
        version,
        room_id=None if version.hashed_room_ids else f"!{name}:cairn.test",
        sender=ADA,
        type="m.room.create",
        content={"room_version": version.identifier, "creator": ADA, "name": name},
        state_key="",
        prev_events=[],
        depth=1,
        origin_server_ts=1,
        state_id=lambda key: None,
    )
    room = create_room(shard, create, version)
    with room.writing():
        room.send(ADA, "m.room.member", {"membership": "join"}, ADA)
        users = {} if version.privileged_creators else {ADA: 100}
        room.send(ADA, "m.room.power_levels", {"users": users}, "")
        room.send(ADA, "m.room.join_rules", {"join_rule": "public"}, "")
    return room


def say(room, body="hi", sender=ADA):
    with room.writing():
        return room.send(sender, "m.room.message", {"msgtype": "m.text", "body": body})


class Branch:
    """Another server's line of events, from some point in one of our rooms."""

    def __init__(self, room, entry=None):
        entry = entry or room.lookup(room.extremities[-1]).entry
        self.room_id, self.version = room.room_id, room.version
        self.state = state_ids(room, entry.state_after)
        self.parents, self.depth = [entry.event.event_id], entry.event.depth
        self.clock = entry.event.origin_server_ts

    def event(self, sender, kind, content, state_key=None, also=()):
        self.depth, self.clock = self.depth + 1, self.clock + 1
        event = build_event(
            self.version,
            room_id=self.room_id,
            sender=sender,
            type=kind,
            content=content,
            state_key=state_key,
            prev_events=[*self.parents, *also],
            depth=self.depth,
            origin_server_ts=self.clock,
            state_id=self.state.get,
        )
        self.parents = [event.event_id]
        if state_key is not None:
            self.state[event.key] = event.event_id
        return event

    def member(self, user_id, membership="join", sender=None, **content):
        content["membership"] = membership
        return self.event(sender or user_id, "m.room.member", content, user_id)

    def say(self, sender=ADA, body="hi", also=()):
        return self.event(sender, "m.room.message", {"msgtype": "m.text", "body": body}, also=also)


def receive(room, *events):
    with room.writing():
        outcomes = []
        for event in events:
            room.shard.pause()
            outcomes.append(room.receive(event))
        return outcomes


def finish_corrections(shard):
    """Run the jobs that follow a gap's closing. Each can give the other more to do."""
    while any(CORRECTIONS.under(shard)) or any(RETESTS.under(shard)):
        upkeep.correct_false_states(shard)
        upkeep.retest_soft_failures(shard)


def full_resolution(room):
    """The extremities' states resolved from nothing, with whole auth chains and no index."""
    states = [state_ids(room, tip.state) for tip in room.head.tips]
    events = {}
    for number, _ in room.graph.nodes(0):
        room.shard.pause()
        event = room.event(number)
        events[event.event_id] = event

    def chain(event_ids):
        reached = set(event_ids)
        for event_id in reversed(events):
            if event_id in reached:
                room.shard.pause()
                reached.update(events[event_id].auth_events)
        return reached

    values = {key: {state.get(key) for state in states} for key in set().union(*states)}
    conflicted = {key: ids - {None} for key, ids in values.items() if len(ids) > 1}
    chains = [chain(state.values()) for state in states]
    difference = set.union(*chains) - set.intersection(*chains)
    if room.version.resolution is Resolution.V2_1:
        between = set().union(*conflicted.values())
        behind = chain(between)
        for event_id, event in events.items():
            if event_id in behind and not between.isdisjoint(event.auth_events):
                between.add(event_id)
        difference |= between
    source = EventSource(room.version, events.__getitem__, lambda _: False, room.shard.pause)
    resolved = {**states[0], **resolve(source, conflicted, states[0].get, difference)}
    return {key: event_id for key, event_id in resolved.items() if event_id}


def crash_at_pause(number, work, shard):
    """Commit what came before that pause, and stop there. True if the work ended first."""
    pause, pauses, call = shard.pause, count(), shard.call

    def stop():
        pause()
        # A background job may pause meanwhile, and must not take the crash in its place.
        if shard.call is call and not shard._is_atomic and next(pauses) == number:
            raise Unavailable("Crashed")

    shard.pause = stop
    try:
        with suppress(Unavailable):
            work(shard)
            return True
        return False
    finally:
        del shard.pause


def without_overtaking():
    """For the rows of 0.6.0, which resolved every extremity with the others, however stale."""
    return patch.object(overtaking, "continues", lambda *_: False)
