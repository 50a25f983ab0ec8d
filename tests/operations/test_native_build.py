import importlib
import shutil
import subprocess
import sys

import pytest

from cairn.native.stamp import SOURCES


@pytest.mark.parametrize("change", ["none", "never built", "module lost", "source changed"])
def test_a_checkout_that_needs_a_build_says_so(tmp_path, change):
    shutil.copytree(SOURCES.parent, tmp_path / "cairn")
    native = tmp_path / "cairn/native"
    if change == "never built":
        shutil.rmtree(native / "built")
        (tmp_path / "vodozemac.py").write_text("raise ImportError")  # 0.5.0 did not install it.
    elif change == "module lost":
        (native / "built/http.abi3.so").unlink()
    elif change == "source changed":
        (native / "objects.h").write_text("")
    command = [sys.executable, "-c", "from cairn.cli.main import main; main()", "up", "--help"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == ("Run scripts/install" in done.stderr) == (change != "none")


@pytest.mark.parametrize("name", sorted({each.stem.split("_")[0] for each in SOURCES.glob("*.c")}))
def test_no_module_counts_references_by_itself(name):
    """One built with Python 3.11 would, in the end, free an immortal object of Python 3.13."""
    with open(importlib.import_module(f"cairn.native.{name}").__file__, "rb") as module:
        assert b"_Py_Dealloc" not in module.read()
