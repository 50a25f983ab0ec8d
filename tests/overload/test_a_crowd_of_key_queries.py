"""Hundreds of members ask at once for everybody's keys. Another's sends do not wait for them."""

import json
import select
import socket

from tests.known_bugs.steps import begin
from tests.moderation.moderating import newcomer
from tests.rigs.basics import parallel
from tests.rigs.web import V3

MEMBERS, ASKERS, SENDS = 1500, 400, 5
MOST_AHEAD = 80
"""Of the queries, for all the sends together. That is about 5 s of a worker, and 10 is usual."""


def test_sends_pass_the_queries_and_those_are_answered_in_turn(world):
    home = world.cairn(shards=48, budget="20GB").start()
    crowd = parallel(lambda _: newcomer(home, password=None).upload_keys(), range(MEMBERS), 32)
    wish = json.dumps({"device_keys": {member.id: [] for member in crowd}}).encode()
    room, answered = (writer := newcomer(home)).room(), select.poll()
    links = [begin(world, member, "POST", f"{V3}/keys/query", wish) for member in crowd[:ASKERS]]
    for link in links:
        answered.register(link.sock, select.POLLIN)
    before = dict(answered.poll(0))
    for _ in range(SENDS):
        writer.say(room)
    by_then = dict(answered.poll(0))
    assert len(by_then) < ASKERS
    ahead = [link for link in links if link.sock.fileno() in by_then.keys() - before]
    starts = [link.sock.recv(12, socket.MSG_PEEK) for link in ahead]
    assert starts.count(b"HTTP/1.1 200") < MOST_AHEAD
    replies = [json.load(link.getresponse()) for link in links[:20]]
    assert {len(reply["device_keys"]) for reply in replies} == {MEMBERS}
