"""Rooms move whole from a database that tools have rewritten, or that Synapse left half done."""

import asyncio
import random

from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from tests.importing.test_rooms_move_in import MEMBER, MESSAGE, seen_by, seen_by_server
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import need, q, until
from tests.rigs.members import Member, text
from tests.rigs.moving_in import OldServer

SMALL_WINDOWS = """
from cairn.importing.synapse import database
database.ROWS_PER_PAGE = 3
from cairn.importing.synapse import history
history.WINDOW_EVENTS = 7
from cairn.importing import readers
readers.count_readers = lambda *_: 2
async def read_few_events(*args, read_events=history.read_events, **values):
    assert len(events := await read_events(*args, **values)) <= 2 * history.WINDOW_EVENTS
    return events
history.read_events = read_few_events
"""


def rebase_state_groups(synapse, chance):
    """As a state compressor does: each becomes a delta on any earlier one whose keys it has."""
    bases, states = dict(synapse.sql("SELECT * FROM state_group_edges")), {}
    own_rows = "FROM state_groups_state WHERE state_group = %s"
    synapse.sql("DELETE FROM state_group_edges")
    for group, room_id in synapse.sql("SELECT id, room_id FROM state_groups ORDER BY id"):
        rows = synapse.sql(f"DELETE {own_rows} RETURNING type, state_key, event_id", group)
        earlier = states.setdefault(room_id, {None: {}})
        state = earlier[bases.get(group)] | {(kind, key): event_id for kind, key, event_id in rows}
        base = chance.choice([each for each in earlier if earlier[each].keys() <= state.keys()])
        earlier[group] = state
        if base:
            synapse.sql("INSERT INTO state_group_edges VALUES (%s, %s)", group, base)
        for key, event_id in state.items() - earlier[base].items():
            row = group, room_id, *key, event_id
            synapse.sql("INSERT INTO state_groups_state VALUES (%s, %s, %s, %s, %s)", *row)


async def test_racing_rooms_with_compressed_state_move_in_small_windows(world, monkeypatch):
    synapse, chance = await asyncio.to_thread(OldServer(world).start), random.Random(1)
    ada = await Client(target := Target.of(synapse)).register("ada")
    with Federation(world.authority.issue(), target) as federation:
        link = federation.link(remote := await federation.add_server())
        users, rooms = [remote.user(f"racer{number}") for number in range(4)], []

        def any_event(room):
            user, membership = chance.choice(users[1:]), chance.choice(("join", "join", "leave"))
            content = {"membership": membership, "displayname": str(chance.random())}
            if chance.random() < 0.3:
                return room.build(remote.signer, users[0], MESSAGE, text(content["displayname"]))
            return room.build(remote.signer, user, MEMBER, content, state_key=user)

        for version in ("10", "12"):
            room_id = await ada.create_room(room_version=version)
            rooms.append([await link.join(room_id, user) for user in users][-1])
        for room in rooms * 15:
            await link.send(racing := [any_event(room) for _ in range(chance.randint(1, 4))])
            for event in racing:
                room.publish(event)
        await asyncio.to_thread(synapse.await_no_rows, "federation_inbound_events_staging")
        before = [(await seen_by(ada, room.id), await seen_by_server(link, room)) for room in rooms]

        await asyncio.to_thread(synapse.retire)
        await asyncio.to_thread(rebase_state_groups, synapse, chance)
        cairn = await asyncio.to_thread(synapse.standby)
        (world.root / "sitecustomize.py").write_text(SMALL_WINDOWS)
        monkeypatch.setenv("PYTHONPATH", str(world.root))
        await asyncio.to_thread(cairn.must, "move", "start", "--from-synapse", synapse.config_file)
        await asyncio.to_thread(cairn.must, "move", "cutover")
        for room, (view, old_answers) in zip(rooms, before, strict=True):
            assert await seen_by(ada, room.id) == view
            answers = await seen_by_server(link, room)
            assert len(old_answers) > 20
            assert {event_id: answers.get(event_id) for event_id in old_answers} == old_answers
    await asyncio.to_thread(cairn.must, "verify")
    assert not tracebacks(cairn)


def test_a_partial_join_blocks_the_move_until_it_is_left(world):
    synapse, peer = OldServer(world), world.gated(world.synapse())
    world.start()
    ada, pat = Member(synapse, "ada"), Member(peer, "pat")
    room_id = pat.room(name="Named, so that no member is sent as a hero")
    peer.gate.rule = lambda request: 404 if "/v1/state" in request.path else None
    ada.join(room_id, peer)
    trial = synapse.standby(takes_ports=False)
    code, said = trial.attempt("move", "check", "--from-synapse", synapse.config_file)
    assert code == 1 and room_id in said
    trial.stop()

    ada.do(room_id, "leave")
    need(until(lambda: pat.membership(room_id, ada.id) == "leave"), "the leave")
    cairn = synapse.move()
    peer.gate.open()
    ada.join(room_id, peer)
    assert ada.state_ids(room_id) == pat.state_ids(room_id)
    cairn.must("verify")


def test_rooms_need_no_history_of_their_current_state_and_no_censored_text(world):
    ada = Member(synapse := OldServer(world).start(), "ada")
    kept, left = ada.room(), ada.room()
    censored = ada.say(kept, "regret")
    ada.ok("PUT", f"/rooms/{q(kept)}/redact/{q(censored)}/undo", {})
    ada.do(left, "leave")
    state = ada.state_ids(kept)
    synapse.retire()
    emptied = "jsonb_set(json::jsonb, '{content}', '{}')"
    synapse.sql(f"UPDATE event_json SET json = {emptied} WHERE event_id = %s", censored)
    synapse.sql("UPDATE redactions SET have_censored = true")
    synapse.sql("DELETE FROM current_state_delta_stream WHERE room_id = %s", kept)
    synapse.sql("DELETE FROM current_state_delta_stream WHERE prev_event_id IS NOT NULL")

    cairn = synapse.move()
    assert ada.ok("GET", "/joined_rooms")["joined_rooms"] == [kept]
    assert ada.ask("PUT", f"/rooms/{q(left)}/send/m.room.message/late", text("hi"))[0] == 403
    assert ada.state_ids(kept) == state
    event = ada.ok("GET", f"/rooms/{q(kept)}/event/{q(censored)}")
    assert event["content"] == {} and event["unsigned"]["redacted_because"]
    cairn.must("verify")
    assert not tracebacks(cairn)
