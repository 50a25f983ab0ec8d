"""Racing joins and leaves skip the resolver, and must still give Synapse's verdicts and states."""

from functools import partial

import pytest

from cairn.rooms.resolution import lag
from cairn.rooms.store import history
from tests.oracle.graphs import CREATOR, JOIN_RULES, LEVELS, MEMBER, SERVERS, Author
from tests.rigs.local import LocalCluster
from tests.rooms import test_room_twin as twin
from tests.rooms.room_rig import events_of


class Crowd(Author):
    """Three servers that are each a little behind, and now and then something that is no step."""

    def __init__(self, seed, version, oddness):
        super().__init__(seed, version)
        self.oddness = oddness
        self.views = []
        self.last = {}
        self.clock = 1_800_000_000_000

    def set_up(self):
        content = {"room_version": self.graph.version, "creator": CREATOR, "seed": self._seed}
        for event in [
            ("m.room.create", "", content),
            (MEMBER, CREATOR, {"membership": "join"}),
            (*LEVELS, {"users": self._without_creators({CREATOR: 100})}),
            (*JOIN_RULES, {"join_rule": "public"}),
        ]:
            self.tips = [self.send(CREATOR, *event, self.tips)]

    def step(self):
        self.views = [*self.views[-6:], self.tips]
        server = self.random.choice(SERVERS)
        parents = self.random.choice(self.views)[:4]
        if server in self.last and not self._chance(self.oddness):
            parents = sorted({self.last[server], *(parents if self._chance(0.4) else ())})
        user = f"@guest{self.random.randrange(3)}:{server}"
        member = self.oracle.resolve(parents).get((MEMBER, user))
        is_in = member and self.graph.pdus[member]["content"]["membership"] == "join"
        if self._chance(self.oddness):
            event = self._odd(user)
        elif is_in and self._chance(0.3):
            event = user, "m.room.message", None, {}
        else:
            wish = "leave" if is_in and self._chance(0.6) else "join"
            event = user, MEMBER, user, {"membership": wish}
        self.clock += 10
        skew = self.random.choice([-500, 500]) if self._chance(self.oddness) else 0
        name = self.last[server] = self.send(*event, parents, origin_server_ts=self.clock + skew)
        self.tips = [tip for tip in self.tips if tip not in parents] + [name]

    def _odd(self, user):
        return self.random.choice(
            [
                (CREATOR, MEMBER, user, {"membership": self.random.choice(["leave", "ban"])}),
                (CREATOR, *JOIN_RULES, {"join_rule": self.random.choice(["public", "invite"])}),
                (CREATOR, *JOIN_RULES, {"join_rule": "public"}),
                (CREATOR, *LEVELS, {"users": self._without_creators({CREATOR: 100, user: 50})}),
                (user, MEMBER, f"@guest0:{SERVERS[0]}", {"membership": "invite"}),
                (user, "m.room.topic", "", {"topic": "new"}),
            ]
        )


async def run_crowds(tmp_path, monkeypatch, version, seeds):
    shortcuts, after_step = [], lag.Lags.after_step

    def counted(*arguments):
        shortcuts.append(version := after_step(*arguments))
        return version

    monkeypatch.setattr(lag.Lags, "after_step", counted)
    async with LocalCluster(tmp_path) as local:
        for seed in seeds:
            crowd = Crowd(seed, version, [0, 0.02, 0.06][seed % 3])
            crowd.set_up()
            for _ in range(70):
                crowd.step()
            with monkeypatch.context() as patch:
                if seed % 4:
                    # A crossed gap is no step, and the twins cross many.
                    patch.setattr(twin, "can_cross_gap", lambda *_: False)
                await twin.run_twins(local, crowd.graph)
    assert len(list(filter(None, shortcuts))) > 10 * len(seeds)


@pytest.mark.parametrize("version", ["2", "9", "11", "12"])
async def test_a_racing_crowd_agrees_with_the_oracle(tmp_path, monkeypatch, version):
    await run_crowds(tmp_path, monkeypatch, version, range(6))


async def test_a_racing_crowd_agrees_at_the_limits(tmp_path, monkeypatch):
    monkeypatch.setattr(lag, "MAX_STEPS", 8)
    monkeypatch.setattr(history, "MAX_DEPTH", 2)
    monkeypatch.setattr(history, "CHANGES_PER_VERSION", 2)
    await run_crowds(tmp_path, monkeypatch, "12", range(6, 12))


GUEST, HELPER, LATE = (f"@guest:{server}" for server in SERVERS)


def member(user, membership, sender=None):
    return sender or user, MEMBER, user, {"membership": membership}


def levels(sender, **more):
    return sender, *LEVELS, {"users": {GUEST: 100, HELPER: 100}, **more}


def a_clock_runs_backwards(add):
    joined = add(member(GUEST, "join"))
    add(member(GUEST, "leave"), origin_server_ts=1)
    return joined


def old_levels_are_cited(add):
    old = add((CREATOR, *LEVELS, {"users": {CREATOR: 100}}))
    add((CREATOR, *LEVELS, {"users": {CREATOR: 100}, "ban": 60}))
    joined = add(member(GUEST, "join"))
    add(member(GUEST, "leave"), auth=[add.create, old, joined])
    return joined


def a_moderator_is_renamed(add):
    """The path between their two joins runs through old join rules, which are then replayed."""
    add(levels(CREATOR))
    add(member(GUEST, "join"))
    add((GUEST, *JOIN_RULES, {"join_rule": "invite"}))
    add(member(HELPER, "invite", GUEST))
    add(member(HELPER, "join"))
    add((CREATOR, *JOIN_RULES, {"join_rule": "public"}))
    shared = add(levels(HELPER, ban=60))
    add(member(GUEST, "join"))
    add(member(LATE, "join"))
    return shared


@pytest.mark.parametrize(
    ("version", "story"),
    [("12", a_clock_runs_backwards), ("10", old_levels_are_cited), ("12", a_moderator_is_renamed)],
)
async def test_what_is_no_step_is_resolved_in_full(tmp_path, version, story):
    """Each story is one line of events, whose end does not win a merge with an earlier point."""
    crowd = Crowd(0, version, 0)
    crowd.set_up()

    def add(event, also=(), **fields):
        crowd.clock += 10
        fields = {"origin_server_ts": crowd.clock} | fields
        crowd.tips = [crowd.send(*event, [*crowd.tips, *also], **fields)]
        return crowd.tips[0]

    add.create = next(iter(crowd.graph.pdus))
    earlier, (end,) = story(add), crowd.tips
    merge = add((CREATOR, "m.room.message", None, {}), also=[earlier])
    assert crowd.oracle.state_before[merge] != crowd.oracle.state_after[end]
    events = events_of(crowd.graph)
    expected, pardoned = twin.Expected(crowd.graph, events), {twin.PLAIN: {}}
    async with LocalCluster(tmp_path) as local:
        for event in events.values():
            await local.on_shard(
                0, partial(twin.deliver, crowd.graph, expected, pardoned, event, False)
            )
