"""The scheduler runs every test once, the longest first, and never promises a core twice."""

import heapq
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from sim.servers.processes import environment
from tests.runner.costs import HEADROOM, LEAST_CORES, TRIAL_HEADROOM, Cost, Costs, batches, quickest
from tests.runner.scheduler import CoreScheduling


class Worker:
    """As pytest-xdist's does, it holds its last test back until it is told to shut down."""

    def __init__(self):
        self.queue, self.shutting_down, self.test = [], False, None

    def send_runtest_some(self, indexes):
        self.queue += indexes

    def shutdown(self):
        self.shutting_down = True


def simulate(tests, costs, cores):
    """The tests in order of starting, the time taken, and the most cores in use at once."""
    workers = [Worker() for _ in range(max(1, int(cores / LEAST_CORES)))]
    config = SimpleNamespace(getvalue=lambda _: ["popen"] * len(workers), getoption={}.get)
    scheduler = CoreScheduling(config, SimpleNamespace(loadsched=print), costs, cores)
    for worker in workers:
        worker.gateway = SimpleNamespace(id="")
        scheduler.add_node(worker)
        scheduler.add_node_collection(worker, tests)
    scheduler.schedule()
    started, ends, now, peak = [], [], 0.0, 0.0
    while True:
        for number, worker in enumerate(workers):
            if worker.test is None and len(worker.queue) + worker.shutting_down > 1:
                started.append(tests[index := worker.queue.pop(0)])
                worker.test = costs.of(started[-1])
                heapq.heappush(
                    ends, (now + worker.test.seconds + worker.test.shared_s, number, index)
                )
        if not ends:
            assert scheduler.tests_finished
            return started, now, peak
        peak = max(peak, sum(worker.test.cores for worker in workers if worker.test))
        now, number, index = heapq.heappop(ends)
        workers[number].test = None
        scheduler.mark_test_complete(workers[number], index)


@pytest.fixture
def costs():
    chance, found = random.Random(1), Costs()
    for file in range(200):
        seconds, cores = chance.choice([0.1, 0.1, 1, 5, 20, 200]), chance.choice([0.2, 1, 1, 4])
        for test in range(chance.randint(1, 6)):
            found[f"{file}.py::{test}"] = Cost(seconds * chance.uniform(0.5, 1.5), 0, cores)
    return found


@pytest.mark.parametrize("cores", [1, 2, 8, 32])
def test_every_test_runs_once_within_the_cores(costs, cores):
    started, _, peak = simulate(list(costs), costs, cores)
    assert sorted(started) == sorted(costs)
    assert started[0] == max(costs, key=costs.get)
    assert peak <= max(4, cores / HEADROOM)


def test_trials_start_first_and_with_more_headroom(costs):
    costs[trial := "tests/faults/test_a.py::test_trial"] = Cost(30, 0, 2)
    assert simulate(list(costs), costs, 32)[0][0] == trial
    assert costs.batch([trial], 32).cores == 2 * TRIAL_HEADROOM


def test_a_batch_is_charged_for_one_start_of_its_servers():
    costs = Costs({f"a.py::{number}": Cost(1, 4, 2) for number in range(20)})
    ((_, seconds, cores),) = batches(list(costs), costs, 32)
    assert (seconds, cores) == (24, 2 * HEADROOM)


def test_unmeasured_tests_share_their_files_servers():
    assert len(batches(["a.py::1", "a.py::2"], Costs(), 32)) == 1


KILLS_ITS_SERVER = """
import os, psutil, signal, subprocess, sys, time

WORK = "import os, time\\nwhile time.process_time() < 1: pass\\nprint(os.getpid())\\ninput()"

def test_it():
    command = ["sh", "-c", '"$0" -uc "$1"; true', sys.executable, WORK]
    with subprocess.Popen(command, stdin=-1, stdout=-1, start_new_session=True) as server:
        worker = int(server.stdout.readline())
        server.kill()
        server.wait()
        os.kill(worker, signal.SIGKILL)
    while psutil.pid_exists(worker):
        time.sleep(0.01)
"""


def test_the_work_of_a_killed_server_is_counted(tmp_path):
    (tmp_path / "test_a.py").write_text(KILLS_ITS_SERVER)
    command = [sys.executable, "-m", "pytest", "-p", "tests.runner.plugin", "-n1"]
    variables = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])}
    subprocess.run(command, cwd=tmp_path, env=variables, check=True)
    cost = Costs.read(tmp_path / ".pytest_cache/d/runner/costs.tsv")["test_a.py::test_it"]
    assert (cost.cores + 0.005) * cost.seconds > 0.9  # The table's figures are rounded.


def test_few_cores_stand_idle(costs):
    work = sum(cost.seconds * max(LEAST_CORES, HEADROOM * cost.cores) for cost in costs.values())
    assert simulate(list(costs), costs, 32)[1] < 1.25 * work / 32


@pytest.mark.parametrize("cores", [2, 32])
def test_the_quick_tests_fit_their_time(costs, cores):
    chosen = quickest(list(costs), costs, cores, 150)
    assert 100 < simulate([test for test in costs if test in chosen], costs, cores)[1] < 180


def test_a_dying_worker_fails_its_test_and_loses_no_other(tmp_path):
    for file in "abcd":
        second = "os._exit(1)" if file == "b" else "pass"
        text = f"import os\ndef test_1(): pass\ndef test_2(): {second}\ndef test_3(): pass\n"
        (tmp_path / f"test_{file}.py").write_text(text)
    command = [sys.executable, "-m", "pytest", "-p", "tests.runner.plugin", "-nauto", "--cores=3"]
    variables = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])}
    run = subprocess.run(command, cwd=tmp_path, env=variables, capture_output=True, text=True)
    assert "1 failed, 11 passed" in run.stdout
    assert "FAILED test_b.py::test_2" in run.stdout


def test_servers_are_given_the_etcd_on_the_path(tmp_path, monkeypatch):
    (tmp_path / "etcd").touch(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    assert shutil.which("etcd", path=environment()["PATH"]) == str(tmp_path / "etcd")
