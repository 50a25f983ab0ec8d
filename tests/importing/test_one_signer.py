"""While Synapse serves, a move loses and doubles no write, whatever dies at whichever step."""

import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import psycopg
import pytest

from cairn.importing import route
from cairn.importing.shard.ending import end_import
from cairn.importing.shard.phase import begin_import, call_in_run
from cairn.importing.synapse.fence import LONG_FENCE_S
from cairn.net.http.request import PATIENCE_S
from cairn.protocol.errors import MatrixError
from cairn.rooms.actions.listings import set_published
from tests.importing.test_commands_for_moving_in import (
    assert_refuses_to_start,
    refusal,
    routines_in,
)
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import outcome_of, q, until
from tests.rigs.local import LocalCluster
from tests.rigs.members import Member, text
from tests.rigs.moving_in import OldServer
from tests.rigs.servers import environment, kill_group
from tests.rigs.web import call, raw

PAUSING = """
import os, signal
from cairn.importing.taking_over import Takeover
step = getattr(Takeover, name := os.environ["STEP"])
async def pausing(self):
    print("paused", flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)
    await step(self)
setattr(Takeover, name, pausing)
"""


def cutover_paused_before(cairn, step):
    (folder := cairn.world.root / "pausing").mkdir(exist_ok=True)
    (folder / "sitecustomize.py").write_text(PAUSING)
    variables = environment() | {"PYTHONPATH": str(folder), "STEP": step}
    command = cairn.begin("move", "cutover", env=variables)
    lines = (line for line in command.stdout if not line.startswith(("Copying", "Cutting over")))
    assert (said := next(lines, "")) == "paused\n", said
    os.waitid(os.P_PID, command.pid, os.WSTOPPED)
    return command


class Talker:
    """Sends all the time, and tries each message again until it is acknowledged."""

    def __init__(self, world, member, room_id):
        self.member, self.room_id = member, room_id
        self.said, self.failures, self.waits_s = [], [], []
        self._is_done = threading.Event()
        self._work = world.cleanups.enter_context(ThreadPoolExecutor()).submit(self._talk)
        world.cleanups.callback(self._is_done.set)

    def _talk(self):
        for number in itertools.takewhile(
            lambda _: not self._is_done.wait(0.02), itertools.count()
        ):
            began_s, path = (
                time.monotonic(),
                f"/rooms/{q(self.room_id)}/send/m.room.message/t{number}",
            )
            status, reply = self.member.once("PUT", path, text("talk"))
            if status != 200:
                self.failures.append((status, reply))
                reply = self.member.ok("PUT", path, text("talk"))
            self.said.append(reply["event_id"])
            self.waits_s.append(time.monotonic() - began_s)

    def await_more(self):
        count = len(self.said)
        assert until(lambda: len(self.said) > count + 2, 60, 0.05)

    def stop(self):
        self.await_more()
        self._is_done.set()
        self._work.result()

    def is_heard_once_by(self, member):
        events = (e for e in member.history(self.room_id) if e["sender"] == self.member.id)
        return [e["event_id"] for e in events if e["content"].get("body") == "talk"] == self.said


def has_key(cairn):
    return (cairn.data / "secrets" / "signing.key").exists()


def test_a_rehearsal_and_a_cutover_fail_no_request_of_a_member_or_a_peer(world):
    synapse, peer = world.gated(OldServer(world)), world.gated(world.synapse())
    world.start()
    ada, pat = Member(synapse, "ada"), Member(peer, "pat")
    pat.join(room_id := ada.room(), synapse)
    ada.server = cairn = synapse.begin_live_move()
    synapse.gate.target, began = cairn.port, time.time()
    talkers = [Talker(world, member, room_id) for member in (ada, pat)]
    assert raw(cairn.port, "GET", "/ready", None, {})[0] == 200
    assert call(cairn.port, "GET", "/_matrix/../_synapse/metrics")[1]["errcode"] == "M_UNRECOGNIZED"

    made = [room_id]
    for argv in (["--rehearse"], []):
        assert not has_key(cairn)
        command = cairn.begin("move", "cutover", *argv)
        while command.poll() is None:  # It takes Synapse several transactions, and has no ID.
            status, reply = ada.ask("POST", "/createRoom", {"name": "whole"})
            assert status == 200, reply
            made.append(reply["room_id"])
        code, said = outcome_of(command, 10)
        assert code == 0 and "Writes waited" in said, said
    for talker in talkers:
        talker.stop()

    assert sorted(ada.ok("GET", "/joined_rooms")["joined_rooms"]) == sorted(made)
    for talker, member in itertools.product(talkers, (ada, pat)):
        assert not talker.failures
        assert until(partial(talker.is_heard_once_by, member), 60)
    assert {each.status for each in synapse.gate.sends(began)} <= {200, None}
    assert not synapse.sql("SELECT FROM events WHERE event_id = %s", talkers[0].said[-1])
    path = f"/rooms/{q(room_id)}/send/m.room.message/late"
    assert ada.ask("PUT", path, text("hi"), at=synapse)[0] == 500
    assert "final" in refusal(cairn, "abort", "--from-synapse", synapse.config_file)
    synapse.stop()
    assert_refuses_to_start(synapse)
    cairn.must("verify")
    assert not tracebacks(cairn)


def test_a_fault_before_the_decision_leaves_synapse_serving_and_one_after_it_cairn(world):
    ada = Member(synapse := OldServer(world).start(), "ada")
    ada.server = cairn = synapse.begin_live_move("--nodes", 3, "--budget", "5GB")
    talker = Talker(world, ada, ada.room())

    def crash_postgres():
        synapse.postgres.programs.stop(stop_signal=signal.SIGQUIT)
        synapse.postgres.start(120)

    def crash_cairn():
        cairn.power_off()
        cairn.up()

    def crash_synapse():
        synapse.programs.stop(0, signal.SIGKILL)
        synapse.start()

    kill_group(cutover_paused_before(cairn, "copy_last_changes"))
    talker.await_more()
    assert ada.ask("POST", "/createRoom", {})[0] == 200
    # A command that is paused is like one whose link is cut.
    for fault in (lambda: None, crash_postgres):
        command = cutover_paused_before(cairn, "decide")
        fault()
        talker.await_more()
        command.send_signal(signal.SIGCONT)
        code, said = outcome_of(command, 120)
        assert code == 1 and "Traceback" not in said and not has_key(cairn), said
    command = cutover_paused_before(cairn, "put_up_fence")
    crash_synapse()
    kill_group(command)
    talker.await_more()

    command = cutover_paused_before(cairn, "end_import")
    assert cairn.json("move", "status")["phase"] == "handed over"
    crash_cairn()
    kill_group(command)
    talker.stop()
    assert has_key(cairn) and talker.is_heard_once_by(ada)
    cairn.must("verify")


def test_an_abort_at_each_phase_leaves_a_running_synapse_as_it_was(world):
    ada = Member(synapse := OldServer(world).start(), "ada")
    synapse.await_no_rows("background_updates")

    def schema():
        tables = "SELECT relname, relacl FROM pg_class ORDER BY 1"
        return routines_in(synapse), synapse.sql(tables), synapse.sql("TABLE schema_compat_version")

    before, talker = schema(), Talker(world, ada, ada.room())
    first = synapse.standby(takes_ports=False)
    start = "start", "--from-synapse", synapse.config_file, "--synapse-url"
    for url in ("ftp://127.0.0.1", f"{synapse.client_url}/_matrix", "127.0.0.1"):
        assert "does not answer" in refusal(first, *start, url)
    command = first.begin("move", *start, synapse.client_url, "--rate", "100B")
    assert until(lambda: first.json("move", "status", *start[1:3])["phase"] == "copying", 120)
    kill_group(command)
    first.must("move", "abort", *start[1:3])
    assert schema() == before

    ada.server = second = synapse.begin_live_move()
    kill_group(cutover_paused_before(second, "decide"))
    with pytest.raises(psycopg.Error, match="Nothing can be purged"):
        synapse.sql("TRUNCATE device_inbox")
    synapse.sql("ALTER TABLE devices DISABLE TRIGGER USER")
    assert "triggers were dropped or disabled" in refusal(second, "cutover")
    synapse.sql("ALTER TABLE devices ENABLE TRIGGER USER")
    assert "triggers were dropped or disabled" in refusal(second, "cutover")
    second.must("move", "abort")
    assert schema() == before and "was aborted" in refusal(second, "cutover")
    talker.await_more()

    ada.server = third = synapse.begin_live_move()
    synapse.sql("INSERT INTO user_external_ids VALUES ('oidc', 'ada', %s)", ada.id)
    assert "--accept sso" in refusal(third, "cutover")
    third.must("move", "cutover", "--accept", "sso")
    talker.stop()
    assert not talker.failures and talker.is_heard_once_by(ada)


def test_writes_are_held_through_a_forced_cutover_with_a_long_pause():
    assert route.DRAIN_S + LONG_FENCE_S < route.LONGEST_HOLD_S < PATIENCE_S


async def test_shards_take_writes_only_from_the_latest_command_and_none_after_the_end(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        arguments = bytes(set_published.encode_arguments(("!room:example.org", True), {}))

        def write(run):
            return local.cluster.call(call_in_run, 0, run, set_published.name, arguments)

        for run in (1, 2, 1):
            await local.cluster.call(begin_import, 0, run, 0)
        await write(2)
        with pytest.raises(MatrixError, match="has taken over"):
            await write(1)
        await local.cluster.call(end_import, 0)
        await local.cluster.call(begin_import, 0, 3, 0)
        with pytest.raises(MatrixError, match="No move"):
            await write(3)


def test_the_reported_wait_includes_the_time_before_the_fence(world):
    Member(synapse := OldServer(world).start(), "ada").room()
    command = cutover_paused_before(synapse.begin_live_move(), "put_up_fence")
    time.sleep(held_s := 3)  # A slow step, during which the fronts hold writes.
    command.send_signal(signal.SIGCONT)
    code, said = outcome_of(command, 120)
    assert code == 0 and float(said.split("Writes waited for ")[1].split()[0]) >= held_s, said
