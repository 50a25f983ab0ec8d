"""The ledger's fuzzers again, on a build that stops at any bad access or undefined behaviour."""

import os
import runpy
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
FUZZERS = ["tests/storage/test_ledger_intake.py", "tests/storage/test_ledger_rounds.py"]
RUN = """
import sys, pytest, cairn.native
cairn.native.__path__.insert(0, sys.argv[1])
import cairn.native.ledger
assert cairn.native.ledger.__file__.startswith(sys.argv[1])
sys.exit(pytest.main(["-q", "--noconftest", "--capture=sys", *sys.argv[2:]]))
"""


def test_the_fuzzers_pass_under_the_sanitizers(tmp_path):
    build = runpy.run_path(str(ROOT / "scripts/build_native.py"))
    headers = build["python_headers"](tmp_path)
    command = ["cc", *build["FLAGS"], "-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    command += ["-I", headers, "-idirafter", headers.parent, build["SOURCES"] / "ledger.c"]
    subprocess.run([*command, "-o", tmp_path / "ledger.abi3.so"], check=True)
    runtime = subprocess.check_output(["cc", "-print-file-name=libasan.so"], text=True).strip()
    settings = {"LD_PRELOAD": runtime, "ASAN_OPTIONS": "detect_leaks=0", "PYTHONMALLOC": "malloc"}
    subprocess.run(
        [sys.executable, "-c", RUN, tmp_path, f"--basetemp={tmp_path}/tests", *FUZZERS],
        cwd=ROOT,
        env=os.environ | settings,
        check=True,
    )
