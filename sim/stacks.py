"""`python -m sim.stacks PID PROGRAM SECONDS`: where one kind of Cairn worker spends its time.

It samples every such process below PID with `py-spy`, which must be on the PATH. A sample counts
for the innermost function that is Cairn's own, so libraries count for their callers.
"""

import re
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import psutil

from sim.servers.processes import find_program

_FRAME = re.compile(r"([^;]+) \((?:[^;()]*/)?cairn/([^;():]+)\.py:\d+\)")
_SHOWN = 24


def sample(pids: list[int], seconds: str) -> Counter[tuple[str, str]]:
    counts: Counter[tuple[str, str]] = Counter()
    record = [find_program("py-spy"), "record", "--nonblocking", "-f", "raw", "-r", "50"]
    with tempfile.TemporaryDirectory() as directory:
        commands = [[*record, "-d", seconds, "-p", f"{p}", "-o", f"{directory}/{p}"] for p in pids]
        for spy in [subprocess.Popen(command, stdout=subprocess.DEVNULL) for command in commands]:
            spy.wait()
        for file in Path(directory).iterdir():
            for line in file.read_text().splitlines():
                if frames := _FRAME.findall(line):
                    counts[frames[-1][1], frames[-1][0]] += int(line.rpartition(" ")[2])
    return counts


def _shares(counts: Counter[str]) -> str:
    total = counts.total()
    return ", ".join(f"{name} {100 * n / total:.0f}" for name, n in counts.most_common(_SHOWN))


if __name__ == "__main__":
    root, program, duration = sys.argv[1:]
    below = psutil.Process(int(root)).children(recursive=True)
    found = sample([p.pid for p in below if program in " ".join(p.cmdline())], duration)
    modules: Counter[str] = Counter()
    functions: Counter[str] = Counter()
    for (module, function), samples in found.items():
        modules["/".join(module.split("/")[-2:])] += samples
        functions[function] += samples
    print(f"% by module: {_shares(modules)}\n% by function: {_shares(functions)}")
