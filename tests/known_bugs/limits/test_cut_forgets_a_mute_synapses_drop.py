"""A Synapse that refuses every question drops events, and a cut comes before it pulls."""
# ruff: noqa: F811

from cairn.federation.send.shard import refusals
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.outbox.debts import DOUBTS
from tests.federation.pulling_peer import QUESTIONS, peer  # noqa: F401
from tests.federation.test_long_catch_up import BODIES
from tests.federation.test_one_question_for_many_events import talk
from tests.federation.test_own_outages import is_trimmed, rig  # noqa: F401
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.waiting import eventually


@known_bug("cut-forgets-mute-synapses-drop")
async def test_they_are_still_owed_after_the_cut(rig, peer, monkeypatch):
    monkeypatch.setattr(refusals, "FIRST_REST_MS", refusals.LONGEST_REST_MS)
    peer.hidden, peer.ignored = set(QUESTIONS), () if CONTROL else BODIES[5:]
    room_id = (await talk(rig, peer, BODIES))[0].event.room_id
    peer.start_sender()
    await eventually(lambda: is_trimmed(rig))
    await eventually(lambda: not peer.queue)
    await rig.local.call(compact_room, room_id)
    is_owed = await rig.local.on_shard(0, lambda shard: any(DOUBTS.under(shard)))
    bug_unless(is_owed or peer.bodies() == BODIES)
