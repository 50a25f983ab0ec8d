"""Members that a long fork leaves out of its resolver must end as a full resolution has them."""

import random
from collections import Counter

import pytest

from cairn.rooms.resolution import resolver
from cairn.rooms.resolution.bystanders import Bystanders
from cairn.rooms.resolution.ranking import PowerOrder
from cairn.rooms.resolution.subgraph import Subgraph
from tests.rooms.room_benchmark import churn
from tests.rooms.room_rig import ADA, BEN, Branch, full_resolution, new_room, receive, state_ids

SEEDS = 25
CY = "@cy:cairn.test"
USERS = [f"@user{number}:server{number % 3}.test" for number in range(25)]
LEVELS, RULES = "m.room.power_levels", "m.room.join_rules"


class Script:
    """One branch of a room with two moderators. It goes on only from what the room accepts."""

    def __init__(self, room, chance, users, upheaval):
        self.room, self.chance, self.users, self.upheaval = room, chance, users, upheaval
        self.branch = Branch(room)
        self.first_levels = self.branch.state[LEVELS, ""]

    def step(self):
        branch, room = self.branch, self.room
        state, parents = dict(branch.state), branch.parents
        event = self._upset() if self.chance.random() < self.upheaval else self._ordinary()
        if receive(room, event)[0].verdict.name == "REJECTED":
            branch.state, branch.parents = state, parents

    def _ordinary(self):
        branch, chance = self.branch, self.chance
        user, roll = chance.choice(self.users), chance.random()
        if roll < 0.15:
            return branch.member(user, chance.choice(["ban", "leave"]), chance.choice([BEN, CY]))
        return branch.member(user, "join" if roll < 0.7 else "leave", n=branch.depth)

    def _upset(self):
        branch, chance = self.branch, self.chance
        user, moderator = chance.choice(USERS), chance.choice([BEN, CY])
        match chance.randrange(10):
            case 0 | 1:
                users = {BEN: chance.choice([0, 50, 60]), CY: 50, user: chance.choice([0, 55])}
                return branch.event(ADA, LEVELS, levels(self.room, users), "")
            case 2:
                rule = chance.choice(["public", "public", "invite", "restricted"])
                return branch.event(ADA, RULES, {"join_rule": rule, "n": branch.depth}, "")
            case 3 | 4:
                return branch.member(moderator, chance.choice(["join", "join", "leave"]), n=user)
            case 5:
                return branch.member(chance.choice(USERS), "invite", user)
            case 6:
                return branch.event(user, "m.room.topic", {"topic": str(branch.depth)}, "")
            case 7:
                return branch.member(moderator, chance.choice(["ban", "leave"]), ADA)
            case 8:
                present, branch.state[LEVELS, ""] = branch.state[LEVELS, ""], self.first_levels
                event = self._ordinary()
                branch.state[LEVELS, ""] = present
                return event
        branch.clock += chance.randint(-200, 200)
        return self._ordinary()


def levels(room, users):
    creator = {} if room.version.privileged_creators else {ADA: 100}
    return {"users": users | creator, "state_default": 0}


def play(shard, version, seed):
    chance = random.Random(seed)
    room = new_room(shard, version, f"room{seed}")
    start = Branch(room)
    start.clock += 10_000
    moderators = start.event(ADA, LEVELS, levels(room, {BEN: 50, CY: 50}), "")
    receive(room, moderators, start.member(BEN), start.member(CY))
    main = Script(room, chance, USERS, chance.choice([0, 0.03, 0.1]))
    for _ in range(80):
        main.step()
    late = [Script(room, chance, USERS[:4], 0.5) for _ in range(chance.choice([1, 1, 2]))]
    for _ in range(60):
        main.step()
    for _ in range(25):
        chance.choice([main, *late, *late]).step()
        if chance.random() < 0.1:
            receive(room, Branch(room).say(also=room.extremities[:-1]))
        assert state_ids(room) == full_resolution(room)
        check_replay(room)


def check_replay(room):
    """Everyone else must be replayed just as with no bystanders, even where no state shows it."""
    states = {tip.state for tip in room.head.tips}
    for kept in room.resolvers._resolvers:
        if kept.bystanders.members and {fork.version for fork in kept.forks} == states:
            plain = resolver.Resolver(room.events, room.graph, room.history, room.shard.pause)
            plain.update(states)
            assert replayed(kept, ()) == replayed(plain, kept.bystanders.members)


def replayed(of, left_out):
    steps = sorted(of._replay.steps.values(), key=lambda step: step.rank)
    return [(each.number, each.is_allowed) for each in steps if each.key[1] not in left_out]


@pytest.fixture(autouse=True)
def short_absences(monkeypatch):
    monkeypatch.setattr(resolver, "LONG_ABSENCE", 5)
    monkeypatch.setattr(resolver, "LARGE", 5)


@pytest.mark.parametrize("version", ["6", "10", "12"])
def test_every_state_is_that_of_a_full_resolution(on_shard, monkeypatch, version):
    counts, choose, release = Counter(), Bystanders.choose, Bystanders.release

    def choosing(self, *versions):
        found = choose(self, *versions)
        counts["chosen"] += len(self.members)
        return found

    monkeypatch.setattr(Bystanders, "choose", choosing)
    monkeypatch.setattr(Bystanders, "release", lambda *a: counts.update(["woken"]) or release(*a))
    on_shard(lambda shard: [play(shard, version, seed) for seed in range(SEEDS)])
    assert counts["chosen"] > counts["woken"] > SEEDS


FAULTS = {
    "waking nobody": (Bystanders, "in_doubt", lambda *_: []),
    "reading no pasts": (resolver.Resolver, "lacks_pasts", False),
    "no roots in the subgraph": (Subgraph, "toggle_root", lambda *_: None),
    "no roots in the power order": (PowerOrder, "toggle_root", lambda *_: None),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_planted_fault_is_caught(on_shard, monkeypatch, fault):
    monkeypatch.setattr(*FAULTS[fault])
    with pytest.raises(AssertionError):
        on_shard(lambda shard: [play(shard, "12", seed) for seed in range(SEEDS)])


def test_a_member_who_cites_older_power_levels_is_replayed(on_shard):
    """That puts the later event first, so the earlier one wins."""

    def work(shard):
        room = new_room(shard)
        late, main = Branch(room), Branch(room)
        receive(room, main.event(ADA, LEVELS, levels(room, {BEN: 50}), ""), join := main.member(CY))
        main.state[LEVELS, ""] = late.state[LEVELS, ""]
        receive(room, main.member(CY, displayname="Cy"), *map(main.member, USERS), late.say())
        assert state_ids(room) == full_resolution(room)
        assert state_ids(room)[join.key] == join.event_id

    on_shard(work)


@pytest.mark.parametrize("version", ["10", "12"])
def test_a_late_change_of_power_levels_replays_no_bystander(on_shard, version):
    def work(shard):
        room, chance = new_room(shard, version), random.Random(1)
        main = Branch(room)
        live = churn(main, chance, 0, 200, bans=0.1)
        receive(room, *(next(live) for _ in range(600)))
        late = Branch(room)
        receive(room, *(next(live) for _ in range(600)))
        receive(room, late.member(BEN), late.event(ADA, LEVELS, levels(room, {BEN: 50}), ""))
        assert state_ids(room) == full_resolution(room)
        (kept,) = room.resolvers._resolvers
        assert len(kept._replay.steps) < 20

    on_shard(work)


def test_a_fork_among_the_late_events_wakes_no_bystander(on_shard):
    def work(shard):
        room = new_room(shard)
        late, other, main = Branch(room), Branch(room), Branch(room)
        receive(room, *map(main.member, USERS), main.member(USERS[0], "ban", ADA))
        receive(room, late.member(BEN), other.member(CY))
        (kept,) = room.resolvers._resolvers
        receive(room, late.say(also=other.parents))
        assert state_ids(room) == full_resolution(room)
        assert kept in room.resolvers._resolvers
        assert len(kept.bystanders.members) >= len(USERS) - 1

    on_shard(work)


def test_many_changes_of_settings_cost_no_check_for_each_pair_of_them(on_shard, monkeypatch):
    def check(shard):
        room = new_room(shard, "10")
        old, line = Branch(room), Branch(room)
        for number in range(40):
            receive(
                room,
                line.event(ADA, LEVELS, {"users": {ADA: 100}, "ban": number}, ""),
                line.event(ADA, RULES, {"join_rule": "public", "number": number}, ""),
                line.member(f"@new{number}:b.test"),
                line.member(f"@spam{number}:b.test", "ban", ADA),
            )
        receive(room, old.event(ADA, "x", {}, ""))
        assert state_ids(room) == full_resolution(room)

    def allows(*arguments, judge=Bystanders._allows):
        checks.append(arguments)
        return judge(*arguments)

    checks = []
    monkeypatch.setattr(resolver, "LONG_ABSENCE", 10)
    monkeypatch.setattr(Bystanders, "_allows", allows)
    on_shard(check)
    assert len(checks) <= 80 * 64
