"""One `cairn status --watch` follows a server through a stop and a start."""

import json

import psutil

from tests.rigs.basics import until


def test_it_reports_a_stop_and_a_start_and_keeps_no_files_open(world):
    server = world.cairn().start()
    watch = server.begin("status", "--json", "--watch")
    reports = map(json.loads, watch.stdout)
    assert next(each for each in reports if each["ready"]).keys() == server.status().keys()
    server.stop()
    assert next(each for each in reports if "No node is running." in each["problems"])
    files = psutil.Process(watch.pid).num_fds()
    server.start()
    assert next(each for each in reports if each["healthy"])
    assert until(lambda: psutil.Process(watch.pid).num_fds() <= files)


def test_without_a_cluster_it_says_so_and_ends(world):
    code, said = world.blank().attempt("status", "--watch")
    assert code == 1
    assert said.startswith("Error:")
