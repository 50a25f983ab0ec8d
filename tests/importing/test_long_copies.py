"""A copy keeps to the budget, and goes on after any part of it is killed."""

import signal
import threading

from tests.importing.generated_history import GeneratedHistory
from tests.importing.test_one_signer import Talker
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import outcome_of, q, until
from tests.rigs.members import Member
from tests.rigs.moving_in import OldServer
from tests.rigs.servers import kill_group
from tests.rigs.web import JSON, Listener


class SilentServer(Listener):
    def respond(self, request):
        return 200, b'{"pdus":{}}', JSON


def synapse_with_history(world, room_count, events, body_bytes, whole_every=100, **shape):
    synapse = OldServer(world).start()
    ada = Member(synapse, "ada")
    room_ids = [ada.room() for _ in range(room_count)]
    synapse.retire()
    history = GeneratedHistory(synapse, room_ids, SilentServer(world).name, whole_every)
    return synapse, ada, history.add(events, body_bytes, **shape).rooms


def test_a_database_of_seven_times_the_budget_never_exceeds_it(world):
    budget_bytes, body_bytes, all_days = 20_000_000, 7000, 400
    shape = {"whole_every": 5, "join_every": 2, "days": all_days}
    synapse, ada, rooms = synapse_with_history(world, 3, 7000, body_bytes, **shape)
    assert sum(len(room.messages) for room in rooms) * body_bytes > budget_bytes
    assert synapse.sql("SELECT pg_database_size('postgres')")[0][0] > 7 * budget_bytes
    cairn = ada.server = synapse.start().standby("--budget", budget_bytes, takes_ports=False)
    check = "move", "check", "--from-synapse", synapse.config_file
    days = cairn.json(*check)["days_of_history"]
    settings = {"history.min_age": f"{all_days} days"}
    sparing = synapse.standby("--budget", budget_bytes, settings=settings, takes_ports=False)
    code, said = sparing.attempt(*check)
    assert code == 1 and "cannot be compacted yet" in said
    sparing.stop()
    sizes, is_done = [], threading.Event()

    def watch():
        while not is_done.wait(0.1):
            sizes.append(cairn.disk_bytes())

    threading.Thread(target=watch, daemon=True).start()
    world.cleanups.callback(is_done.set)
    cairn.must(
        "move",
        "start",
        "--from-synapse",
        synapse.config_file,
        "--synapse-url",
        synapse.client_url,
        timeout=500,
    )
    cairn.must("move", "cutover")
    assert budget_bytes / 3 < max(sizes) <= budget_bytes

    kept = 0
    for room in rooms:
        assert ada.state_ids(room.id) == room.state
        shown = [e["event_id"] for e in ada.history(room.id) if e["event_id"] in room.messages]
        assert shown and shown == room.messages[-len(shown) :]
        status, answer = ada.ask("GET", f"/rooms/{q(room.id)}/event/{q(room.messages[0])}")
        assert status == 404 and any("compacted" in key for key in answer)
        kept += len(shown)
        ada.say(room.id)
    kept_days = all_days * kept / sum(len(room.messages) for room in rooms)
    assert days / 2 <= kept_days <= 2 * (days + 1)
    cairn.must("verify")
    assert not tracebacks(cairn)


def test_the_copy_resumes_after_its_command_its_nodes_or_postgres_are_killed(world):
    synapse, ada, rooms = synapse_with_history(world, 6, 11_000, 50)
    cairn = ada.server = synapse.start().standby("--nodes", 3, "--budget", "5GB", takes_ports=False)
    start = "move", "start", "--from-synapse", synapse.config_file
    start += "--synapse-url", synapse.client_url
    talker = Talker(world, bob := Member(synapse, "bob"), bob.room())

    def copied():
        return cairn.json("move", "status", "--from-synapse", synapse.config_file)["copied_events"]

    def begin_and_await_progress():
        before, command = copied(), cairn.begin(*start, "--rate", "200KB")
        assert until(lambda: copied() > before or command.poll() is not None, 120)
        assert command.poll() is None, command.stdout.read()
        return command

    command = begin_and_await_progress()
    assert until(lambda: "a second, this stage has about" in cairn.must("move", "status"), 60)
    assert "Another cairn move" in cairn.attempt(*start)[1]
    kill_group(command)
    assert until(lambda: "not finished" in cairn.attempt("move", "cutover")[1])

    command = begin_and_await_progress()
    synapse.postgres.programs.stop(stop_signal=signal.SIGQUIT)
    code, said = outcome_of(command, 120)
    assert code == 1 and "Synapse's database failed" in said and "Traceback" not in said
    synapse.postgres.start(120)

    command = begin_and_await_progress()
    cairn.power_off()
    kill_group(command)
    cairn.up()

    command = cairn.begin(*start)
    cairn.kill(cairn.nodes()[0])
    code, said = outcome_of(command, 170)
    assert code == 0, said
    talker.stop()
    cairn.must("move", "cutover")
    bob.server = cairn
    assert talker.is_heard_once_by(bob)
    for room in rooms:
        assert ada.state_ids(room.id) == room.state
        history = ada.history(room.id)
        assert [e["event_id"] for e in history if "state_key" not in e] == room.messages
        assert [e["sender"] for e in history if e.get("state_key")] == [ada.id, *room.members]
    cairn.must("verify")
