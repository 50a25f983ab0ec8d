"""`--changed` runs the test files near what differs from main."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.runner.changed import near_tests

TEST = "def test_it(): pass\n"
FILES = {
    "src/cairn/low.py": "",
    "src/cairn/middle.py": "from cairn import low",
    "src/cairn/top.py": "from cairn.middle import low",
    "src/cairn/calls.py": "",
    "src/cairn/alone.py": "",
    "tests/rig.py": "",
    "tests/test_one.py": "import cairn.middle, tests.rig\n" + TEST,
    "tests/test_two.py": "import cairn.top, tests.test_one\n" + TEST,
    "tests/client/test_video_calls.py": TEST,
    "tests/client/test_manual.py": "PAGE = 'settings.md'\n" + TEST,
}


@pytest.fixture
def root(tmp_path):
    for name, text in FILES.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    return tmp_path


@pytest.mark.parametrize(
    ("changed", "wanted"),
    [
        ("src/cairn/low.py", "one"),
        ("src/cairn/top.py", "two"),
        ("src/cairn/calls.py", "video_calls"),
        ("src/cairn/alone.py", ""),
        ("tests/rig.py", "one two"),
        ("tests/test_two.py", "two"),
        ("tests/test_deleted.py", ""),
        ("tests/client/conftest.py", "manual video_calls"),
        ("docs/settings.md", "manual"),
    ],
)
def test_what_is_near(root, changed, wanted):
    (found,) = near_tests(root, [Path(changed)]).values()
    assert sorted(test.stem.removeprefix("test_") for test in found) == wanted.split()


@pytest.mark.parametrize("workers", [0, 2])
def test_commits_edits_and_new_files_all_count(root, workers):
    def git(words):
        identity = "-c", "user.name=test", "-c", "user.email=test@example.org"
        subprocess.run(["git", *identity, *words.split()], cwd=root, check=True)

    for words in ("init -b main", "add .", "commit -m first", "switch -c work"):
        git(words)
    (root / "src/cairn/calls.py").write_text("EDITED = True")
    git("commit -am second")
    (root / "tests/client/test_manual.py").write_text(TEST)
    (root / "tests/test_new.py").write_text(TEST)
    (root / "src/cairn/alone.py").unlink()
    command = [sys.executable, "-m", "pytest", "-p", "tests.runner.plugin", "--changed", "-rp"]
    command += ["--import-mode=importlib", f"-n{workers}"]
    variables = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])}
    said = subprocess.check_output(command, cwd=root, env=variables, text=True)
    passed = [line.split()[1] for line in said.splitlines() if line.startswith("PASSED")]
    names = sorted(Path(test.partition("::")[0]).stem for test in passed)
    assert names == ["test_manual", "test_new", "test_video_calls"]
    assert "No test was found near src/cairn/alone.py." in said
