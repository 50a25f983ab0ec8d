"""Fixtures for running Cairn clusters. They need a session-wide `authority` fixture."""

import contextlib
import shutil

import pytest

from sim.servers.cairn import Cairn


@contextlib.contextmanager
def running_cairn(directory, authority, *, nodes=1, settings=None, **options):
    """Few workers, since many clusters run at once, yet always more than one of each kind."""
    each = "2" if nodes == 1 else "1"
    settings = {"processes.fronts": each, "processes.shard_workers": each, **(settings or {})}
    settings.setdefault("federation.notaries", "[]")  # Many tests' rooms have vanished servers.
    server = Cairn(directory, authority, nodes=nodes, settings=settings, **options)
    try:
        with server:
            yield server
    finally:
        # Each member of etcd leaves 128 MB behind. Process logs stay, to explain a failure.
        for log in server.data.glob("nodes/*/log/etcd"):
            shutil.rmtree(log, ignore_errors=True)


@pytest.fixture(scope="module")
def cairn(tmp_path_factory, authority):
    """One server for a file of tests: use fresh users and rooms, and never stop it."""
    with running_cairn(tmp_path_factory.mktemp("cairn"), authority) as server:
        yield server


@pytest.fixture
def start_cairn(tmp_path_factory, authority):
    """Starts fresh clusters, which end with the test. Takes the options of `Cairn`."""
    with contextlib.ExitStack() as running:

        def start(**options):
            directory = tmp_path_factory.mktemp("cairn")
            return running.enter_context(running_cairn(directory, authority, **options))

        yield start
