"""What does not fit one reply comes in the next ones. The servers here have very low bounds."""

import random

import pytest

from cairn.services.sync_tokens import parse_token
from tests.client.test_rooms_sent_whole_again import LAZY
from tests.known_bugs.steps import compact, redact
from tests.moderation.moderating import newcomer
from tests.move.moving_rig import patched_program

MEMBER = "m.room.member"
SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
SMALL_BOUNDS = """
import os
from cairn.rooms.sync import catch_up, state_news as news, unlisted
from cairn.services.sync import arrears
news.MAX_LAZY_MEMBER_CHANGES, news.MAX_FOLLOWED_CHANGES, news.MAX_EAGER_MEMBERS = 3, 8, 12
news.MAX_STATE_BYTES, unlisted.PAGE_BYTES, unlisted.PAGE_CHANGES = 20_000, 10_000, 7
arrears.MAX_NAMED_ROOMS, catch_up.MAX_AT_DEPARTURE = 2, 3

def add_room(*arguments, real=catch_up._add_room):
    if os.path.exists(%r):
        raise OSError("The room cannot be read")
    return real(*arguments)

catch_up._add_room = add_room
"""


class Device:
    """It keeps all state that it is sent, as clients do."""

    def __init__(self, member, wanted):
        self.member, self.wanted, self.token = member, wanted, None
        self.state, self.redacted = {}, set()

    def sync(self, timeout=0):
        self.member.since = self.token
        rooms = self.member.sync(timeout, filter=self.wanted).get("rooms", {})
        self.token = self.member.since
        for room, news in [*rooms.get("join", {}).items(), *rooms.get("leave", {}).items()]:
            self.apply(room, news["state"]["events"] + news["timeline"]["events"])

    def apply(self, room, events):
        for event in events:
            if "state_key" in event:
                self.state.setdefault(room, {})[event["type"], event["state_key"]] = event
            self.redacted.add(event["content"].get("redacts"))

    def catch_up(self):
        for _ in range(1000):
            self.sync()
            token = parse_token(self.token, 256)
            if not (token.unlisted or token.owed or token.backlog):
                return self
        raise AssertionError("The replies never end")

    def ids(self, room):
        held = ((key, event["event_id"]) for key, event in self.state[room].items())
        return {key: event_id for key, event_id in held if not event_id.startswith("$removed-")}


class SlidingDevice(Device):
    def sync(self, timeout=0):
        wanted = {"ranges": [[0, 99]], "timeline_limit": 2, "required_state": self.wanted}
        path = f"{SLIDING}?timeout={timeout}" + (f"&pos={self.token}" if self.token else "")
        reply = self.member.ok("POST", path, {"conn_id": str(id(self)), "lists": {"a": wanted}})
        self.token = reply["pos"]
        for room, news in reply["rooms"].items():
            self.apply(room, news["required_state"] + news["timeline"])


@pytest.fixture
def outage(tmp_path):
    """While this file exists, no room can be read for a sync."""
    return tmp_path / "outage"


@pytest.fixture
def home(world, tmp_path, outage):
    program = patched_program(tmp_path / "small", SMALL_BOUNDS % str(outage))
    return world.cairn(shards=2, program=program).start()


def toggle_ban(owner, room, number):
    user_id = f"@u{number}:{owner.server.server_name}"
    owner.do(room, "unban" if owner.membership(room, user_id) == "ban" else "ban", user_id)


def pad(owner, room, key):
    owner.put_state(room, "m.room.third_party_invite", {"padding": "x" * 9000}, str(key))


@pytest.mark.parametrize("seed", range(2))
def test_devices_end_with_the_state_under_churn_cuts_and_a_restart(home, outage, seed):
    def churn(most):
        for _ in range(chance.randrange(most)):
            (pad if chance.random() < 0.2 else toggle_ban)(
                owner, chance.choice(rooms), chance.randrange(30)
            )

    chance, owner, reader = random.Random(seed), newcomer(home), newcomer(home)
    for room in (rooms := [owner.room() for _ in range(6)]):
        reader.join(room)
    lazy, moved = (Device(reader.another_device(), LAZY).catch_up() for _ in range(2))
    sliding = SlidingDevice(reader.another_device(), [["*", "*"], [MEMBER, "$LAZY"]]).catch_up()
    devices = [lazy, moved, sliding, Device(reader.another_device(), {}).catch_up()]
    for step in range(6):
        churn(160)
        if step == 1:
            outage.touch()
        if step == 2:
            outage.unlink()
            for room in rooms[:2]:
                compact(home, room, 1)
        if step == 3:
            moved.token = "s1_1_1_1_1_1_1_1_0_1"
            devices += [Device(reader, {}), SlidingDevice(reader.another_device(), [["*", "*"]])]
        for _ in range(chance.randrange(2, 4)):
            for device in devices:
                device.sync(chance.choice((0, 50)))
            churn(6)
        if step == 4:
            home.stop()
            home.start()
    truth = {room: owner.state_ids(room) for room in rooms}
    for number, device in enumerate(devices):
        device.catch_up()
        assert {room: device.ids(room) for room in rooms} == truth, number


def test_a_room_that_was_left_is_finished_and_long_polls_bring_the_rest(home):
    owner, reader = newcomer(home), newcomer(home)
    reader.join(room := owner.room())
    said = {owner.say(room) for _ in range(12)}
    sliding = SlidingDevice(reader.another_device(), [["*", "*"], [MEMBER, "$LAZY"]])
    devices = [Device(reader.another_device(), LAZY).catch_up(), sliding.catch_up()]
    for event_id in said:
        redact(owner, room, event_id)
    for number in range(20):
        toggle_ban(owner, room, number)
        pad(owner, room, number % 6)
    owner.do(room, "kick", reader.id)
    at_leaving = owner.state_ids(room)
    toggle_ban(owner, room, "later")
    pad(owner, room, "later")
    for device in devices:
        device.sync()
        assert device.ids(room) != at_leaving
        while parse_token(device.token, 256).unlisted:
            device.sync(200)
        assert device.ids(room) == at_leaving
        assert said <= device.redacted
    assert Device(reader, {}).catch_up().ids(room) == at_leaving


def test_more_unreadable_rooms_than_a_token_can_name_come_whole(home, outage):
    owner, reader = newcomer(home), newcomer(home)
    for room in (rooms := [owner.room() for _ in range(8)]):
        reader.join(room)
    said = {owner.say(room): room for room in rooms}
    device = Device(reader, LAZY).catch_up()
    for event_id, room in said.items():
        toggle_ban(owner, room, 0)
        redact(owner, room, event_id)
    home.stop()  # So that no front has those in its memory.
    outage.touch()
    home.start()
    for _ in range(3):
        device.sync()
    assert device.redacted.isdisjoint(said)
    outage.unlink()
    device.catch_up()
    assert [device.ids(room) for room in rooms] == [owner.state_ids(room) for room in rooms]
    assert device.redacted >= said.keys()


def test_a_restore_takes_back_what_it_lost(world):
    owner = newcomer(home := world.blank().create())
    (reader := newcomer(home)).join(room := owner.room())
    device = Device(reader, LAZY).catch_up()
    for number in range(9):
        toggle_ban(owner, room, number)
    home.must("backup", "--to", world.backups)
    toggle_ban(owner, room, 0)
    owner.put_state(room, "m.room.topic", {"topic": "lost"})
    device.catch_up()
    owner.server = reader.server = world.restored(home, "--keep-sessions")
    assert device.catch_up().ids(room) == owner.state_ids(room)
    assert device.state[room]["m.room.topic", ""]["content"] == {}
