"""`--no-skips` fails every kind of skip, and no expected failure."""

import subprocess
import sys
from pathlib import Path

import pytest

CASES = """
import pytest

@pytest.mark.skipif(True, reason="needs root")
def test_marked(): ...

def test_inside():
    pytest.skip("needs IPv6")

@pytest.mark.xfail(strict=True)
def test_known():
    assert False
"""


@pytest.mark.parametrize(
    ("options", "summary"),
    [([], "3 skipped, 1 xfailed"), (["--no-skips"], "1 failed, 1 xfailed, 2 errors")],
)
def test_skips_fail_only_with_the_option(tmp_path, options, summary):
    (tmp_path / "test_cases.py").write_text(CASES)
    (tmp_path / "test_file.py").write_text("import pytest\npytest.importorskip('no_such_thing')")
    command = [sys.executable, "-m", "pytest", "-p", "tests.runner.skips", tmp_path, *options]
    command.append("--continue-on-collection-errors")
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert summary in result.stdout
    assert result.returncode == len(options)
