"""Child processes that never outlive their parent, and are started again when they die."""

import asyncio
import contextlib
import logging
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Protocol

from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s
from cairn.runtime.tasks import aligned_rest_s
from cairn.storage.files import memory_file

logger = logging.getLogger(__name__)

POLL_S = 0.03
OPEN_OUTPUT_POLL_S = 1.0
"""A child's output closes when the child ends, unless another process has inherited the pipe."""
RESTARTS = Backoff(0.1, 5.0)
SETTLED_S = 10.0
"""A child that lived this long is restarted without delay."""
MAX_LINE_BYTES = 64 << 10
_TETHER = str(Path(__file__).with_name("tether.py"))


@dataclass(frozen=True, slots=True)
class Program:
    name: str
    command: Sequence[str]
    input: bytes = b""
    descriptors: Sequence[int] = ()
    environment: Mapping[str, str] = field(default_factory=dict)
    leads_session: bool = False
    """Linux may share the cores equally among sessions, however many processes each has."""
    inherits: bool = True
    """Whether it gets this process's environment too."""


def python_module(name: str) -> list[str]:
    # -P keeps the working directory off the import path.
    return [sys.executable, "-P", "-m", name]


def spawn(program: Program, log: int = subprocess.PIPE) -> subprocess.Popen[bytes]:
    with memory_file(program.input) as source:
        return subprocess.Popen(
            [sys.executable, "-I", "-S", _TETHER, str(os.getpid()), *program.command],
            stdin=source,
            stdout=subprocess.PIPE,
            stderr=log,
            pass_fds=program.descriptors,
            env={**(os.environ if program.inherits else {}), **program.environment},
            start_new_session=program.leads_session,
        )


class Process(Protocol):
    @property
    def stdout(self) -> IO[bytes] | None: ...
    @property
    def stderr(self) -> IO[bytes] | None: ...
    def poll(self) -> int | None: ...
    def send_signal(self, sig: int) -> None: ...


class Child:
    """A child says that it is serving by writing to its standard output. The rest is its log."""

    def __init__(self, program: Program, on_line: Callable[[str, bytes], None]) -> None:
        self.program = program
        self.is_serving = False
        self._on_line = on_line
        self._process: Process | None = None
        self._output_closed = asyncio.Event()
        self._is_wanted = True

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def launch(self, started: Process | None = None) -> asyncio.Task[int]:
        """Start the program now, unless it has been. The task ends with its exit code."""
        program = self.program
        self._process = process = started or spawn(program)
        self._output_closed = asyncio.Event()
        _read_lines(process.stdout, self._note_serving, self._output_closed.set)
        _read_lines(process.stderr, lambda line: self._on_line(program.name, line))
        return asyncio.create_task(self._outlive(process))

    async def _outlive(self, process: Process) -> int:
        await self._exit()
        self.is_serving = False
        return process.poll() or 0

    async def keep_running(
        self, on_exit: Callable[[int], None] = lambda code: None, first: Process | None = None
    ) -> None:
        rest_s = RESTARTS.first_s
        while self._is_wanted:
            started = monotonic_s()
            code, first = await self.launch(first), None
            on_exit(code)
            if self._is_wanted:
                logger.warning("%s ended with code %d; starting it again", self.program.name, code)
                is_settled = monotonic_s() - started > SETTLED_S
                rest_s = RESTARTS.after(0 if is_settled else rest_s)
                await asyncio.sleep(rest_s)

    async def stop(self, patience_s: float, request: signal.Signals = signal.SIGTERM) -> None:
        self._is_wanted = False
        self.send(request)
        self.send(signal.SIGCONT)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._exit(), patience_s)
        self.send(signal.SIGKILL)
        await self._exit()

    def send(self, number: signal.Signals) -> None:
        if self._process is not None:
            self._process.send_signal(number)

    async def _exit(self) -> None:
        while self.is_running:
            if self._output_closed.is_set():
                await asyncio.sleep(POLL_S)
                continue
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(aligned_rest_s(OPEN_OUTPUT_POLL_S)):
                    await self._output_closed.wait()

    def _note_serving(self, _line: bytes) -> None:
        self.is_serving = self.is_running


def _read_lines(
    pipe: IO[bytes] | None,
    on_line: Callable[[bytes], None],
    on_end: Callable[[], None] = lambda: None,
) -> None:
    if pipe is None:
        raise ValueError("The stream was not piped")
    loop = asyncio.get_running_loop()
    unfinished = b""

    def read() -> None:
        nonlocal unfinished
        data = os.read(pipe.fileno(), MAX_LINE_BYTES)
        *lines, unfinished = (unfinished + data).split(b"\n")
        if not data or len(unfinished) > MAX_LINE_BYTES:
            lines.append(unfinished)
            unfinished = b""
        if not data:
            loop.remove_reader(pipe.fileno())
            pipe.close()
            on_end()
        for line in filter(None, lines):
            on_line(line)

    loop.add_reader(pipe.fileno(), read)
