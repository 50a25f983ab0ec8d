"""A pusher that sleeps sends what one sends that judges every event itself, for far less work."""

import asyncio
import json
import random
from collections import defaultdict
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from cairn.accounts.account_data import GLOBAL, write_account_data
from cairn.accounts.ignoring import IGNORED_USERS
from cairn.cluster.front import Front
from cairn.cluster.site import Site
from cairn.rooms.ephemeral.receipts import add_receipt
from cairn.rooms.registry import require_room
from cairn.rooms.views.default_rules import PUSH_RULES, default_rules
from cairn.rooms.views.push_rules import Rules
from cairn.services.push import notifier, sleepers
from cairn.services.sync.hub import Hub
from tests.rigs.local import LocalCluster
from tests.rigs.members import text
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, new_room

ROOMS = ["!a:cairn.test", "!b:cairn.test"]
REACTION = {"m.relates_to": {"rel_type": "m.annotation", "event_id": "$gone", "key": "+"}}
TASTES = "stock", "muted", "mentions", "cake", "tea", "name", "reactions", "notices"


def rules_for(user_id, taste):
    rules, own = default_rules(user_id), {"default": False, "enabled": True, "actions": []}
    loud = own | {"rule_id": "loud", "actions": ["notify"]}
    if taste == "muted":
        here = {"kind": "event_match", "key": "room_id", "pattern": ROOMS[0]}
        rules["override"].insert(1, own | {"rule_id": "mute", "conditions": [here]})
    if taste in ("mentions", "cake", "tea", "name"):
        rules["room"] = [own | {"rule_id": room_id} for room_id in ROOMS]
    if taste in ("cake", "tea", "name"):
        rules["content"] = [loud | {"pattern": name_of(user_id) if taste == "name" else taste}]
    if taste == "reactions":
        kind = {"kind": "event_match", "key": "type", "pattern": "m.reaction"}
        rules["override"].insert(1, loud | {"conditions": [kind]})
    for rule in rules["override"]:
        if taste == "notices" and rule["rule_id"] == ".m.rule.suppress_notices":
            rule["enabled"] = False
    return json.dumps({"global": rules}).encode()


def name_of(user_id):
    return user_id[1:].partition(":")[0]


class Awake(sleepers.Sleeper):
    def sleep(self, *_):
        pass


class Crowd:
    """Real rooms and pushers, with the gateway and the pushers' own rows left out."""

    def __init__(self, local, front):
        self.local, self.front, self.hub = local, front, front.service(Hub)
        self.senders, self.tasks, self.pushed, self.rounds = [], [], defaultdict(list), 0

    async def send(self, room_id, sender, kind, content, state_key=None):
        def send(shard):
            room = require_room(shard, room_id)
            with room.writing():
                return room.send(sender, kind, content, state_key).event.event_id

        return await self.local.on_shard(room_id, send)

    async def join(self, user_id, taste):
        for room_id in ROOMS:
            await self.send(room_id, user_id, "m.room.member", {"membership": "join"}, user_id)
        await self.prefer(user_id, PUSH_RULES, rules_for(user_id, taste))

    async def prefer(self, user_id, kind, content):
        await self.local.on_shard(
            user_id, lambda shard: write_account_data(shard, user_id, GLOBAL, kind, content)
        )

    async def add_pusher(self, user_id, key):
        async def call(operation, *arguments):
            if operation is notifier.read_progress:
                return progress, 0
            if operation in (notifier.begin_sending, notifier.save_progress):
                return key
            return await self.front.cluster.call(operation, *arguments)

        async def notify(*arguments):
            self.rounds += 1
            return await notifier._Sender._notify(sender, *arguments)

        progress = await notifier.token_for_now(self.front.cluster, user_id)
        kind = Awake if key == "awake" else sleepers.Sleeper
        with patch.object(notifier, "Sleeper", kind):
            sender = notifier._Sender(self.hub, user_id, ("app", key), notifier._Memory())
        sender._call, sender._notify = call, notify
        await sender.start()
        self.senders.append(sender)
        self.tasks.append(asyncio.create_task(sender.run()))

    async def deliver(self, _, user_id, key, messages, unread, past):
        past.taken += 1
        self.pushed[key] += [
            (user_id, each.fields.get("event_id", ""), str(each.actions), unread)
            for each in messages
        ]

    async def settle(self):
        def is_idle(sender):
            watcher = sender._watcher
            is_waiting = watcher._waiter and not watcher._waiter.done() and not watcher._news
            has_rooms = len(watcher.reader.tails) == len(ROOMS)
            return is_waiting and has_rooms and sender._rooms.is_settled()

        async with asyncio.timeout(60):
            while True:
                await self.front.feeds.flush([0])
                for task in self.tasks:
                    assert not task.done(), task.result()
                if not self.hub.tails.mending and all(map(is_idle, self.senders)):
                    return
                await asyncio.sleep(0.005)


@pytest.fixture
def crowd_of(tmp_path, monkeypatch):
    @asynccontextmanager
    async def crowd_of(tastes, keys):
        async with LocalCluster(tmp_path, shards=1) as local:
            front = Front("f", local.server_name, tmp_path, local.settings, local.add_front()[0])
            front._services[Site] = SimpleNamespace(is_stopping=asyncio.Event())
            crowd, names = Crowd(local, front), list(map(name_of, ROOMS))
            crowd.hub.pacer.hold_s = lambda _: 0
            monkeypatch.setattr(notifier.gateway, "deliver", crowd.deliver)
            try:
                await local.on_shard(0, lambda shard: [new_room(shard, "11", n) for n in names])
                for user_id, taste in tastes.items():
                    await crowd.join(user_id, taste)
                for user_id in tastes:
                    for key in keys:
                        await crowd.add_pusher(user_id, key)
                await crowd.settle()
                yield crowd
            finally:
                for sender, task in zip(crowd.senders, crowd.tasks, strict=True):
                    task.cancel()
                    sender.close()
                front.stop()

    monkeypatch.setattr(notifier, "REST_S", 0)
    return crowd_of


def members(count, tastes=TASTES):
    return {f"@u{n}:cairn.test": tastes[n % len(tastes)] for n in range(count)}


async def act(crowd, chance, users, said):
    room_id, user_id, other = chance.choice(ROOMS), chance.choice(users), chance.choice(users)
    deed = chance.choice(
        ["say"] * 6 + ["react", "read", "rules"] * 2 + ["redact", "ignore", "rename", "trim"]
    )
    if deed == "say" or not said[room_id]:
        content = text(chance.choice(["hi", "cake", "tea", name_of(other)]))
        content |= chance.choice(
            [{}, {}, {"msgtype": "m.notice"}]
            + [{"m.mentions": each} for each in ({"user_ids": [other]}, {"room": True})]
        )
        sender = chance.choice([ADA, user_id])
        said[room_id].append(await crowd.send(room_id, sender, "m.room.message", content))
    elif deed == "react":
        await crowd.send(room_id, ADA, "m.reaction", REACTION)
    elif deed == "read":
        read = chance.choice(said[room_id][-3:])
        kind = chance.choice(["m.read", "m.read.private"])
        await crowd.local.call(add_receipt, room_id, user_id, kind, read, "")
    elif deed == "redact":
        await crowd.send(room_id, ADA, "m.room.redaction", {"redacts": said[room_id].pop()})
    elif deed == "rules":
        await crowd.prefer(user_id, PUSH_RULES, rules_for(user_id, chance.choice(TASTES)))
    elif deed == "ignore":
        ignored = {"ignored_users": {chance.choice([ADA, other]): {}}}
        await crowd.prefer(user_id, IGNORED_USERS, json.dumps(ignored).encode())
    elif deed == "rename":
        content = {"membership": "join", "displayname": str(chance.random())}
        await crowd.send(room_id, user_id, "m.room.member", content, user_id)
    else:
        (tail := crowd.hub.tails.rooms[room_id]).trim(tail.position)


@pytest.mark.parametrize(("seed", "most_groups"), [(0, 64), (1, 64), (2, 3)])
async def test_pushes_and_badges_are_those_of_a_pusher_that_never_sleeps(
    crowd_of, monkeypatch, seed, most_groups
):
    monkeypatch.setattr(sleepers, "MAX_GROUPS", most_groups)
    chance, tastes, said = random.Random(seed), members(8), defaultdict(list)
    async with crowd_of(tastes, ["awake", "asleep"]) as crowd:
        for step in range(100):
            await act(crowd, chance, list(tastes), said)
            await crowd.settle()
            assert sorted(crowd.pushed["asleep"]) == sorted(crowd.pushed["awake"]), step
        assert {bool(event_id) for _, event_id, *_ in crowd.pushed["awake"]} == {True, False}


@pytest.mark.parametrize("size", [6, 24])
async def test_a_silent_event_is_judged_once_for_each_group(crowd_of, monkeypatch, size):
    def actions(rules, occasion, real=Rules.actions):
        judged.append(occasion)
        return real(rules, occasion)

    tastes, judged = members(size, TASTES[:5]), []
    async with crowd_of(tastes, ["asleep"]) as crowd:
        monkeypatch.setattr(Rules, "actions", actions)
        crowd.rounds = 0
        for _ in range(5):
            await crowd.send(ROOMS[0], ADA, "m.reaction", REACTION)
            await crowd.settle()
        assert (crowd.rounds, crowd.pushed) == (0, {})
        assert len(judged) <= 5 * 5


async def test_unmuting_pushes_nothing_that_was_slept_through(crowd_of):
    async with crowd_of(tastes := members(1, ["muted"]), ["asleep"]) as crowd:
        await crowd.send(ROOMS[0], ADA, "m.room.message", text("muted"))
        await crowd.settle()
        await crowd.prefer(*tastes, PUSH_RULES, rules_for(*tastes, "stock"))
        await crowd.settle()
        heard = await crowd.send(ROOMS[0], ADA, "m.room.message", text("heard"))
        await crowd.settle()
        assert [event_id for _, event_id, *_ in crowd.pushed["asleep"]] == [heard]


async def test_what_is_said_during_a_failover_is_pushed(crowd_of):
    async with crowd_of(members(2, ["stock", "cake"]), ["asleep"]) as crowd:
        for _ in range(2):
            await crowd.send(ROOMS[0], ADA, "m.reaction", REACTION)
            await crowd.settle()
            await crowd.local.reopen(0)
            said = await crowd.send(ROOMS[0], ADA, "m.room.message", text("cake"))
            await eventually(lambda e=said: sum(e in each for each in crowd.pushed["asleep"]) == 2)
