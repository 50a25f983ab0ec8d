"""Gives tests to pytest-xdist's workers: the most urgent first, and only while cores are free."""

from collections import deque

from xdist.scheduler import LoadScheduling

from tests.runner.costs import LONG_S, batches


class CoreScheduling(LoadScheduling):
    """A worker starts a test only once it knows the one after, so as to keep shared fixtures.

    So a waiting worker holds the first test of its next batch. It starts when it is sent the rest,
    with the first test of the batch after that.
    """

    def __init__(self, config, log, costs, cores):
        super().__init__(config, log)
        self._costs, self._cores = costs, cores
        self._unassigned = deque()
        self._next = {}
        self._running = {}
        """Each worker's batch."""

    @property
    def tests_finished(self):
        return self.collection is not None and not (self._unassigned or self._next)

    def schedule(self):
        if self.collection is None:
            is_agreed = self._check_nodes_have_same_collection()
            self.collection = next(iter(self.node2collection.values())) if is_agreed else []
            self._indexes = {test: index for index, test in enumerate(self.collection)}
            self._add(self.collection)
        self.check_schedule()

    def check_schedule(self, node=None, duration=0):
        """Called after every test."""
        if node and len(self.node2pending[node]) <= (node in self._next):
            self._running.pop(node, None)
        workers = [each for each in self.nodes if each in self.node2collection]
        idle = [each for each in workers if each not in self._running and not each.shutting_down]
        for worker in idle:
            if worker not in self._next:
                self._assign(worker, [], self._unassigned.popleft)
        # Nothing overtakes a batch that waits for cores, or a large one would run last.
        waiting = self._next.keys() & idle
        for worker in sorted(waiting, key=lambda each: self._next[each].urgency, reverse=True):
            in_use = sum(batch.cores for batch in self._running.values())
            if round(in_use + self._next[worker].cores, 6) > self._cores:
                break
            batch = self._running[worker] = self._next.pop(worker)
            # A long batch must not wait behind another, so the shortest follows it.
            take = self._unassigned.pop if batch.seconds > LONG_S else self._unassigned.popleft
            self._assign(worker, batch.tests[1:], take)

    def remove_node(self, node):
        """Returns the test in which the worker died, if any. Its other tests go to the others."""
        left = [self.collection[index] for index in self.node2pending.pop(node)]
        if following := self._next.pop(node, None):
            left += following.tests[1:]
        died_in = left.pop(0) if self._running.pop(node, None) and left else None
        self._add(left)
        if self.collection is not None:
            self.check_schedule()
        return died_in

    def _add(self, tests):
        self._unassigned += batches(tests, self._costs, self._cores)

    def _assign(self, worker, tests, take):
        if self._unassigned:
            self._next[worker] = take()
            tests = [*tests, self._next[worker].tests[0]]
        indexes = [self._indexes[test] for test in tests]
        self.node2pending[worker] += indexes
        worker.send_runtest_some(indexes)
        if worker not in self._next:
            worker.shutdown()
