"""A long queue is paced whatever its cause, and not for long where that is in vain."""

from types import SimpleNamespace

import orjson
import pytest

from cairn.accounts.device_lists import DEVICE_UPDATE
from cairn.federation.outbound import destination, read_back
from cairn.federation.outbound.destination import Destination, Parcel
from cairn.rooms.remote.outbound import DATE_FIELD
from cairn.rooms.remote.outbound_rows import DurableEdu, Pdu


class Peer:
    """It prunes as Synapse does, and stores only while it is waited for. Time is simulated."""

    def __init__(self, monkeypatch):
        self.server, self.refused, self.is_abandoned, self.was_delayed = "b", set(), False, False
        self.now, self.asked, self.pages, self.stores_per_s = 0.0, 0, 0, 40
        self.said, self.queue, self.stored = [], [], set()
        self.when_sent = self.each_second = lambda: None
        front = SimpleNamespace(server_name="a")
        self.sender = Destination(SimpleNamespace(patience_s=60, front=front), self)
        monkeypatch.setattr(read_back, "_shows", self.shows)
        monkeypatch.setattr(read_back, "POLL", self)
        for module in read_back, destination:
            monkeypatch.setattr(module, "monotonic_s", lambda: self.now)

    def say(self, count, room_id="!r"):
        for _ in range(count):
            self.said.append(name := f"${len(self.said)}")
            row = Pdu(SimpleNamespace(sender="@ada:a", room_id=room_id, event_id=name), "12")
            self.sender.pdus.append(Parcel(0, 1, len(self.said), self.now, row, name.encode()))

    async def deliver(self, edus, pdus, patience_s):
        self.pages, self.was_delayed = self.pages + 1, False
        self.when_sent()
        self.queue += map(bytes.decode, pdus)
        if len(self.queue) >= 100:
            del self.queue[:-1]
        return True

    async def shows(self, front, server, patience_s, event_id):
        self.asked += 1
        return event_id in self.stored

    async def wait(self, polls):
        self.now += 1
        self.stored.update(self.queue[: self.stores_per_s])
        del self.queue[: self.stores_per_s]
        self.each_second()

    async def drain(self):
        """Returns how many events were lost."""
        while self.sender.pdus:
            await self.sender._send_queued()
            assert self.now < 300
        return len(set(self.said) - self.stored - set(self.queue))


@pytest.fixture
def peer(monkeypatch):
    return Peer(monkeypatch)


async def test_no_failed_attempt_is_needed(peer):
    """As after a hang, or for the successor of a sender."""
    peer.say(300)
    assert await peer.drain() == 0


@pytest.mark.parametrize("hides_a_page", [False, True])
async def test_a_second_outage_does_not_end_it(peer, hides_a_page):
    def fail_twice():
        peer.was_delayed = peer.pages in (1, 2)
        peer.stores_per_s = 0 if hides_a_page and peer.pages == 1 else 40
        if peer.pages == 2:
            peer.stored.update(peer.queue)
            peer.queue.clear()
            peer.say(2000)

    peer.when_sent = fail_twice
    peer.say(200)
    assert await peer.drain() == 0


async def test_what_passes_late_updates_of_keys_is_paced(peer):
    json = orjson.dumps({"content": {}, DATE_FIELD: 1, "edu_type": DEVICE_UPDATE})
    for _ in range(4):
        peer.sender._edus.append(Parcel(0, 1, 0, -60, DurableEdu([], json, "bo", "@bo:a"), json))
    peer.when_sent = lambda: setattr(peer, "was_delayed", peer.pages == 1)
    peer.say(300)
    assert await peer.drain() == 0


async def test_a_burst_in_another_room_does_not_end_it(peer):
    peer.when_sent = lambda: setattr(peer, "was_delayed", peer.pages == 1)
    peer.each_second = lambda: peer.say(180 if peer.now == 1 else 0, "!other")
    peer.say(300)
    assert await peer.drain() == 0


async def test_a_server_that_keeps_up_with_a_busy_room_is_not_asked(peer):
    peer.when_sent = lambda: peer.say(40 if peer.pages < 100 else 0)
    peer.say(40)
    await peer.drain()
    assert peer.asked == 0


@pytest.mark.parametrize(("is_slow", "waits"), [(False, 1), (True, read_back.MAX_STALLS)])
async def test_one_that_shows_nothing_is_not_waited_for_at_every_burst(peer, is_slow, waits):
    peer.stores_per_s, peer.when_sent = 0, lambda: setattr(peer, "was_delayed", is_slow)
    for _ in range(10):
        peer.say(300)
        await peer.drain()
    assert peer.now == waits * read_back.BACKLOG_PATIENCE_S


@pytest.mark.parametrize(("said_per_s", "longest_s"), [(30, 22), (2000, 1)])
async def test_members_who_outpace_it_are_not_held_back_for_long(peer, said_per_s, longest_s):
    peer.each_second = lambda: peer.say(said_per_s)
    peer.say(300)
    await peer.drain()
    assert 0 < peer.now <= longest_s


async def test_nor_are_they_where_each_delivery_only_keeps_level(peer):
    """A distant server: as many arrive during a delivery as during the wait for it."""
    peer.stores_per_s = 100
    peer.when_sent = peer.each_second = lambda: peer.say(40 if peer.pages < 200 else 0)
    peer.say(300)
    await peer.drain()
    assert 0 < peer.now <= read_back.LONGEST_GROWTH_S + 3
