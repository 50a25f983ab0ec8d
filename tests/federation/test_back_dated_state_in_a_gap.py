"""A gap hides an ACL that is dated before ours. Only its server can say whether it follows ours."""

from itertools import count
from types import SimpleNamespace

import pytest

from cairn.cluster.levels import NEWEST_LEVEL
from cairn.federation.fetch.front.successions import settle_successions
from cairn.federation.fetch.shard.successions import Doubt, doubted_successions, note_succession
from cairn.protocol.errors import retry_later
from cairn.runtime.clock import now_ms
from tests.federation.hosted import found_room, set_membership, withhold
from tests.federation.scenes import text
from tests.oracle.graphs import Author
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import Branch, receive
from tests.rooms.test_gaps_end_as_the_whole_graph import Story, contested_graph
from tests.rooms.test_state_beside_open_gaps import ADMIN, first_wrong_step, play

ACL, LEVELS, MEMBER = "m.room.server_acl", "m.room.power_levels", "m.room.member"
DAY_MS = 86_400_000


@pytest.mark.parametrize("shape", ["a line", "two in a line", "a fork"])
async def test_its_server_is_asked_what_it_replaced(cairn, peers, new_user, shape):
    def add(sender, kind, content, key, *parents, date=None):
        options = {"state_key": key, "parents": parents or None, "timestamp_ms": date}
        room.publish(event := room.build(peer.signer, sender, kind, content, **options))
        return event

    def acl(name, *parents, date=None):
        return add(admin, ACL, {"allow": ["*"], "deny": [name]}, "", *parents, date=date)

    peer, alice = await peers.add_server(), await new_user(cairn)
    room, (admin, mod, troll) = found_room(peers, peer), map(peer.user, ("admin", "mod", "troll"))
    for name in "mod", "troll":
        set_membership(room, peer, name)
    add(admin, LEVELS, {"users": {admin: 100, mod: 50}}, "")
    await alice.join(room.id)
    base = add(admin, "m.room.message", text("base"), None)
    held = acl("held.test", base)
    assert await peers.link(peer).send([base, held]) == {}
    await alice.wait_for_event(room.id, held.id, 40)
    lost = add(admin, "m.room.message", text("lost"), None, base if shape == "a fork" else held)
    newest, dates = lost, count(now_ms() - DAY_MS)
    for number in range(1 + (shape == "two in a line")):
        newest = acl(f"{number}.test", newest, date=next(dates))
    ban = add(mod, MEMBER, {"membership": "ban"}, troll, newest)
    demotion = add(admin, LEVELS, {"users": {admin: 100}}, "", ban)
    link = add(admin, "m.room.message", text("link"), None, demotion)
    last = add(admin, "m.room.message", text("last"), None, link)
    room._state_before[last.id] = room.state_before(last.id) | {newest.state_key: newest}
    withhold(room, lost, link)
    assert await peers.link(peer).send([last]) == {}
    await alice.wait_for_event(room.id, last.id, 90)
    state = await alice.state(room.id)
    if shape == "a fork":
        assert state[ACL, ""] == held.id
    else:
        assert (state[ACL, ""], state[MEMBER, troll]) == (newest.id, ban.id)


async def test_no_server_is_asked_twice_or_without_the_power(tmp_path):
    def story(scene):
        room, line = scene.room, scene.line
        before, line.clock = dict(line.state), line.clock - DAY_MS
        scene.missed.append(new := line.event(ADMIN, ACL, {}, ""))
        receive(room, held := Branch(room).event(ADMIN, ACL, {"allow": ["*"]}, ""))
        with room.writing():
            room.add_outliers([new])
            word, then = (room.state_from_ids(each.values()) for each in (line.state, before))
        [doubt] = doubted_successions(room.shard, room.room_id, "liar.test", [word])
        assert (doubt.event_id, doubt.held_id) == (new.event_id, held.event_id)
        assert doubt.servers == ["b.test"]
        assert note_succession(room.shard, room.room_id, doubt, then) is None
        assert doubted_successions(room.shard, room.room_id, "b.test", [word]) == []

    await play(tmp_path, story)


async def test_a_witness_whose_state_cannot_be_stored_does_not_bar_the_crossing():
    async def call(*_):
        return [Doubt(f"$new{number}", "$held", ["gone.test"]) for number in range(2)]

    async def refuse(event_id):
        asked.append(event_id)
        raise retry_later("It is not in the room, and has had its share of the disk", 5000)

    def sources(servers):
        return [SimpleNamespace(server=server, state_before=refuse) for server in servers]

    asked, cluster = [], SimpleNamespace(view=SimpleNamespace(level=NEWEST_LEVEL), call=call)
    await settle_successions(SimpleNamespace(cluster=cluster), "!room", "b.test", [1], sources)
    assert asked == ["$new0"]


class AskingStory(Story):
    """Each gap's doubts are answered truly before it is crossed."""

    def word_for(self, room, events):
        states = super().word_for(room, events)
        for doubt in doubted_successions(room.shard, room.room_id, "", list(states.values())):
            event_id = doubt.event_id
            while event_id:
                self.store_chains(room, state := self.oracle.state_before[event_id].values())
                named = room.state_from_ids(state)
                event_id = note_succession(room.shard, room.room_id, doubt, named)
        return states


@pytest.mark.parametrize("version", ["1", "6", "10", "12"])
async def test_a_room_with_no_fork_then_has_its_true_state_whatever_its_gaps_hide(
    tmp_path, monkeypatch, version
):
    def wrong_step(shard):
        return first_wrong_step(story, True, shard, spares=lambda *_: False)

    monkeypatch.setattr(Author, "_choose_parents", lambda self: [self.tips[-1]])
    authors = {(a := contested_graph(seed, version)).graph.room_id: (a, seed) for seed in range(25)}
    async with LocalCluster(tmp_path, shards=1) as local:
        wrong = {}
        for author, seed in authors.values():
            story = AskingStory(author, seed, lies=False)
            if depth := await local.on_shard(0, wrong_step):
                wrong[seed] = depth
    assert wrong == {}
