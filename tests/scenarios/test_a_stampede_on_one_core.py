"""With one core, a server answers 800 others that read one room's history at once.

Other tests share the cores, so an asker that has waited out a deadline tries again, as real servers
do. An earlier refusal or lost connection, or any 5xx, is a wrong answer.
"""

import json
import subprocess
import sys


def test_every_read_is_answered():
    command = [sys.executable, "-m", "sim", "scenario", "stampede", "--cores", "1"]
    for size in ("askers=800", "per_process=200", "patience_seconds=300"):
        command += ["--with", size]
    outcome = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    assert (outcome["wrong"], outcome["figures"]["requests"]["count"]) == ([], 8 * 800)
