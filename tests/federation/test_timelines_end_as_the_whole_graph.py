"""However a room's events came through the inbox, its timeline holds what Synapse's code accepts.

Events are withheld, so that others wait for parents and auth events, and messages are shown before
their verdicts. Meanwhile the room goes past what waits, is cut, gets ACLs, loses shown messages
from its inbox, and restarts. In the end everything arrives.
"""

from collections import Counter, deque
from functools import partial
from itertools import count

import pytest
from msgspec.json import encode
from msgspec.structs import replace

from cairn.federation.fetch.shard import gaps, releasing, stranding
from cairn.federation.receive.shard import receiving
from cairn.protocol.identifiers import server_of
from cairn.rooms import indexers  # noqa: F401
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.gaps import latecomers
from cairn.rooms.inbox import built_on, ordering
from cairn.rooms.inbox.cycles import Cycles
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.intake import ingest
from cairn.rooms.model import Compacted, Verdict
from cairn.rooms.repair import old_verdicts
from cairn.rooms.store.record import PLACED, REDACTED
from cairn.rooms.store.timeline import Timeline
from cairn.rooms.write import moments
from tests.oracle import graphs
from tests.oracle.graphs import LEVELS, MEMBER, Author
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import crash_at_pause, facts, room_of, state_ids, whole_timeline
from tests.rooms.test_gaps_end_as_the_whole_graph import Story, contested_graph

RELAY = "relay.test"
"""A server that no ACL denies."""


class Delivery(Story):
    def __init__(self, author, seed, denied):
        super().__init__(author, seed, lies=False)
        self.denied, self.counts = denied, Counter()
        self.listed, self.stranded = set(), set()
        self.passed_while_hidden, self.freed_while_hidden = set(), set()

    def steps(self):
        (create, *events), chance, withheld = self.events.values(), self.chance, []
        yield lambda room: room.receive(create)
        for event in events:
            if event.depth > 4 and chance.random() < 0.15:
                withheld.append(event)
            else:
                yield partial(self.send, server_of(event.sender), event)
            if withheld and chance.random() < 0.1:
                yield partial(self.send, RELAY, withheld.pop(chance.randrange(len(withheld))))
            odds = {
                self.show: 0.5,
                self.bypass: 0.1,
                self.cut: 0.05,
                self.read_back: 0.03,
                self.deny: 0.05,
                self.drop: 0.05,
            }
            yield from (step for step, odd in odds.items() if chance.random() < odd)
        chance.shuffle(withheld)
        yield from (partial(self.send, RELAY, event) for event in [*withheld, *events])

    def waiters(self, room):
        backlog = room.shard.local(Inbox).backlogs.get(room.room_id)
        return backlog.waiters if backlog else {}

    def send(self, origin, event, room):
        receiving.receive_events(room.shard, 0, origin, [event])

    def show(self, room):
        if waiting := set(self.waiters(room)):
            backlog = room.shard.local(Inbox).backlogs[room.room_id]
            for hole in backlog.holes.values():
                backlog.note_overdue(hole)
            stranding.show_stranded(room.shard, room.room_id)
            for name in waiting - self.stranded:
                if (record := room.events.find(name)) and record.is_stranded:
                    self.stranded.add(name)
                    self.check_shown_early(room, self.events[name], waiting)

    def bypass(self, room):
        if waiting := sorted(self.waiters(room)):
            event = self.events[self.chance.choice(waiting)]
            if self.oracle.rejected.isdisjoint(event.auth_events):
                states = self.word_for(room, [event])
                gaps.cross(room.shard, room.room_id, event.event_id, states, {}, True)
                self.counts["bypasses"] += 1

    def cut(self, room):
        hidden = [each for each in whole_timeline(room)[0] if each.verdict is Verdict.SOFT_FAILED]
        compact_room(room.shard, room.room_id, self.chance.choice([0, 3, 10]))
        self.passed_while_hidden |= {e.event.event_id for e in hidden if e.cursor < room.cut}
        for name in self.events if room.head.gaps else ():
            found = room.lookup(name)
            if isinstance(found, Compacted) and found.verdict is Verdict.SOFT_FAILED:
                self.freed_while_hidden.add(name)

    def read_back(self, room):
        missing = [parent for gap in whole_timeline(room, limit=100)[1] for parent in gap.missing]
        if missing:
            event = self.events[self.chance.choice(missing)]
            gaps.add_history(
                room.shard, room.room_id, [event], self.word_for(room, [event]), [], {}
            )

    def deny(self, room):
        self.denied ^= {self.chance.choice(graphs.SERVERS)}

    def drop(self, room):
        """As for space or for age."""
        inbox = room.shard.local(Inbox)
        for name in sorted(self.stranded & self.waiters(room).keys()):
            for origin, depth in list(self.waiters(room)[name].copies):
                inbox.backlogs[room.room_id].drop(name, origin, depth)
                inbox.delete(room.room_id, origin, depth, name)
                self.counts["drops"] += 1

    def take(self, step, shard):
        with (room := room_of(shard, self.graph)).writing():
            step(room)
        stranding.judge_stranded(shard)
        self.check_timeline(room)

    def check_shown_early(self, room, event, waiting):
        oracle, name = self.oracle, event.event_id
        assert event.state_key is None and event.redacts is None
        assert set(room.unknown_among(event.auth_events)) <= waiting
        assert oracle.passes_own_auth(name)
        ancestors, pending = set(), [name]
        while pending:
            pending += (new := waiting & {*self.events[pending.pop()].prev_events} - ancestors)
            ancestors |= new
        cited = {self.events[each].key: each for each in event.auth_events}
        for other in (self.events[each] for each in ancestors - oracle.rejected):
            if other.state_key is not None and other.key in (LEVELS, (MEMBER, event.sender)):
                assert oracle.allowed_by(name, cited | {other.key: other.event_id})

    def check_timeline(self, room):
        entries, _ = whole_timeline(room, limit=100)
        shown = [entry.event.event_id for entry in entries if entry.verdict is Verdict.ACCEPTED]
        assert len(shown) == len(set(shown))
        self.listed.update(shown)
        self.check_marks(room.shard)
        self.check_order(room, [entry.event.event_id for entry in entries])
        tips = room.checkpoint.extremities if room.checkpoint else ()
        covered = self.behind(*tips).union(tips)
        for name, event in self.events.items():
            if (record := room.events.find(name)) is None or not record.has_place:
                continue
            if record.verdict is Verdict.ACCEPTED:
                assert name in self.listed or name in covered or name in self.passed_while_hidden
            if record.is_stranded and record.number > room.head.cut:
                missing = room.missing_for([event])
                assert missing.parents or missing.auth_events
            elif record.flags & PLACED and name in self.oracle.rejected:
                assert record.verdict is not Verdict.ACCEPTED
            if record.flags & REDACTED:
                redaction = room.events.record(room.events.redacted_by(record.number))
                assert redaction.flags & PLACED and redaction.verdict is Verdict.ACCEPTED

    def check_order(self, room, listed):
        """No event comes before an ancestor to which listed or waiting events lead."""
        held, behind = {*listed, *self.waiters(room)}, set()
        for name in listed:
            assert name not in behind
            pending = [name]
            while pending:
                pending += (new := held & {*self.events[pending.pop()].prev_events} - behind)
                behind |= new

    def may_be_soft_failed(self, name):
        """Only by state on another fork, or if a cut freed it while the graph had a gap."""
        line = self.behind(name) | {each for each in self.events if name in self.behind(each)}
        forks = self.events.keys() - line - self.oracle.rejected - {name}
        if any(self.events[each].state_key is not None for each in forks):
            return True
        return name in self.freed_while_hidden

    def audit(self, shard):
        room, oracle = room_of(shard, self.graph), self.oracle
        assert not self.waiters(room)
        for name in self.events:
            verdict, *states = facts(room, name)
            assert states == [oracle.state_before[name], oracle.state_after[name]]
            assert verdict is not Verdict.REJECTED or name in oracle.rejected
            if verdict is Verdict.SOFT_FAILED and name not in oracle.rejected:
                assert self.may_be_soft_failed(name), name
        assert state_ids(room) == oracle.resolve(room.extremities)
        assert room.head.stranded_needs == 0
        assert verify_room(shard, room.room_id, every_digest=True).problems == []
        self.counts["shown early"] = len(self.stranded)
        self.counts["then rejected"] = len(self.stranded & oracle.rejected)


async def run_seeds(tmp_path, monkeypatch, version, seeds, forks=True, **options):
    """Gives how often each case came up."""
    denied, counts = set(), Counter()
    monkeypatch.setitem(graphs._ACTIONS, Author._say, 90)
    monkeypatch.setitem(graphs._ACTIONS, Author._redact, 10)
    monkeypatch.setattr(Author, "step", step_or_defy)
    if not forks:
        monkeypatch.setattr(Author, "_choose_parents", lambda author: author.tips)
    for module in (built_on, receiving):
        monkeypatch.setattr(module, "is_allowed", lambda _, server: server not in denied)
    # No member of ours is in these rooms. Events are released at once, so that a seed repeats.
    monkeypatch.setattr("cairn.rooms.room.Room.is_joined", True)
    for module in (releasing, gaps):
        monkeypatch.setattr(module, "release_later", release_now)
    authors = {(a := contested_graph(seed, version)).graph.room_id: (a, seed) for seed in seeds}
    async with LocalCluster(tmp_path, shards=1, **options) as local:
        for author, seed in authors.values():
            denied.clear()
            story = Delivery(author, seed, denied)
            for step in story.steps():
                await local.on_shard(0, partial(story.take, step))
                if story.chance.random() < 0.003:
                    await local.reopen(0)
                    await local.on_shard(
                        0, partial(releasing.sort_trays, room_id=story.graph.room_id)
                    )
            await local.on_shard(0, story.audit)
            counts += story.counts
    return counts


def step_or_defy(author, step=Author.step):
    """Often, whoever has just lost the right to speak does so, citing what allowed it."""
    oracle, tip = author.oracle, author.tips[-1]
    pdu = author.graph.pdus[tip]
    is_removal = pdu["content"].get("membership") in ("leave", "ban")
    if not ((is_removal or pdu["type"] == LEVELS[0]) and author.random.random() < 0.6):
        return step(author)
    message = (
        pdu["state_key"] if is_removal else author._someone("join"),
        "m.room.message",
        None,
        {},
    )
    auth = author._auth_for(oracle.state_before[tip], *message)
    author.tips = [*author.tips[:-1], author.send(*message, [tip], auth)]
    return None


def release_now(shard, room_id, waiters):
    releasing._release_all(shard, room_id, deque(waiters))


@pytest.mark.parametrize("forks", [True, False], ids=["forks", "a line"])
@pytest.mark.parametrize("version", ["1", "2", "6", "11"])
async def test_a_timeline_ends_as_if_nothing_had_been_late(tmp_path, monkeypatch, version, forks):
    counts = await run_seeds(tmp_path, monkeypatch, version, range(10), forks)
    assert min(counts[case] for case in ("shown early", "bypasses", "drops")) > 2


@pytest.mark.parametrize(
    ("version", "seed"), [("12", 2106), ("11", 2029), ("11", 3021), ("12", 3182)]
)
async def test_also_past_a_stale_extremity_or_a_freed_link(tmp_path, monkeypatch, version, seed):
    await run_seeds(tmp_path, monkeypatch, version, [seed], forks=False)


@pytest.mark.parametrize(
    ("version", "seed"), [("6", 14), ("6", 69), ("11", 42), ("11", 61), ("12", 59), ("12", 84)]
)
async def test_a_fork_with_no_state_event_can_soft_fail(tmp_path, monkeypatch, version, seed):
    """Its older state is resolved with the newer, which can drop a join or bring back a leave."""
    admit, is_excused, tips_when_judged, forbidden = (
        ingest.admit,
        Delivery.may_be_soft_failed,
        {},
        [],
    )

    def note_tips(room, arrival, *args, **kwargs):
        tips_when_judged[arrival.event.event_id] = list(room.extremities)
        return admit(room, arrival, *args, **kwargs)

    def is_excused_or_forbidden(story, name):
        if not is_excused(story, name):
            tips = tips_when_judged[name]
            assert story.behind(*tips).isdisjoint([name, *tips])
            assert not story.oracle.allowed_by(name, story.oracle.resolve(tips))
            forbidden.append(name)
        return True

    monkeypatch.setattr(ingest, "admit", note_tips)
    monkeypatch.setattr(Delivery, "may_be_soft_failed", is_excused_or_forbidden)
    await run_seeds(tmp_path, monkeypatch, version, [seed], level=7)
    assert bool(forbidden) == (seed != 61)  # Uncut, that room has none, and a cut must add none.


def shuffled(story):
    (create, *events), chance = story.events.values(), story.chance
    yield lambda room: room.receive(create)
    for event in events[:10] + chance.sample(events[10:], len(events) - 10):
        yield partial(story.send, RELAY, event)
        yield story.bypass if chance.random() < 0.15 else story.show


@pytest.mark.parametrize("version", ["2", "11"])
async def test_also_if_the_events_come_shuffled(tmp_path, monkeypatch, version):
    monkeypatch.setattr(Delivery, "steps", shuffled)
    await run_seeds(tmp_path, monkeypatch, version, [*range(8), 5001], forks=False)


async def test_also_if_a_peers_state_brings_the_last_auth_event(tmp_path, monkeypatch):
    monkeypatch.setattr(Delivery, "steps", shuffled)
    await run_seeds(tmp_path, monkeypatch, "11", [5005])


async def test_an_old_fork_is_shown_if_only_stale_extremities_forbade_it(tmp_path, monkeypatch):
    monkeypatch.setattr(Delivery, "may_be_soft_failed", lambda *_: False)
    await run_seeds(tmp_path, monkeypatch, "11", [5013])


@pytest.mark.parametrize("version", ["1", "2"])
async def test_cycles_of_chosen_ids_come_to_rest(tmp_path, monkeypatch, version):
    """Some events also name a descendant as a parent. Links that are on no cycle still order."""
    move, stops_at, stops = Timeline.move, Cycles.stops_at, []

    def bounded_move(timeline, number, cursor):
        assert len(timeline.moves_of(number)) < 50
        move(timeline, number, cursor)

    def note_stop(*args):
        stops.append(stops_at(*args))
        return stops[-1]

    def sort_again(room):
        moves = room.head.moves
        if backlog := room.shard.local(Inbox).backlogs.get(room.room_id):
            backlog.unordered.update(backlog.waiters)
        ordering.follow_links(room)
        assert room.head.moves == moves

    def with_cycles(story):
        (create, *events), chance = story.events.values(), story.chance
        half = len(events) // 2
        for at in chance.sample(range(10, half), 4):
            event, parent = events[at], chance.choice(events[at:half]).event_id
            pdu = event.pdu()
            pdu["prev_events"] = [*pdu["prev_events"], [parent, {}]]
            story.events[event.event_id] = events[at] = replace(
                event, prev_events=(*event.prev_events, parent), json=encode(pdu)
            )
        story.past_cycles = {event.event_id for event in events[half:]}
        yield lambda room: room.receive(create)
        for event in events[:10] + chance.sample(events[10:], len(events) - 10):
            yield from (partial(story.send, RELAY, event), story.show, sort_again)

    def check_timeline(story, room):
        listed = [entry.event.event_id for entry in whole_timeline(room, limit=100)[0]]
        assert len(listed) == len(set(listed))
        assert story.stranded - story.oracle.rejected <= set(listed)
        story.check_order(room, [name for name in listed if name in story.past_cycles])

    monkeypatch.setattr(Timeline, "move", bounded_move)
    monkeypatch.setattr(Cycles, "stops_at", note_stop)
    monkeypatch.setattr(Delivery, "steps", with_cycles)
    monkeypatch.setattr(Delivery, "check_timeline", check_timeline)
    monkeypatch.setattr(Delivery, "audit", lambda *_: None)  # A cycle gets no verdict.
    await run_seeds(tmp_path, monkeypatch, version, range(6), forks=False)
    assert any(stops)


async def test_also_if_only_the_upgrade_lifts_soft_failures(tmp_path, monkeypatch):
    await run_upgraded(tmp_path, monkeypatch, "10", [2083, 2087, 2163, 2167])


async def test_also_if_the_owner_dies_again_and_again_during_the_upgrade(tmp_path, monkeypatch):
    judge_again, crashes = old_verdicts.judge_again, []

    def interrupted(room):
        for pause in count(step=3):
            if crash_at_pause(pause, lambda _: judge_again(room), room.shard):
                break
            crashes.append(pause)

    monkeypatch.setattr(old_verdicts, "judge_again", interrupted)
    await run_upgraded(tmp_path, monkeypatch, "10", [2083, 2087, 2163, 2167])
    assert len(crashes) > 100


async def run_upgraded(tmp_path, monkeypatch, version, seeds):
    take, audit = Delivery.take, Delivery.audit

    def as_before(story, step, shard):
        with monkeypatch.context() as old:
            old.setattr(latecomers, "pardon_ancestors", lambda *_: [])
            old.setattr(moments, "note", lambda *_: False)
            take(story, step, shard)

    def after_the_upgrade(story, shard):
        old_verdicts.judge_again(room_of(shard, story.graph))
        audit(story, shard)

    monkeypatch.setattr(Delivery, "cut", lambda *_: None)
    monkeypatch.setattr(Delivery, "take", as_before)
    monkeypatch.setattr(Delivery, "audit", after_the_upgrade)
    await run_seeds(tmp_path, monkeypatch, version, seeds, forks=False)
