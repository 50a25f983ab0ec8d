"""A supervisor that loads NumPy gets a thread and 40 MB of address space for each core."""

import subprocess
import sys


def test_a_supervisor_loads_no_code_for_sealed_tables():
    program = "import sys, cairn.node.start; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert "cairn.node.supervisor" in loaded
    assert "numpy" not in loaded
