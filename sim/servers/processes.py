"""Child programs: starting them, measuring them from outside, and leaving none behind."""

import atexit
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import psutil


class LaunchError(RuntimeError):
    """A server or one of its commands failed."""


class Programs:
    """A set of programs with everything that they start.

    Descendants are remembered whenever they are seen, so one that outlives its parent is still
    counted and still stopped. psutil compares start times, so a reused pid is never signalled.
    """

    def __init__(self) -> None:
        self._children: list[subprocess.Popen[bytes]] = []
        self._cpu_seconds: dict[psutil.Process, float] = {}

    def start(
        self, command: Sequence[str | Path], log: Path, *, user: str | None = None
    ) -> subprocess.Popen[bytes]:
        """Run `command` as the leader of a new process group, appending its output to `log`."""
        with log.open("ab") as output:
            child = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.STDOUT,
                env=environment(),
                cwd="/" if user else None,
                start_new_session=True,
                user=user,
            )
        if not self._children:
            atexit.register(self.stop)
        self._children.append(child)
        self._cpu_seconds[psutil.Process(child.pid)] = 0.0
        return child

    def living(self) -> list[psutil.Process]:
        """Every running process of the set, after looking for new descendants."""
        known = [process for process in self._cpu_seconds if is_running(process)]
        found = {*known, *descendants(process.pid for process in known)}
        for process in found:
            self._cpu_seconds.setdefault(process, 0.0)
        return list(found)

    def cpu_seconds(self) -> float:
        """User and system time so far. A process that has ended counts as last seen."""
        for process in self.living():
            with contextlib.suppress(psutil.Error):
                times = process.cpu_times()
                self._cpu_seconds[process] = times.user + times.system
        return sum(self._cpu_seconds.values())

    def cpu_by_process(self) -> dict[tuple[str, int], float]:
        """CPU time so far, by pid and by the name of the program or Python module."""
        self.cpu_seconds()
        found = {}
        for process, seconds in self._cpu_seconds.items():
            with contextlib.suppress(psutil.Error):
                found[_program_of(process), process.pid] = seconds
        return found

    def memory_bytes(self) -> int:
        return sum(self.memory_by_program().values())

    def memory_by_program(self) -> dict[str, int]:
        """Resident memory; pages shared between processes count once for each."""
        sizes = Counter[str]()
        for process in self.living():
            with contextlib.suppress(psutil.Error):
                sizes[_program_of(process)] += process.memory_info().rss
        return dict(sizes)

    def stop(self, grace_seconds: float = 10.0, stop_signal: int = signal.SIGTERM) -> None:
        """Ask the programs to end, then kill whatever is left."""
        send_signal(self.living(), signal.SIGCONT)
        for child in self._children:
            child.send_signal(stop_signal)
        deadline = time.monotonic() + grace_seconds
        for child in self._children:
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.wait(max(0.0, deadline - time.monotonic()))
        while survivors := [process for process in self.living() if is_running(process)]:
            send_signal(survivors, signal.SIGKILL)
            time.sleep(0.05)
        for child in self._children:
            child.wait()
        self._children.clear()
        atexit.unregister(self.stop)


def descendants(pids: Iterable[int]) -> list[psutil.Process]:
    """Of these processes. psutil's own search takes several times as long on a busy machine."""
    if not (waiting := list(pids)):
        return []
    children: dict[int, list[int]] = {}
    for pid in psutil.pids():
        with contextlib.suppress(OSError), open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
            parent = file.read(256).rpartition(b")")[2].split(maxsplit=2)[1]
            children.setdefault(int(parent), []).append(pid)
    found = []
    while waiting:
        for pid in children.pop(waiting.pop(), ()):
            waiting.append(pid)
            with contextlib.suppress(psutil.Error):
                found.append(psutil.Process(pid))
    return found


def _program_of(process: psutil.Process) -> str:
    words = process.cmdline()
    name = words[words.index("-m") + 1] if "-m" in words else process.name()
    return name.rpartition(".")[2]


def environment() -> dict[str, str]:
    """Ours, with this interpreter's programs last on the PATH and no proxy."""
    kept = {name: value for name, value in os.environ.items() if "_proxy" not in name.lower()}
    kept["PATH"] = os.pathsep.join([*os.get_exec_path(), str(Path(sys.executable).parent)])
    return kept


def find_program(name: str) -> str:
    if (path := shutil.which(name, path=environment()["PATH"])) is None:
        raise LaunchError(f"{name} is not on the PATH")
    return path


def is_running(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.Error:
        return False


def is_awake(process: psutil.Process) -> bool:
    """Whether any of its threads has neither stopped nor ended."""
    with contextlib.suppress(psutil.Error):
        states = {psutil.Process(thread.id).status() for thread in process.threads()}
        return not states <= {psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE}
    return False


def send_signal(processes: Iterable[psutil.Process], number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def wait_until(
    ready: Callable[[], bool], child: subprocess.Popen[bytes], log: Path, timeout_seconds: float
) -> None:
    """Poll `ready`. If `child` ends or time runs out first, raise with the end of its log."""
    deadline = time.monotonic() + timeout_seconds
    while not ready():
        if child.poll() is not None:
            raise LaunchError(f"exited with {child.returncode}; {log} ends:\n{log_tail(log)}")
        if time.monotonic() > deadline:
            raise LaunchError(f"not ready in {timeout_seconds:g} s; {log} ends:\n{log_tail(log)}")
        time.sleep(0.1)


def log_tail(log: Path, size: int = 6000) -> str:
    return log.read_bytes()[-size:].decode(errors="replace")


def allocated_bytes(directory: Path) -> int:
    """Disk blocks in use under `directory`, as `du` counts them, while files come and go."""
    blocks: dict[int, int] = {}
    for parent, _, files in os.walk(directory):
        for name in (".", *files):
            with contextlib.suppress(FileNotFoundError):
                status = os.lstat(os.path.join(parent, name))
                blocks[status.st_ino] = status.st_blocks
    return 512 * sum(blocks.values())


def files_under(directory: Path) -> list[Path]:
    """In order, while files come and go. `Path.rglob` raises if a folder goes during its walk."""
    return sorted(Path(parent, name) for parent, _, names in os.walk(directory) for name in names)
