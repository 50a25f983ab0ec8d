"""The supervisor's side of `fork_workers`: handles on processes that it did not start itself."""

import contextlib
import ctypes
import json
import os
import signal
import subprocess
from collections.abc import Sequence
from typing import IO

from cairn.node.children import Program, python_module, spawn
from cairn.storage.files import memory_file

PLAN_VARIABLE = "CAIRN_WORKERS"
_PR_SET_CHILD_SUBREAPER = 36


def fork_together(programs: Sequence[Program]) -> list["Forked"]:
    """Start workers, which must all have the same environment."""
    plan, pipes = [], []
    with contextlib.ExitStack() as theirs:
        for program in programs:
            source = theirs.enter_context(memory_file(program.input))
            (output, to_output), (log, to_log) = os.pipe(), os.pipe()
            theirs.callback(os.close, to_output)
            theirs.callback(os.close, to_log)
            streams = [source.fileno(), to_output, to_log]
            plan.append((program.command[-1], streams, list(program.descriptors)))
            pipes.append((os.fdopen(output, "rb"), os.fdopen(log, "rb")))
        forker = Program(
            "fork_workers",
            python_module("cairn.node.fork_workers"),
            descriptors=[each for _, streams, others in plan for each in (*streams, *others)],
            environment={**programs[0].environment, PLAN_VARIABLE: json.dumps(plan)},
        )
        _adopt_orphans(True)
        # If it fails, the first worker's log says why.
        family = _Family(spawn(forker, log=plan[0][1][2]))
    family.members += [Forked(family, *pair) for pair in pipes]
    return family.members


def _adopt_orphans(is_on: bool) -> None:
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, int(is_on), 0, 0, 0)


class _Family:
    def __init__(self, forker: subprocess.Popen[bytes]) -> None:
        self.members: list[Forked] = []
        self._forker = forker

    def look(self) -> None:
        """Once the forker has ended, its children are ours."""
        forker = self._forker
        if forker.returncode is None and forker.poll() is not None:
            _adopt_orphans(False)
            pids = list(map(int, forker.communicate()[0].split()))
            for member in self.members:
                member.adopt(pids.pop(0) if pids else None)


class Forked:
    """As much of `subprocess.Popen` as a `Child` needs."""

    def __init__(self, family: _Family, stdout: IO[bytes], stderr: IO[bytes]) -> None:
        self.stdout, self.stderr = stdout, stderr
        self._family = family
        self._pid: int | None = None
        self._code: int | None = None
        self._is_unwanted = False

    def adopt(self, pid: int | None) -> None:
        self._pid = pid
        if pid is None:
            self._code = 1
        elif self._is_unwanted:
            os.kill(pid, signal.SIGKILL)

    def poll(self) -> int | None:
        self._family.look()
        if self._pid is not None and self._code is None:
            pid, status = os.waitpid(self._pid, os.WNOHANG)
            self._code = os.waitstatus_to_exitcode(status) if pid else None
        return self._code

    def send_signal(self, sig: int) -> None:
        if self.poll() is not None:
            return
        if self._pid is None:
            self._is_unwanted = True  # It is only ever asked to end, and has no work yet.
        else:
            os.kill(self._pid, sig)
