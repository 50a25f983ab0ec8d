"""A failure is named while the other tests still run, and again in the last lines."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

TESTS = """
import pathlib, time

def test_fails():
    raise ValueError("a long\\n" * 1000)

def test_waits():
    while not pathlib.Path("seen").exists():
        time.sleep(0.01)
"""


@pytest.mark.parametrize("workers", [0, 2])
def test_a_failure_is_named_at_once_and_last(tmp_path, workers):
    (tmp_path / "test_a.py").write_text(TESTS)
    command = [sys.executable, "-m", "pytest", "-q", "-p", "tests.runner.failures", f"-n{workers}"]
    variables = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2]), "CI": "1"}
    with subprocess.Popen(
        [*command, "--timeout=100"], cwd=tmp_path, env=variables, stdout=subprocess.PIPE, text=True
    ) as run:
        first = next(line for line in run.stdout if line.startswith("FAILED"))
        (tmp_path / "seen").touch()
        *_, totals, _, last = run.stdout
    assert first.startswith("FAILED test_a.py::test_fails - ValueError: a long a long")
    assert "1 failed, 1 passed" in totals
    assert last == first
    assert len(last) < 200
