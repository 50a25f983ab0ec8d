"""What is done to a Cairn cluster while a stage runs: compaction, and killing nodes."""

import contextlib
import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from sim.servers.cairn import Cairn
from sim.workloads.spec import Stage

_COMPACTION_REST_SECONDS = 10.0


@dataclass(frozen=True, slots=True)
class Meddling:
    server: Cairn
    compact_older_than: str | None
    kills: dict[int, int]
    """How many nodes die a third of the way through a stage, by the stage's number."""

    @contextlib.contextmanager
    def during(self, stage: Stage) -> Iterator[None]:
        ended = threading.Event()
        with ThreadPoolExecutor() as threads:
            work = [threads.submit(step, stage, ended) for step in (self._compact, self._kill)]
            try:
                yield
            finally:
                ended.set()
        for step in work:
            step.result()

    def _compact(self, stage: Stage, ended: threading.Event) -> None:
        rest_seconds = 1.0
        while self.compact_older_than and not ended.wait(rest_seconds):
            # The command itself may be talking to a node that is killed.
            arguments = ("compact", "--older-than", self.compact_older_than)
            self.server.run(*arguments, check=not self.kills)
            rest_seconds = _COMPACTION_REST_SECONDS

    def _kill(self, stage: Stage, ended: threading.Event) -> None:
        if count := self.kills.get(stage.number):
            living = [node for node in self.server.nodes() if node.up]
            victims = random.Random(stage.start).sample(living, count)
            if not ended.wait(stage.seconds / 3):
                self.server.kill(*victims)
