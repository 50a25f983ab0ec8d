"""The load processes of one machine, as children of the command that runs them."""

import asyncio
import contextlib
import multiprocessing
import os
import resource
import signal
import traceback
from collections.abc import Sequence
from multiprocessing.connection import Connection, wait
from typing import Any, Self

import uvloop

from sim.workloads.generator import Generator
from sim.workloads.spec import Site, Spec, Stage
from sim.workloads.tally import Tally, combine


class GeneratorError(RuntimeError):
    """A load process failed; the message is its traceback."""


class Fleet:
    def __init__(self, spec: Spec, site: Site, cells: Sequence[int], processes: int) -> None:
        context = multiprocessing.get_context("spawn")
        count = min(processes, len(cells))
        self._pipes: list[Connection] = []
        self._children = []
        for index in range(count):
            ours, theirs = context.Pipe()
            arguments = (theirs, spec, site, cells[index::count])
            child = context.Process(target=_serve, args=arguments, daemon=True)
            child.start()
            theirs.close()
            self._pipes.append(ours)
            self._children.append(child)

    def set_up(self) -> None:
        self._ask("set_up")

    def offer(self, stage: Stage) -> None:
        self._ask("offer", stage)

    def tally(self) -> Tally:
        return combine(self._ask("tally"))

    def finish(self) -> Tally:
        return combine(self._ask("finish"))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for child in self._children:
            child.kill()
            child.join()

    def _ask(self, method: str, *arguments: object) -> list[Any]:
        """Call a method of every `Generator`. The first failure ends the wait for the others."""
        for pipe in self._pipes:
            pipe.send((method, arguments))
        replies: dict[Connection, Any] = {}
        while waiting := [pipe for pipe in self._pipes if pipe not in replies]:
            ready = wait(waiting)
            for pipe in (pipe for pipe in waiting if pipe in ready):
                try:
                    replies[pipe] = pipe.recv()
                except EOFError:
                    raise GeneratorError("a load process died") from None
                if isinstance(replies[pipe], GeneratorError):
                    raise replies[pipe]
        return [replies[pipe] for pipe in self._pipes]


def allow_many_files() -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def _serve(pipe: Connection, spec: Spec, site: Site, cells: Sequence[int]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    allow_many_files()
    uvloop.run(_obey(pipe, Generator(spec, site, cells)))


async def _obey(pipe: Connection, generator: Generator) -> None:
    calls: asyncio.Queue[tuple[str, tuple[object, ...]]] = asyncio.Queue(1)

    def receive() -> None:
        with contextlib.suppress(EOFError, ConnectionError):
            calls.put_nowait(pipe.recv())
            return
        os._exit(1)  # The command has gone, and nobody is left to stop the load.

    asyncio.get_running_loop().add_reader(pipe.fileno(), receive)
    os.set_blocking(pipe.fileno(), True)  # The loop undid this, and a large tally needs it.
    while True:
        method, arguments = await calls.get()
        try:
            pipe.send(await getattr(generator, method)(*arguments))
        except Exception:
            pipe.send(GeneratorError(traceback.format_exc()))
