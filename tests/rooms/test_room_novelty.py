"""An event that a room has stored is never taken for a new one, whatever is remembered of it."""

import random

import pytest
from msgspec.structs import replace

from cairn.cluster.sealed import settle
from cairn.rooms.registry import open_room
from cairn.rooms.store import novelty
from cairn.rooms.store.head import save_head
from tests.rooms.room_rig import Branch, new_room, receive


def is_surely_new(room, event):
    return room.events.novelty.is_surely_new(room.events.fingerprint(event.event_id), event.depth)


@pytest.mark.parametrize("generation", [1, 3, 16, 8192])
def test_duplicates_are_known_across_forks_rooms_and_owners(on_shard, monkeypatch, generation):
    monkeypatch.setattr(novelty, "GENERATION_EVENTS", generation)
    chance, forks, stored, shortcuts = random.Random(generation), [], [], []

    def begin(shard):
        for name in "abc":
            room = new_room(shard, name=name)
            forks.extend(Branch(room) for _ in range(3))

    def go_on(shard):
        for n in range(200):
            fork = chance.choice(forks)
            room, kind = open_room(shard, fork.room_id), chance.random()
            sender = "@stranger:other.test" if kind < 0.1 else "@ada:cairn.test"
            event = fork.say(sender, f"{len(stored)}")
            shortcuts.append(is_surely_new(room, event))
            if kind > 0.9:
                with room.writing():
                    room.add_outliers([event])
                assert not is_surely_new(room, event)
            assert not receive(room, event)[0].is_duplicate
            stored.append(event)
            assert not any(is_surely_new(open_room(shard, old.room_id), old) for old in stored)
            old = chance.choice(stored)
            assert receive(open_room(shard, old.room_id), old)[0].is_duplicate
            if n == 100:
                settle(shard)

    on_shard(begin, go_on, go_on)
    assert any(shortcuts)


def test_an_older_room_and_one_with_chosen_ids_always_look_for_the_anchor(on_shard):
    events = []

    def store(shard):
        for version in ("1", "12"):
            room = new_room(shard, version)
            events.append(Branch(room).say())
            assert is_surely_new(room, events[-1]) == (version == "12")
            receive(room, events[-1])
        room.head.deepest, room.head.is_deepest_known = 0, False
        save_head(shard, room.prefix, room.head)

    def replay(shard):
        for event in events:
            room = open_room(shard, event.room_id)
            assert not is_surely_new(room, replace(event, event_id="$other", depth=1000))
            assert receive(room, event)[0].is_duplicate

    on_shard(store, replay)
