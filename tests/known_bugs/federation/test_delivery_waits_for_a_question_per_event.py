"""A stock Synapse answers about 25 questions a second, and does not limit transactions. So this
counts the questions that it must answer before it is sent the last event of three busy rooms.
In the control the peer is other software, which is asked nothing.
"""
# ruff: noqa: F811

from tests.federation.pulling_peer import PEER, peer  # noqa: F401
from tests.federation.test_long_catch_up import BODIES, distinct_dates
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import Branch, new_room, receive, say

ROOMS = "abc"
EVENTS = len(ROOMS) * len(BODIES)


@known_bug("synapse-ceiling")
async def test_delivery_waits_for_a_question_per_event(rig, peer):
    def talk(shard):
        for name in ROOMS:
            receive(room := new_room(shard, name=name), Branch(room).member(f"@bob:{PEER}"))
            entries = [say(room, body) for body in BODIES]
            peer.has_joined(entries[0].event)

    async def note_questions(transaction):
        asked.append(peer.asked)

    asked, peer.when_sent, peer.software = [], note_questions, "Other" if CONTROL else "Synapse"
    with distinct_dates():
        await rig.local.on_shard(0, talk)
    peer.start_sender()
    await eventually(lambda: len(peer.bodies()) == EVENTS)
    verdict(f"at most {EVENTS // 4} questions", asked[-1], asked[-1] <= EVENTS // 4)
