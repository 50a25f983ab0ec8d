"""What a server has taken and not shown outlasts a cut, like what an absent one is owed."""
# ruff: noqa: F811

import pytest

from cairn.cluster.budget.reservations import held, most_for_one
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.federation.send.shard import doubts, refusals
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.outbox import undelivered
from cairn.rooms.outbox.debts import DOUBTS, ESSENTIALS
from cairn.rooms.outbox.outbound_log import OutboundLog
from tests.federation.pulling_peer import PEER, QUESTIONS, peer  # noqa: F401
from tests.federation.test_long_catch_up import BODIES
from tests.federation.test_one_question_for_many_events import talk
from tests.federation.test_own_outages import is_trimmed, rig  # noqa: F401
from tests.federation.test_paths_through_a_cut import AWAY, CAROL, Scene
from tests.rigs.time_passing import pass_time
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA

LARGE = "x" * 5000


def doubt(scene, entries):
    doubts.note_doubts(scene.shard, scene.room.room_id, AWAY, [each.number for each in entries])


def repeated(scene):
    numbers = [0]
    while page := doubts.due_doubts(scene.shard, scene.room.room_id, AWAY, numbers[-1]):
        numbers += [pdu.number for pdu in page]
    return numbers[1:]


def fill_the_share(scene):
    doubt(scene, entries := [scene.ours(LARGE) for _ in range(2 * scene.fitting(len(LARGE)))])
    scene.cut()
    return [each.number for each in entries]


@pytest.mark.parametrize("rig", [{"level": 7}, {"level": 8}], indirect=True)
async def test_a_mute_synapse_gets_what_it_dropped_before_a_cut(rig, peer, monkeypatch):
    async def has_all():
        await rig.local.call(refusals.try_now, PEER, room_id)
        return peer.bodies() == BODIES

    monkeypatch.setattr(refusals, "FIRST_REST_MS", refusals.LONGEST_REST_MS)
    monkeypatch.setattr(doubts, "FIRST_REST_MS", 0)
    peer.hidden, peer.ignored = set(QUESTIONS), BODIES[5:]
    room_id = (await talk(rig, peer, BODIES))[0].event.room_id
    peer.start_sender()
    await eventually(lambda: is_trimmed(rig))
    await eventually(lambda: not peer.queue)
    assert (await rig.local.call(compact_room, room_id)).checkpoint and not peer.pulls
    await rig.local.on_shard(0, undelivered.drop_delivered)
    peer.ignored = ()
    await eventually(has_all)


async def test_only_the_newest_that_fit_in_the_share_stay(rig, monkeypatch, caplog):
    def story(shard):
        sent = fill_the_share(scene := Scene(shard))
        size = held(shard, OUTBOUND, scene.room.room_id)
        assert 0 < size <= undelivered.MOST_OF_SHARE * most_for_one(shard, OUTBOUND)
        count = len([*DOUBTS.under(shard)])
        pass_time(monkeypatch, 3600)
        assert 0 < count < len(sent) and repeated(scene) == sent[-count:]

    await rig.local.on_shard(0, story)
    assert "have not confirmed" in caplog.text


async def test_they_give_way_to_an_absent_servers_path(rig):
    def story(shard):
        (absent := Scene(shard, "absent")).theirs(absent.fitting(len(LARGE)) // 4, LARGE)
        absent.owe(absent.ours())
        absent.cut()
        size = held(shard, OUTBOUND, absent.room.room_id)
        fill_the_share(Scene(shard))
        assert absent.is_whole() and held(shard, OUTBOUND, absent.room.room_id) == size

    await rig.local.on_shard(0, story)


async def test_a_redaction_and_a_ban_of_its_user_outlast_their_copies(rig, monkeypatch):
    def story(shard):
        room = (scene := Scene(shard)).room
        monkeypatch.setattr(OutboundLog, "add_pdu", lambda *_: True)
        with room.writing():
            redaction = room.send(ADA, "m.room.redaction", {"redacts": scene.had})
            others, own = (
                room.send(ADA, "m.room.member", {"membership": "ban"}, user)
                for user in (CAROL, f"@bob:{AWAY}")
            )
        doubt(scene, [redaction, others, own])
        scene.cut()
        first = fill_the_share(scene)[0]
        scene.ours()
        scene.cut()
        pass_time(monkeypatch, 3600)
        assert [n for n in repeated(scene) if n < first] == [redaction.number, own.number]
        pass_time(monkeypatch, 31 * 86_400)
        assert not repeated(scene)
        scene.ours()
        scene.cut()
        assert not any(ESSENTIALS.under(shard)) and not any(undelivered.COPIES.under(shard))

    await rig.local.on_shard(0, story)
