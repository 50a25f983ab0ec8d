"""A move from Synapse carries each bridge, and what it had yet to be sent."""

from tests.bridges.scripted import ScriptedBridge
from tests.rigs.basics import need, q, until
from tests.rigs.members import Member
from tests.rigs.moving_in import OldServer, both_ways


@both_ways
def test_unsent_transactions_follow_those_that_were_sent(world, way):
    bridge = ScriptedBridge(world, rate_limited=False, receive_ephemeral=True)
    bridge.server = synapse = OldServer(world, app_service_config_files=[str(bridge.file)]).start()
    ada, bob = Member(synapse, "ada"), bridge.puppet("bob")
    room, other = ada.room(), ada.room()
    bob.join(room)
    need(bob.ask("PUT", "/devices/PHONE", {})[0] == 201, "the device")
    bob.ok("PUT", f"/directory/list/appservice/net/{q(room)}", {"visibility": "public"})
    ada.say(room, "sent")
    bridge.awaits("sent")
    synapse.await_no_rows("application_services_txns")
    synapse.copy_so_far(way)

    bridge.stop_taking()
    tried = len(bridge.tries)
    ada.say(room, "answer lost")
    need(until(lambda: bridge.tries[tried:]), "a transaction")
    bridge.transactions.setdefault(*bridge.tries[tried])
    for number in range(20):
        ada.say(room, str(number))
        ada.say(other, "not for the bridge")
    ada.ok("PUT", f"/rooms/{q(room)}/redact/{q(ada.say(room, 'secret'))}/r", {})
    ada.ok("PUT", "/sendToDevice/a.b/1", {"messages": {bob.id: {"PHONE": {"key": 1}}}})
    ada.say(room, "last")
    # As if Synapse had stopped before it got to the last ones.
    synapse.await_no_rows(
        "events, appservice_stream_position p WHERE events.stream_ordering > p.stream_ordering"
    )
    synapse.sql("""UPDATE appservice_stream_position SET stream_ordering = stream_ordering - 9;
    UPDATE application_services_state SET to_device_stream_id = 1;
    DELETE FROM application_services_txns WHERE txn_id = (
        SELECT max(txn_id) FROM application_services_txns)""")

    bridge.server = ada.server = bob.server = synapse.move()
    bridge.take_again()
    bob.say(room, "moved")
    bridge.awaits("moved")
    assert bridge.lines() == ["sent", "answer lost", *map(str, range(20)), "last", "moved"]
    assert not bridge.repeats_differ()
    [message] = bridge.got("de.sorunome.msc2409.to_device")
    assert (message["to_device_id"], message["content"]) == ("PHONE", {"key": 1})
    listing = ada.ok("POST", "/publicRooms", {"third_party_instance_id": f"{bridge.id}|net"})
    assert [each["room_id"] for each in listing["chunk"]] == [room]
