"""A node that is out of space says so."""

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

FULL_NODES = """
import shutil

real = shutil.disk_usage
shutil.disk_usage = lambda path: real(path)._replace(free=0 if "/nodes/" in str(path) else 1 << 40)
"""


def test_status_names_a_full_disk_that_holds_only_the_node(start_cairn, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(FULL_NODES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    assert "is nearly full" in " ".join(start_cairn(shards=1).status()["problems"])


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
