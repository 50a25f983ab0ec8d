"""Beside a node of 0.5.0, this release changes nothing and says why."""

import socket
import threading
from contextlib import contextmanager, suppress
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from cairn.cluster.deployment import certificates
from cairn.cluster.deployment.home import Home
from tests.rigs.basics import until
from tests.rigs.machines import Machines
from tests.upgrade.test_rolling import files_of, refuse


@contextmanager
def old_node(cluster, name):
    """Shows a certificate as 0.5.0 made them, with only a common name, and answers no call."""
    home, host, name_of = Home(cluster.home(name)), cluster.host(name), certificates._name
    with patch.object(certificates, "_name", lambda common, *_: name_of(common)):
        credentials = certificates.issue(home, host, roster=home.read_charter().roster)
    tls = credentials.context(is_server=True)

    def serve():
        with suppress(OSError):
            while link := listener.accept()[0]:
                with suppress(OSError), link:
                    tls.wrap_socket(link, server_side=True).close()

    with socket.create_server((host, cluster.port)) as listener:
        (thread := threading.Thread(target=serve)).start()
        try:
            yield
        finally:
            listener.shutdown(socket.SHUT_RDWR)
            thread.join()


@pytest.mark.parametrize("command", ["node run --name a", "status", "backup --to {}/backups"])
def test_a_machine_that_is_upgraded_early_is_refused(world, command):
    cluster = Machines(world)
    home = Home(cluster.home("a"))
    home.write_charter(replace(home.read_charter(), format=5))
    files = files_of(cluster, "a")
    with old_node(cluster, "b"), old_node(cluster, "c"):
        said = refuse(cluster, "a", *(word.format(world.root) for word in command.split()))
    assert "A release before 0.6.0 is running on b, c." in said
    assert files_of(cluster, "a") == files


def test_a_node_that_was_left_behind_is_not_taken_for_dead(world):
    cluster = Machines(world)
    cluster.start("a")
    with old_node(cluster, "c"):
        assert until(lambda: any(node["up"] for node in cluster.status()["nodes"]), 90)
        problems = " ".join(cluster.status()["problems"])
    assert "c runs a release before 0.6.0" in problems
    assert "cairn node lost b" in problems
    assert "cairn node lost c" not in problems
