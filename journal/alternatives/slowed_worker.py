"""Slow one of three shard workers under `everyday`: slowed_worker.py CAIRN RATE SEED SPINNERS

That worker gets the first core to itself, and then shares it with busy loops.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

program, rate, seed, spinners = sys.argv[1:]
slowed_core, *others = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, others)
directory = Path(tempfile.mkdtemp()) / "run"
options = f"--nodes 3 --shards 12 --rate {rate} --seed {seed} --scale 0.005 --processes 1"
options += f" --warmup 10 --seconds 30 --dir {directory} --program {program}"
load = subprocess.Popen(
    [sys.executable, "-m", "sim", "run", "everyday", *options.split()],
    stderr=subprocess.PIPE,
    text=True,
)
next(line for line in load.stderr if line.startswith("Set up in"))
data = next(directory.rglob("cluster.json")).parent
status = subprocess.run([program, "status", "--json", "--dir", data], capture_output=True)
node = max(json.loads(status.stdout)["nodes"], key=lambda node: node["shards"])
children = psutil.Process(node["pid"]).children()
worker = next(child for child in children if "shard_worker" in " ".join(child.cmdline()))
os.sched_setaffinity(worker.pid, [slowed_core])
next(line for line in load.stderr if "readable" in line)
os.sched_setaffinity(0, [slowed_core])
loop_command = [sys.executable, "-c", "while 1: pass"]
loops = [subprocess.Popen(loop_command, start_new_session=True) for _ in range(int(spinners))]
try:
    time.sleep(32)
finally:
    for loop in loops:
        loop.kill()
load.communicate()
logs = data.glob("nodes/*/process-logs/node.jsonl")
moves = sum(path.read_text().count("Handing shard") for path in logs)
print(f"Handovers, with those of the start: {moves}", file=sys.stderr)
