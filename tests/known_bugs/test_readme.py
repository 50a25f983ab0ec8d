"""The manual's known issues and the expected failures in this folder name each other."""

import re
from pathlib import Path

HERE = Path(__file__).parent
UNTESTED = re.compile(r"No test has reproduced it yet\.|\. (Only read\.|Seen |Tried: )")


def listed():
    page = (HERE.parents[1] / "docs" / "known-issues.md").read_text()
    lines = [line for line in page.splitlines() if line.startswith("- ")]
    issues = dict(re.findall(r"^- `([\w-]+)`: (.*)", page, re.MULTILINE))
    assert page and len(issues) == len(lines), "each line needs a name of its own"
    return issues


def cited():
    """The names in each file's marks."""
    return {
        str(path.relative_to(HERE)): re.findall(r'@known_bug\(\s*"([\w-]+)"', path.read_text())
        for path in HERE.glob("*/test_*.py")
    }


def test_every_test_names_one_known_issue():
    known = [[name] for name in listed()]
    assert {path: names for path, names in cited().items() if names not in known} == {}


def test_every_known_issue_has_a_test_or_says_that_it_has_none():
    tested = {name for names in cited().values() for name in names}
    wrong = [
        name for name, line in listed().items() if (name in tested) == bool(UNTESTED.search(line))
    ]
    assert wrong == []
