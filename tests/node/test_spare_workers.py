"""Nodes start spare shard workers under load and stop them afterwards, without flapping."""

import random

import pytest

from cairn.cluster.directory import LoadReport, Seat, View, WorkerInfo
from cairn.node.spare_workers import SpareWorkers

SHARDS, JOINING_S = 48, 3


class Nodes:
    """Each has one spare. Shards are dealt out evenly, and a second passes in each step."""

    def __init__(self, count=12):
        self.rules = {f"n{number}": SpareWorkers(f"n{number}") for number in range(count)}
        self.idle = dict.fromkeys(self.rules, 1.5)
        self.starved = set()
        self.spares_join_at, self.now, self.changes = {}, 0, 0

    def view(self, work):
        names = [f"{node}/shard0" for node in self.rules]
        names += [f"{node}/shard1" for node, at in self.spares_join_at.items() if at <= self.now]
        plan, workers = [Seat(names[index % len(names)]) for index in range(SHARDS)], {}
        for name in names:
            node = name.partition("/")[0]
            held = {index: work(index) for index, seat in enumerate(plan) if seat.owner == name}
            is_starved = node in self.starved
            load = LoadReport(1.0, held, is_starved=is_starved, idle_cores=self.idle[node])
            serving = dict.fromkeys(held, 0)
            workers[name] = WorkerInfo(
                name, node, "", "", "", 99, 1, is_starved, [], serving, [], load=load
            )
        return View(workers, plan)

    def run(self, seconds, work):
        for self.now in range(self.now + 1, self.now + 1 + seconds):  # noqa: B020
            view = self.view(work)
            for node, rule in self.rules.items():
                change, has_spare = rule.change(view, self.now), node in self.spares_join_at
                if change > 0 and not has_spare:
                    self.spares_join_at[node] = self.now + JOINING_S
                    self.changes += 1
                elif change < 0 and has_spare:
                    del self.spares_join_at[node]
                    self.changes += 1
        return len(self.view(work).workers)


def evenly(cores):
    return lambda _: cores / SHARDS


@pytest.mark.parametrize(("cores", "workers"), [(0, 12), (6.2, 12), (7.3, 14), (8.7, 16), (30, 24)])
def test_the_count_follows_the_load_and_falls_again(cores, workers):
    nodes = Nodes()
    assert nodes.run(30, evenly(cores)) == nodes.run(600, evenly(cores)) == workers
    assert nodes.run(120, evenly(3)) == 12


@pytest.mark.parametrize("cores", [4.5, 5, 6.2, 6.6, 7.3, 8.7])
def test_noise_stops_no_worker_that_it_started(cores):
    nodes, chance = Nodes(), random.Random(1)
    for _ in range(100):
        workers = nodes.run(30, evenly(cores * chance.uniform(0.92, 1.08)))
    assert nodes.changes == workers - 12


def test_the_heirs_of_five_nodes_start_spares_where_cores_are_idle():
    (nodes := Nodes()).run(60, evenly(5.1))
    nodes.rules = dict(list(nodes.rules.items())[:7])
    nodes.idle |= {"n2": 2.0, "n4": 1.9, "n6": 1.8}
    nodes.run(10, evenly(5.1))
    assert set(nodes.spares_join_at) == {"n2", "n4", "n6"}


def test_none_starts_for_a_burst_or_in_place_of_starved_machines():
    nodes = Nodes()
    assert nodes.run(15, evenly(12)) == nodes.run(10, evenly(5.9)) == 12
    nodes.starved = {"n1", "n2"}
    assert nodes.run(100, evenly(5.9)) == 12


def test_none_starts_on_full_machines_or_for_a_shard_that_cannot_be_split():
    nodes = Nodes()
    assert nodes.run(100, lambda index: 0.07 if index else 5.0) == 12
    nodes.idle = dict.fromkeys(nodes.idle, 0.2)
    assert nodes.run(100, evenly(11)) == 12
