"""The pytest plugin that measures tests, schedules by that, and adds `--quick` and `--changed`."""

import contextlib
import gc
import os
import shlex
import sys
import time

import psutil
import pytest

from cairn.runtime.cores import usable_cores
from sim.servers.processes import descendants
from tests.runner import reaper
from tests.runner.changed import changed_files, near_tests
from tests.runner.costs import LEAST_CORES, LONGEST_NAME, RECORDED, Cost, Costs, file_of, quickest
from tests.runner.scheduler import CoreScheduling

QUICK_S = 150.0
"""Starting the workers and collecting the tests bring this to about three minutes."""

_SHARED_S = pytest.StashKey[float]()
_IS_PLANNED = pytest.StashKey[bool]()
_NEAR_TESTS = pytest.StashKey[set[str]]()
_measured = Costs()


def pytest_addoption(parser):
    parser.addoption(
        "--quick", action="store_true", help="run the quickest tests, for about three minutes"
    )
    parser.addoption("--changed", action="store_true", help="run the tests near what has changed")
    parser.addoption("--since", default="main", help="the commit that --changed compares with")
    parser.addoption("--cores", type=int, default=usable_cores(), help="cores to plan for")
    parser.addoption(
        "--record", action="store_true", help="save the tests' costs in tests/runner/costs.tsv"
    )


def pytest_configure(config):
    """The search for `--changed` is done once, and the workers are sent its result."""
    if hasattr(config, "workerinput"):
        config.stash[_NEAR_TESTS] = config.workerinput["near_tests"]
    elif config.getoption("--changed"):
        root = config.rootpath
        found = near_tests(root, changed_files(root, config.getoption("--since")))
        config.stash[_NEAR_TESTS] = {str(root / test) for each in found.values() for test in each}
        for file in sorted(file for file, tests in found.items() if not tests):
            print(f"No test was found near {file}.")


def pytest_configure_node(node):
    node.workerinput["near_tests"] = node.config.stash.get(_NEAR_TESTS, set())


def pytest_ignore_collect(collection_path, config):
    if config.getoption("--changed") and collection_path.suffix == ".py":
        return str(collection_path) not in config.stash[_NEAR_TESTS] or None
    return None


def pytest_collection_modifyitems(config, items):
    if config.getoption("--quick"):
        tests = [item.nodeid for item in items]
        chosen = quickest(tests, Costs.read(RECORDED), config.getoption("--cores"), QUICK_S)
        config.hook.pytest_deselected(items=[item for item in items if item.nodeid not in chosen])
        items[:] = [item for item in items if item.nodeid in chosen]


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """What is collected lasts to the end, and each full collection of garbage would walk it all."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.enable()


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers(config):
    config.stash[_IS_PLANNED] = True
    return max(1, int(config.getoption("--cores") / LEAST_CORES))


def pytest_xdist_setupnodes(specs):
    for spec in specs:
        spec.python = shlex.join([sys.executable, "-I", "-S", reaper.__file__])


def pytest_xdist_make_scheduler(config, log):
    """Only for `-n auto`. With `-n 2`, two tests run at once whatever they need."""
    if _IS_PLANNED not in config.stash:
        return None
    return CoreScheduling(config, log, Costs.read(RECORDED), config.getoption("--cores"))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup(item):
    item.config.stash[_SHARED_S] = 0.0
    item.began = time.perf_counter(), _cpu_s(item.config)
    return (yield)


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(fixturedef, request):
    began = time.perf_counter()
    try:
        return (yield)
    finally:
        if fixturedef.scope != "function":
            request.config.stash[_SHARED_S] += time.perf_counter() - began


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    report = yield
    item.has_failed = report.failed or getattr(item, "has_failed", False)
    if call.when == "teardown" and not item.has_failed:
        cpu_s = max(0.0, _cpu_s(item.config) - item.began[1])
        seconds = time.perf_counter() - item.began[0]
        shared_s = item.config.stash[_SHARED_S]
        report.cost = (max(0.0, seconds - shared_s), shared_s, cpu_s / seconds)
    return report


def pytest_runtest_logreport(report):
    if hasattr(report, "cost"):
        _measured[report.nodeid[:LONGEST_NAME]] = Cost(*report.cost)


def pytest_sessionfinish(session):
    """Without `--record`, the new table goes to pytest's cache, from where it can be copied."""
    config = session.config
    if _measured and not hasattr(config, "workerinput") and hasattr(config, "cache"):
        kept = {test: cost for test, cost in Costs.read(RECORDED).items() if _exists(config, test)}
        latest = config.cache.mkdir("runner") / RECORDED.name
        Costs(kept | _measured).write(RECORDED if config.getoption("--record") else latest)


def _exists(config, test):
    file = config.rootpath / file_of(test)
    return file.exists() and test.partition("[")[0].rpartition("::")[2] in file.read_text()


def _cpu_s(config):
    """Of this process and its descendants. Only a worker has a reaper, to count the orphans."""
    total = sum(os.times()[2:4]) + time.process_time()
    if hasattr(config, "workerinput"):
        total += sum(psutil.Process(os.getppid()).cpu_times()[2:4])
    with contextlib.suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)  # Listing children is slow.
        for process in descendants([os.getpid()]):
            with contextlib.suppress(psutil.Error):
                total += sum(process.cpu_times()[:4])
    return total
