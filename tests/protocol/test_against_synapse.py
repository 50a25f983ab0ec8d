"""Verdicts and resolved state equal those of Synapse's own code, on random forked rooms.

CAIRN_ORACLE_GRAPHS sets how many rooms of each version are tried.
"""

import os
import random
from collections import Counter

import pytest

from cairn.protocol.auth import auth_keys, check_against_auth_events, check_against_state
from cairn.protocol.parsing import parse_pdu
from cairn.protocol.resolution import EventSource, resolve
from cairn.protocol.versions import ROOM_VERSIONS, Resolution
from tests.oracle.graphs import VERSIONS, generate, public_key

GRAPHS = int(os.environ.get("CAIRN_ORACLE_GRAPHS", "240"))
PARTS = 4


class Replay:
    """Cairn's protocol layer run over a graph, with whole states in dictionaries."""

    def __init__(self, graph):
        self.graph = graph
        self.version = ROOM_VERSIONS[graph.version]
        self.events, self.after, self.rejected = {}, {}, set()
        self.source = EventSource(self.version, self.events.__getitem__, self.rejected.__contains__)

    def add(self, pdu):
        event = parse_pdu(pdu, self.version).verify(public_key)
        before = self.resolve(event.prev_events)

        def lookup(key):
            assert key in auth_keys(event, self.version)
            return self.events.get(before.get(key))

        reason = check_against_auth_events(
            event, self.version, self.source.get_event, self.source.is_rejected
        ) or check_against_state(event, self.version, lookup)
        self.events[event.event_id], self.after[event.event_id] = event, before
        if reason:
            self.rejected.add(event.event_id)
        elif event.state_key is not None:
            self.after[event.event_id] = {**before, event.key: event.event_id}
        return event, before, reason

    def resolve(self, tips):
        states = [self.after[tip] for tip in tips]
        if len(states) < 2:
            return states[0] if states else {}
        values = {key: {state.get(key) for state in states} for key in set().union(*states)}
        conflicted = {key: ids - {None} for key, ids in values.items() if len(ids) > 1}
        oracle = self.graph.oracle
        difference = oracle.auth_difference([state.values() for state in states])
        if self.version.resolution is Resolution.V2_1:
            difference |= oracle.conflicted_subgraph(set().union(*conflicted.values()))

        def unconflicted(key):
            assert key not in conflicted
            return states[0].get(key)

        changes = resolve(self.source, conflicted, unconflicted, difference)
        return {key: value for key, value in {**states[0], **changes}.items() if value}


@pytest.mark.parametrize("part", range(PARTS))
@pytest.mark.parametrize("version", VERSIONS)
def test_verdicts_and_state_equal_synapses(version, part):
    seen = Counter()
    for seed in range(part, GRAPHS, PARTS):
        graph = generate(seed, version)
        replay, oracle = Replay(graph), graph.oracle
        for event_id, pdu in graph.pdus.items():
            event, before, reason = replay.add(pdu)
            assert event.event_id == event_id
            assert before == oracle.state_before[event_id], (seed, pdu)
            assert bool(reason) == (event_id in oracle.rejected), (seed, reason, pdu)
            seen["rejected" if reason else event.membership or event.type] += 1
        # Any events at all can be a room's extremities.
        chooser = random.Random(seed)
        for _ in range(5):
            tips = chooser.sample(list(graph.pdus), chooser.randint(2, 4))
            assert replay.resolve(tips) == oracle.resolve(tips), (seed, tips)
    # Agreement would mean little if the generator had stopped reaching these.
    for kind in ("rejected", "ban", "invite", "join", "leave", "m.room.power_levels"):
        assert seen[kind] > GRAPHS // PARTS // 2, seen
