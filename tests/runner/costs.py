"""What each test costs, as last measured, and the plans that follow from that."""

import zlib
from collections import defaultdict
from itertools import groupby
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

RECORDED = Path(__file__).parent / "costs.tsv"
LONGEST_NAME = 200

HEADROOM = 1.15
"""A test is given this many times the cores that it uses on average. Its load comes in bursts, and
on a full machine its timeouts would expire for no fault of Cairn's."""
TRIALS = ("tests/faults/", "tests/overload/", "tests/scenarios/", "tests/upgrade/")
"""These judge how long a cluster takes under load. They run first, together, with more headroom."""
TRIAL_HEADROOM = 1.5
LEAST_CORES = 0.5
"""Even for a test that mostly waits. This also sets the number of workers."""
LONG_S = 10.0


class Cost(NamedTuple):
    seconds: float
    shared_s: float
    """For starting what the tests of its file share, such as a server. Not part of `seconds`."""
    cores: float
    """In use on average, by the test and all of its processes."""


UNMEASURED = Cost(30.0, 0.0, 1.5)


class Batch(NamedTuple):
    """Tests of one file, which one worker runs in a row."""

    tests: list[str]
    seconds: float
    cores: float

    @property
    def urgency(self):
        return self.tests[0].startswith(TRIALS) and self.seconds > LONG_S, self.seconds


class Costs(dict):
    @classmethod
    def read(cls, path):
        rows = (line.split("\t") for line in path.read_text().splitlines()[1:])
        return cls({test: Cost(*map(float, figures)) for test, *figures in rows})

    def write(self, path):
        rows = [("test", *Cost._fields)]
        rows += [(test, *(f"{each:.2f}" for each in cost)) for test, cost in sorted(self.items())]
        path.write_text("".join("\t".join(row) + "\n" for row in rows))

    def of(self, test):
        return self.get(test[:LONGEST_NAME], UNMEASURED)

    def has(self, test):
        return test[:LONGEST_NAME] in self

    def batch(self, tests, machine_cores):
        costs = [self.of(test) for test in tests]
        # Each test that began a batch when it was measured has the same start as its `shared_s`.
        start = max(costs, key=attrgetter("shared_s"))
        seconds = sum(cost.seconds for cost in costs) + start.shared_s
        busy_s = sum(cost.seconds * cost.cores for cost in costs) + start.shared_s * start.cores
        headroom = TRIAL_HEADROOM if tests[0].startswith(TRIALS) else HEADROOM
        wanted = max(LEAST_CORES, headroom * busy_s / (seconds or 1))
        return Batch(tests, seconds, min(wanted, machine_cores))


def file_of(test):
    return test.partition("::")[0]


def batches(tests, costs, machine_cores):
    """Trials first, then the longest.

    A test that is known to be long begins a new batch, unless starting its fixtures takes longer.
    """
    found = []
    for _, (*of_file,) in groupby(tests, file_of):
        long_s = max(LONG_S, *(costs.of(test).shared_s for test in of_file))
        for position, test in enumerate(of_file):
            if position == 0 or (costs.has(test) and costs.of(test).seconds > long_s):
                found.append([])
            found[-1].append(test)
    found.sort(key=lambda batch: zlib.crc32(batch[0].encode()))  # Mixes the unmeasured ones.
    planned = [costs.batch(each, machine_cores) for each in found]
    return sorted(planned, key=attrgetter("urgency"), reverse=True)


def quickest(tests, costs, machine_cores, seconds):
    """As many of the tests as these cores can run in about that time."""
    by_file = defaultdict(list)
    for test in tests:
        by_file[file_of(test)].append(costs.of(test).shared_s)

    def with_its_share(test):
        return costs.of(test).seconds + max(shared := by_file[file_of(test)]) / len(shared)

    chosen, spent = defaultdict(list), {}
    for test in sorted(tests, key=with_its_share):
        file = file_of(test)
        batch = costs.batch([*chosen[file], test], machine_cores)
        own_s = sum(costs.of(each).seconds for each in batch.tests)
        spent[file] = (own_s + max(by_file[file])) / (machine_cores // batch.cores)
        if sum(spent.values()) > seconds or costs.of(test).seconds > seconds:
            break
        chosen[file].append(test)
    return {test for of_file in chosen.values() for test in of_file}
