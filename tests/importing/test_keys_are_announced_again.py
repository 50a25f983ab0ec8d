"""After a live move, peers are told again of new keys, as the old Synapse may have answered."""

import json

from cairn.accounts.device_lists import device_changed
from cairn.cluster.tasks.queue import TASKS
from cairn.importing.shard.ending import end_import
from cairn.importing.shard.phase import begin_import
from cairn.services.keys import after_import
from tests.rigs.basics import until
from tests.rigs.local import LocalCluster
from tests.rigs.members import Member
from tests.rigs.moving_in import OldServer


def test_a_peer_that_asked_the_old_synapse_learns_of_a_new_device(world):
    synapse, peer = world.gated(OldServer(world)), world.synapse()
    world.start()
    ada, bob = Member(synapse, "ada").upload_keys(), Member(peer, "bob")
    bob.join(room := ada.room(), synapse)
    ada.put_state(room, "m.room.encryption", {"algorithm": "m.megolm.v1.aes-sha2"})
    assert until(lambda: bob.devices_of(ada.id), 60)
    Member(synapse, "other").upload_keys()  # So that the peer has not seen the newest stream ID.
    ada.server = synapse.begin_live_move()
    ada.server.must("move", "cutover")
    asked = len(synapse.gate.log)
    ada.another_device().upload_keys()
    assert until(lambda: any("/user/devices/" in it.path for it in synapse.gate.log[asked:]), 60)
    synapse.gate.target = ada.server.port
    assert until(lambda: len(bob.devices_of(ada.id)) == 2, 400)


async def test_the_rounds_name_only_who_has_changed_and_end(tmp_path, monkeypatch):
    def work(shard):
        begin_import(shard, 0, 1, 0)
        after_import.begin_rounds(shard, 0)
        device_changed(shard, "@copied:cairn.test", "PHONE", {})
        end_import(shard, 0)
        device_changed(shard, "@ada:cairn.test", "PHONE", {"deleted": True})
        while (rest_s := after_import.announce_again(shard)) != float("inf"):
            clock_ms[0] += round(rest_s * 1000)
        device_changed(shard, "@later:cairn.test", "PHONE", {})
        assert not any(after_import.CHANGED.under(shard))
        return [json.loads(task.details)[1] for _, task in TASKS.under(shard)]

    clock_ms = [0]
    monkeypatch.setattr(after_import, "aged_ms", lambda shard: clock_ms[0])
    async with LocalCluster(tmp_path, shards=1) as local:
        updates = await local.on_shard(0, work)
    assert [(it["user_id"], it["prev_id"]) for it in updates] == [("@ada:cairn.test", [])] * 9
    assert clock_ms[0] > 48 * 3_600_000
