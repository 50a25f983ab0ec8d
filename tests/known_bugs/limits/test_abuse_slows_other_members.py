"""Three nodes on four cores take every known abuse, lose one node and move. Other members' replies
miss their limit of 250 ms, and some runs also miss those for history and memory. The control looks
at the same run's trial with none of that.
"""

import json
import os
import subprocess
import sys

from sim.scenarios.abuse import KILLED
from tests.rigs.basics import need
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug


@known_bug("abuse-slows-others", slow=True, strict=False)
def test_abuse_slows_other_members():
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))
    command = ["taskset", "-c", cores, sys.executable, "-m", "sim", "scenario", "abuse"]
    outcome = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    wrong, missed = outcome["wrong"], outcome["missed"]
    need(all(KILLED in each or "messages kept" in each for each in wrong), f"the rest: {wrong}")
    bug_if([each for each in missed if each.startswith("calm")] if CONTROL else missed + wrong)
