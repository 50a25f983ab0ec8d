"""Restart each node in turn under `everyday`: rolling_restart.py CAIRN NODES RATE SEED [command]"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from sim.servers.processes import is_running

program, nodes, rate, seed, *by_command = sys.argv[1:]
directory = Path(tempfile.mkdtemp()) / "run"
options = f"--nodes {nodes} --rate {rate} --seed {seed} --scale 0.005 --processes 1 --warmup 3"
options += f" --seconds {int(nodes) * 25} --dir {directory} --program {program}"
load = subprocess.Popen(
    [sys.executable, "-m", "sim", "run", "everyday", *options.split()],
    stderr=subprocess.PIPE,
    text=True,
)
for line in load.stderr:
    print(line, end="", file=sys.stderr)
    if line.startswith("Set up in"):
        break
data = next(directory.rglob("cluster.json")).parent


def cairn(*arguments):
    return subprocess.run([program, *arguments, "--dir", data], stdout=subprocess.PIPE).stdout


def status():
    return json.loads(cairn("status", "--json"))


time.sleep(5)
began = time.monotonic()
for node in status()["nodes"]:
    if by_command:
        cairn("node", "drain", node["name"])
    supervisor = psutil.Process(node["pid"])
    os.kill(node["pid"], signal.SIGTERM)
    while is_running(supervisor):
        time.sleep(0.1)
    subprocess.Popen([program, "node", "run", "--dir", node["dir"]], stdout=sys.stderr)
    while not status()["healthy"] and load.poll() is None:
        time.sleep(2)
    print(f"{node['name']} is back after {time.monotonic() - began:.0f} s", file=sys.stderr)
print(load.communicate()[1], file=sys.stderr)
