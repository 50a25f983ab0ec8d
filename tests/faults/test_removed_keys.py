"""When resolution removes a key, a reader may keep only what it was last rightly told."""

import itertools

import pytest

from sim.matrix.events import MEMBER
from sim.matrix.signing import Signer
from sim.promises.judge.graph import Graph
from sim.promises.judge.removed_keys import last_values
from sim.remote.room import Room

OWNER, MODERATOR, TOPIC = "@owner:a.test", "@moderator:a.test", "m.room.topic"


@pytest.fixture(scope="module")
def story():
    """A late event revives a demoted moderator's old topic, and both contenders then fail."""
    room, signer, clock, events = Room("!r:a.test", 10), Signer("a.test"), itertools.count(1), {}

    def add(name, sender, kind, content, state_key="", parents=None):
        options = {"state_key": state_key, "parents": parents, "timestamp_ms": next(clock)}
        events[name] = room.build(signer, sender, kind, content, **options)
        room.publish(events[name])

    add("create", OWNER, "m.room.create", {"creator": OWNER, "room_version": "10"})
    add("owner", OWNER, MEMBER, {"membership": "join"}, OWNER)
    add("power", OWNER, "m.room.power_levels", {"users": {OWNER: 100, MODERATOR: 50}})
    add("rules", OWNER, "m.room.join_rules", {"join_rule": "public"})
    add("moderator", MODERATOR, MEMBER, {"membership": "join"}, MODERATOR)
    for name, sender in [("1", MODERATOR), ("2", OWNER), ("3", OWNER), ("4", MODERATOR)]:
        add(name, sender, TOPIC, {"topic": name})
    add("demotion", OWNER, "m.room.power_levels", {"users": {OWNER: 100}})
    add("late", OWNER, "m.room.message", {}, None, [events["1"]])
    add("merge", OWNER, "m.room.message", {}, None)
    add("refused", MODERATOR, TOPIC, {"topic": "refused"})
    graph = Graph(room.id, 10, [{"id": event.id, "pdu": event.pdu} for event in events.values()])
    assert (TOPIC, "") not in graph.oracle.state_after[events["merge"].id]
    return graph, {name: event.id for name, event in events.items()}


@pytest.mark.parametrize(
    ("syncs", "allowed"),
    [
        (["1 2 3 4 demotion", "late", "merge"], "4"),
        (["1 2 3", "4 demotion late merge refused"], "3 4"),
        (["1 2 3", "4 demotion | late merge"], "3 4"),
        (["1 2", "3 4 demotion late | merge"], "2 3 4"),
        (["1 2 3 | 4", "demotion late merge"], "4"),
    ],
)
def test_a_value_that_a_sync_should_have_replaced_is_not_excused(story, syncs, allowed):
    """What precedes a bar came in the pages of a limited timeline."""
    graph, ids = story

    def shown(names):
        return [[ids[name], ""] for name in names.split()]

    parts = [sync.rpartition("|") for sync in syncs]
    replies = [{"fill": {"events": shown(fill)}, "events": shown(end)} for fill, _, end in parts]
    assert last_values(graph, replies, f"{TOPIC}|") == {ids[name] for name in allowed.split()}
    assert last_values(graph, replies, "m.room.name|") == set()
