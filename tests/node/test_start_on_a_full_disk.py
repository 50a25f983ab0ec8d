"""A node that cannot start for want of space says so."""

import subprocess
import sys

SCRIPT = """
import errno
from cairn.cli.main import main
from cairn.node import workers

def refuse(*_):
    raise OSError(errno.ENOSPC, "No space left on device")

workers.write_whole = refuse
main()
"""


def test_it_gives_a_message_and_no_traceback(start_cairn):
    server = start_cairn()
    node = server.nodes()[0].name
    server.stop()
    command = [sys.executable, "-c", SCRIPT, "node", "run", "--dir", server.data, "--name", node]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert (ended.returncode, "is full. Free some space" in ended.stderr) == (1, True)
    assert "Traceback" not in ended.stderr
