"""`python -m sim.promises external`, against a cluster whose faults it knows nothing of."""

import json
import subprocess
import sys
import time

from sim.servers.processes import environment


def test_a_running_cluster_is_loaded_audited_and_timed(start_cairn, authority, tmp_path):
    cairn = start_cairn(nodes=3)
    checker = [sys.executable, "-m", "sim.promises"]
    record, done, faults = tmp_path / "record.jsonl.gz", tmp_path / "done", tmp_path / "faults"
    options = {
        "--out": record,
        "--dir": cairn.data,
        "--server-name": cairn.server_name,
        "--addresses": cairn.server_name,
        "--ca": authority.directory,
        "--rooms": 4,
        "--keep-newest": 20,
        "--seconds": 300,
        "--until": done,
    }
    command = [*checker, "external", *(f"{name}={value}" for name, value in options.items())]
    command.append("--no-write-off")
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, env=environment(), text=True, **pipes) as load:
        try:
            assert "The load has begun\n" in load.stderr
            time.sleep(3)
            victim = cairn.nodes()[1]
            faults.write_text(json.dumps({"name": "kill", "began": time.time()}))
            cairn.kill(victim)
            time.sleep(5)
            cairn.restart(victim)
            cairn.wait_ready()
        finally:
            done.touch()
        output, errors = load.communicate()
    assert load.returncode == 0, output + errors

    judged = subprocess.run([*checker, "judge", record, "--faults", faults], capture_output=True)
    verdict = json.loads(judged.stdout)
    assert verdict["passed"]
    assert [fault["name"] for fault in verdict["faults"]] == ["none", "kill"]
    assert verdict["faults"][1]["outage_s"] > 1
