"""When 1,000 servers read one room's history at once, some time out, or are told to retry.

They share one core with the server. In the control 24 do.
"""

import json
import os
import subprocess
import sys

from tests.rigs.basics import need
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug

ASKERS = 24 if CONTROL else 1000


@known_bug("heavy-requests", slow=True, strict=False)
def test_history_reads_time_out_in_a_stampede():
    sizes = ["--with", f"askers={ASKERS}", "--with", "per_process=250"]
    one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
    command = [*one_core, sys.executable, "-m", "sim", "scenario", "stampede", *sizes]
    wrong = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)["wrong"]
    is_only_late = all("TimeoutError" in each or "shed with 429" in each for each in wrong)
    need(is_only_late, f"right answers: {wrong}")
    bug_if(wrong)
