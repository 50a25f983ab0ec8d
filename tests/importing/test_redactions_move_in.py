"""A redaction that Synapse applied stays applied, and resolution goes as it would have there."""

from tests.importing.test_accounts_move_in import ADMIN, become_admin
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import need, q, until
from tests.rigs.members import Member, text
from tests.rigs.moving_in import OldServer, both_ways


def redact(member, room, event_id):
    return member.ok("PUT", f"/rooms/{q(room)}/redact/{q(event_id)}/{q(event_id)}", {})["event_id"]


@both_ways
def test_a_redaction_holds_though_it_is_redacted_or_has_no_place(world, way):
    ada = Member(synapse := OldServer(world).start(), "ada")
    kept = ada.say(room := ada.room(version="10"), "kept")
    relation = {"m.relates_to": {"rel_type": "m.replace", "event_id": kept}}
    edit = ada.send(
        room, "m.room.message", text("*") | relation | {"m.new_content": text("regret")}
    )
    message = ada.say(room, "regret")
    synapse.copy_so_far(way)
    redact(ada, room, redact(ada, room, edit))
    placeless = redact(ada, room, message)
    ada.say(room)
    synapse.sql(
        f"""SET session_replication_role = replica;
        UPDATE events SET outlier = true WHERE event_id = '{placeless}'"""
    )

    cairn = synapse.move()
    for event_id in (edit, message):
        event = ada.ok("GET", f"/rooms/{q(room)}/event/{q(event_id)}")
        assert event["content"] == {} and event["unsigned"].get("redacted_because")
    assert "m.relations" not in ada.ok("GET", f"/rooms/{q(room)}/event/{q(kept)}")["unsigned"]
    cairn.must("verify")
    assert not tracebacks(cairn)


def test_a_fork_under_redacted_power_levels_resolves_as_on_a_peer(world):
    retries = {"destination_min_retry_interval": "1s", "destination_max_retry_interval": "1s"}
    synapse, peer = world.gated(OldServer(world)), world.gated(world.synapse(federation=retries))
    world.start()
    ada, bob, carol = (Member(synapse, name) for name in ("ada", "bob", "carol"))
    bob.join(room := ada.room(version="10", power_level_content_override={"invite": 50}))
    (pat := Member(peer, "pat")).join(room, synapse)
    pat.state(room)

    def exchange():
        for one, other in ((ada, pat), (pat, ada)):
            said = one.say(room)
            need(until(lambda other=other, said=said: other.sees(room, said), 90), "federation")

    redact(ada, room, ada.state_ids(room)["m.room.power_levels", ""])
    exchange()
    synapse.move()
    for gate in (synapse.gate, peer.gate):
        gate.rule = lambda request: 502
    bob.do(room, "invite", carol.id)
    pat.say(room, "meanwhile")
    synapse.gate.open()
    peer.gate.open()
    exchange()
    exchange()
    assert ada.state_ids(room) == pat.state_ids(room)


def test_a_room_that_was_deleted_and_joined_again_is_not_damaged(world):
    synapse, peer = OldServer(world), world.synapse()
    world.start()
    ada, pat = become_admin(synapse, "ada"), Member(peer, "pat")
    ada.join(room := pat.room(), peer)
    for number in range(3):
        topic = pat.put_state(room, "m.room.topic", {"topic": str(number)})
        need(until(lambda topic=topic: topic in ada.state_ids(room).values()), "federation")
    ada.ok("DELETE", f"{ADMIN}/rooms/{q(room)}", {"purge": True})
    ada.join(room, peer)
    state = ada.state_ids(room)
    synapse.move()
    assert ada.state_ids(room) == state
