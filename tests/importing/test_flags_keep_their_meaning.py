"""What Synapse marks with a flag, a debt or a token means the same afterwards."""

import asyncio

from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from tests.importing.test_accounts_move_in import ADMIN, become_admin
from tests.importing.test_nothing_is_lost_in_silence import download, upload
from tests.importing.test_peers_across_a_move_in import edus
from tests.rigs.basics import q
from tests.rigs.members import PASSWORD, Member
from tests.rigs.moving_in import OldServer, both_ways
from tests.rigs.waiting import eventually


@both_ways
def test_a_protected_upload_is_served_though_its_bytes_are_quarantined(world, way):
    ada = become_admin(synapse := OldServer(world).start(), "ada")
    spammer = Member(synapse, "spammer")
    (sticker, _), (spam, _) = upload(ada, b"sticker"), upload(spammer, b"sticker")
    synapse.copy_so_far(way)
    ada.ok("POST", f"{ADMIN}/media/protect/{sticker.partition('/')[2]}", {})
    ada.ok("POST", f"{ADMIN}/user/{q(spammer.id)}/media/quarantine", {})
    synapse.move()
    assert [download(ada, each)[0] for each in (sticker, spam)] == [200, 404]
    ada.ok("POST", f"{ADMIN}/media/quarantine/{sticker}", {})
    assert download(ada, sticker)[0] == 404


def test_an_erasure_during_the_copy_hides_what_synapse_hides(world):
    synapse = OldServer(world).start()
    gone, early, late = (Member(synapse, name) for name in ("gone", "early", "late"))
    early.join(room := gone.room())
    path = f"/rooms/{q(room)}/event/{q(gone.say(room))}"
    late.join(room)
    synapse.begin_live_move()
    gone.ok("POST", "/account/deactivate", {"auth": gone.proof, "erase": True})
    synapse.await_no_rows("users_pending_deactivation")
    synapse.move()
    assert [bool(each.ok("GET", path)["content"]) for each in (early, late)] == [True, False]


@both_ways
def test_a_token_with_a_position_for_each_persister_pages_from_the_rooms_own(world, way):
    ada = Member(synapse := OldServer(world).start(), "ada")
    ahead, behind = ada.room(), ada.room()
    synapse.copy_so_far(way)
    first = ada.say(behind)
    [(common,)] = synapse.sql("SELECT max(stream_ordering) FROM events")
    second, seen, unseen = ada.say(behind), ada.say(ahead), ada.say(ahead)
    synapse.sql("UPDATE events SET instance_name = 'second' WHERE room_id = %s", ahead)
    synapse.sql("INSERT INTO instance_map VALUES (7, 'second')")
    synapse.move()

    def nearest(room, direction):
        query = f"dir={direction}&limit=1&from=m{common}~7.{common + 2}_1_0_1_1_1_1_1_0_1"
        return ada.ok("GET", f"/rooms/{q(room)}/messages?{query}")["chunk"][0]["event_id"]

    assert [nearest(ahead, each) for each in "bf"] == [seen, unseen]
    assert [nearest(behind, each) for each in "bf"] == [first, second]


@both_ways
async def test_peers_hear_of_an_owed_ban_and_of_a_dropped_device(world, way):
    synapse = await asyncio.to_thread(OldServer(world).start)
    ada = await Client(target := Target.of(synapse)).register("ada", PASSWORD)
    dry = await Client(target).login("ada", PASSWORD)
    with Federation(world.authority.issue(), target) as federation:
        present, away = servers = [await federation.add_server() for _ in range(2)]
        for server in servers:
            room_id = await ada.create_room(room_version="11")
            await federation.link(server).join(room_id, server.user("pat"))
        await asyncio.to_thread(synapse.copy_so_far, way)
        synapse.sql(
            "INSERT INTO dehydrated_devices VALUES (%s, %s, '{}')", ada.user_id, dry.device_id
        )
        federation.kill(away)
        await ada.call("POST", "rooms", room_id, "ban", body={"user_id": away.user("pat")})
        await asyncio.to_thread(synapse.retire)
        await federation.revive(away)
        cairn = await asyncio.to_thread(synapse.yield_ports if way == "live" else synapse.standby)
        await asyncio.to_thread(cairn.must, "move", "start", "--from-synapse", synapse.config_file)
        await asyncio.to_thread(cairn.must, "move", "cutover", "--accept=dehydrated-devices")

        await eventually(
            lambda: any(e["content"].get("membership") == "ban" for e in away.pdus), 60
        )
        await eventually(
            lambda: any(e.get("deleted") for e in edus(present, "m.device_list_update")), 60
        )
        listed = (await ada.call("GET", "devices"))["devices"]
        assert [each["device_id"] for each in listed] == [ada.device_id]


def test_imported_bytes_stay_hidden_until_their_last_quarantine_is_lifted(world):
    ada = become_admin(synapse := OldServer(world).start(), "ada")
    (one, _), (other, _) = upload(ada, b"bad"), upload(ada, b"bad")
    ada.ok("POST", f"{ADMIN}/media/quarantine/{one}", {})
    synapse.move()
    ada.ok("POST", f"{ADMIN}/media/unquarantine/{other}", {})
    assert download(ada, other)[0] == 404
    ada.ok("POST", f"{ADMIN}/media/unquarantine/{one}", {})
    assert download(ada, other)[0] == 200
