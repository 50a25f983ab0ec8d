"""A node that cannot start for want of space says so."""

import subprocess
import sys

import pytest

SCRIPT = """
import errno
import apsw
from cairn.cli.main import main
from cairn.node import workers
from cairn.storage.logs import embedded

def refuse(*_):
    raise OSError(errno.ENOSPC, "No space left on device")

def refuse_as_sqlite(*_):
    raise apsw.FullError("database or disk is full")

{fault}
main()
"""


@pytest.mark.parametrize(
    "fault", ["workers.write_whole = refuse", "embedded.connect = refuse_as_sqlite"]
)
def test_it_gives_a_message_and_no_traceback(start_cairn, fault):
    script = SCRIPT.format(fault=fault)
    server = start_cairn()
    node = server.nodes()[0].name
    server.stop()
    command = [sys.executable, "-c", script, "node", "run", "--dir", server.data, "--name", node]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert (ended.returncode, "is full. Free some space" in ended.stderr) == (1, True)
    assert "Traceback" not in ended.stderr
