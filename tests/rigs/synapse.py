"""Fixtures for real Synapse servers. They need a session-wide `authority` fixture."""

import contextlib

import pytest

from sim.servers.synapse import Synapse


@pytest.fixture(scope="session")
def synapse(tmp_path_factory, authority):
    """One Synapse for the whole session: use fresh users and rooms, and never stop it."""
    with Synapse(tmp_path_factory.mktemp("synapse"), authority) as server:
        yield server


@pytest.fixture
def start_synapse(tmp_path_factory, authority):
    """Starts fresh Synapses, which end with the test. Takes the options of `Synapse`."""
    with contextlib.ExitStack() as running:

        def start(**options):
            directory = tmp_path_factory.mktemp("synapse")
            return running.enter_context(Synapse(directory, authority, **options))

        yield start
