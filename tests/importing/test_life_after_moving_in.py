"""A server that has moved in can be compacted, rotated, moved on and restored like any other."""

import asyncio
import shutil

from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from tests.importing.test_rooms_move_in import MEMBER, TOPIC, AwkwardRoom
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import until
from tests.rigs.members import Member
from tests.rigs.moving_in import OldServer
from tests.rigs.waiting import eventually


def test_passwords_and_rooms_outlast_a_rotation_a_move_and_a_restore(world):
    ada = Member(synapse := OldServer(world).start(), "ada")
    said = ada.say(room_id := ada.room())
    synapse.retire()
    first, elsewhere = synapse.standby(), world.blank()
    first.must("move", "start", "--from-synapse", synapse.config_file)
    shutil.copytree(first.data, elsewhere.data, ignore=shutil.ignore_patterns("nodes", "run"))
    elsewhere.must("move", "cutover")
    assert ada.sees(room_id, said)
    synapse.postgres.stop()
    first.must("key", "rotate")

    second = synapse.standby("--engine", "rocksdb", "--budget", "5GB", takes_ports=False)
    first.must("move", "start", "--to", second.data)
    first.must("move", "cutover")
    assert until(lambda: ada.sees(room_id, said))
    first.stop()
    assert Member(second, "ada", login=True).sees(room_id, said)

    second.must("backup", "--to", world.backups)
    ada = Member(third := world.restored(second), "ada", login=True)
    assert ada.sees(room_id, said) and ada.say(room_id)
    third.must("verify")
    assert not any(map(tracebacks, (first, second, third)))


async def test_late_events_on_compacted_parents_leave_the_state_of_a_twin_that_never_moved(world):
    synapse = await asyncio.to_thread(OldServer(world).start)
    ada = await Client(target := Target.of(synapse)).register("ada")
    with Federation(world.authority.issue(), target) as federation:
        link = federation.link(remote := await federation.add_server())
        made = [await AwkwardRoom(synapse, ada, remote, link).make(v) for v in ("10", "12")]
        rooms = [each.room for each in made]
        await asyncio.to_thread(synapse.retire)
        synapse.sql("CREATE DATABASE earlier TEMPLATE postgres")
        await asyncio.to_thread(synapse.start)

        mod, spammer, newcomer = map(remote.user, ("mod", "spammer", "newcomer"))
        joined = {"membership": "join", "displayname": "Late"}
        wishes = [(user, MEMBER, joined, user) for user in (spammer, newcomer)]
        wishes.append((mod, TOPIC, {"topic": "late"}, ""))
        late = [each.build_early(*wish) for each in made for wish in wishes]
        await made[0].push(*late)
        wanted = [await ada.state(room.id) for room in rooms]
        assert all((MEMBER, newcomer) in state for state in wanted)

        def move_and_compact():
            synapse.retire()
            cairn, url = synapse.standby(), f"{synapse.postgres.url}?dbname=earlier"
            cairn.must("move", "start", "--from-synapse", synapse.config_file, "--database", url)
            cairn.must("move", "cutover")
            cairn.must("compact", "--keep-newest", 0, "--at-once")
            return cairn

        cairn = await asyncio.to_thread(move_and_compact)
        for each in made:
            reply = await link.read("event", each.regret.id)
            assert reply.status == 404 and any("compacted" in key for key in reply.json())
        await link.send(late)

        async def is_like_the_twin():
            return [await ada.state(room.id) for room in rooms] == wanted

        await eventually(is_like_the_twin)
    await asyncio.to_thread(cairn.must, "verify")
    assert not tracebacks(cairn)
