"""With one core of its own, a server answers 800 others that read one room's history at once."""

import json
import subprocess
import sys

import pytest


def test_every_read_is_answered(pytestconfig):
    if not pytestconfig.getoption("--all-known-bugs"):
        pytest.skip("needs idle cores")
    command = [sys.executable, "-m", "sim", "scenario", "stampede", "--cores", "1"]
    command += ["--with", "askers=800", "--with", "per_process=200"]
    outcome = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    assert (outcome["wrong"], outcome["figures"]["requests"]["count"]) == ([], 8 * 800)
