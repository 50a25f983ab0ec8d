"""A backlog of changes leaves the queue step by step, whatever dies or commits late."""

import re
import signal

import psycopg

from tests.importing.generated_history import GeneratedHistory
from tests.importing.test_long_copies import SilentServer
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import outcome_of, until
from tests.rigs.members import Member
from tests.rigs.moving_in import OldServer
from tests.rigs.servers import kill_group

INDEX = "cairn_move_changes_by_position"
SHORT_WINDOWS = """
import sys
if "move" in sys.orig_argv or "importing.readers" in sys.orig_argv[-1]:
    from cairn.importing.synapse import catching_up, history
    catching_up.WINDOW_EVENTS, catching_up.CHANGES_PER_SCAN = 50, 500
    history.EVENTS_PER_READER = 300
"""


def test_catching_up_keeps_what_it_has_done_and_finds_what_commits_late(world, monkeypatch):
    synapse = OldServer(world).start()
    ada, elsewhere = Member(synapse, "ada"), SilentServer(world).name
    slow_id, *room_ids = (ada.room() for _ in range(4))
    cairn = ada.server = synapse.begin_live_move("--nodes", 3, "--budget", "5GB")
    synapse.retire()
    [slow] = GeneratedHistory(synapse, [slow_id], elsewhere).add(120, 50).rooms
    hidden = synapse.sql("DELETE FROM cairn_move_changes WHERE key = %s RETURNING *", slow_id)
    rooms = GeneratedHistory(synapse, room_ids, elsewhere).add(2000, 50).rooms
    (world.root / "sitecustomize.py").write_text(SHORT_WINDOWS)
    monkeypatch.setenv("PYTHONPATH", str(world.root))

    def queued():
        query = "SELECT count(*) FROM cairn_move_changes WHERE part = 'events' AND key <> %s"
        return synapse.sql(query, slow_id)[0][0]

    def begin_and_await_progress():
        before, command = queued(), cairn.begin("move", "start", "--rate", "50KB")
        assert until(lambda: queued() < before or command.poll() is not None, 120)
        assert command.poll() is None, command.stdout.read()
        return command

    synapse.sql(f"DROP INDEX {INDEX}")  # As 0.7.0 made the queue.
    kill_group(begin_and_await_progress())
    # As if the command had died while it built the index.
    synapse.sql(f"UPDATE pg_index SET indisvalid = false WHERE indexrelid = '{INDEX}'::regclass")
    command = begin_and_await_progress()
    is_valid = f"SELECT 1 FROM pg_index WHERE indexrelid = to_regclass('{INDEX}') AND indisvalid"
    assert until(lambda: synapse.sql(is_valid), 120)
    assert until(lambda: "a second, this stage has about" in cairn.must("move", "status"), 60)
    synapse.postgres.programs.stop(stop_signal=signal.SIGQUIT)
    code, said = outcome_of(command, 120)
    assert code == 1 and "Synapse's database failed" in said and "Traceback" not in said
    synapse.postgres.start(120)

    with psycopg.connect(synapse.postgres.url) as late:  # With lower positions than those taken.
        late.cursor().executemany("INSERT INTO cairn_move_changes VALUES (%s, %s, %s)", hidden)
        command = begin_and_await_progress()
    query = "SELECT 1 FROM cairn_move_changes WHERE part = 'events' AND key = %s"
    assert until(lambda: not synapse.sql(query, slow_id), 120) and queued()
    kill_group(command)

    command = cairn.begin("move", "start")
    cairn.kill(cairn.nodes()[0])
    code, said = outcome_of(command, 170)
    assert code == 0, said
    for done, total in re.findall(r"([0-9,]+) of ([0-9,]+)", said):
        assert int(done.replace(",", "")) <= int(total.replace(",", ""))
    assert cairn.json("move", "status")["changes"] == 0 and "Everything is copied" in said
    cairn.must("move", "cutover")
    for room in (slow, *rooms):
        assert ada.state_ids(room.id) == room.state
        history = ada.history(room.id)
        assert [e["event_id"] for e in history if "state_key" not in e] == room.messages
        assert [e["sender"] for e in history if e.get("state_key")] == [ada.id, *room.members]
    cairn.must("verify")
    assert not tracebacks(cairn)
