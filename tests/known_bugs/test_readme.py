"""The README, the manual's known issues and the expected failures here name the same bugs."""

import re
from pathlib import Path

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
EVIDENCE = re.compile(r"\. (Only read\.|Seen |Tried: )")


def halves(text):
    """The bugs that tests show, and the suspected ones."""
    shown, suspected = re.split(r"^#+ Suspected$", text, flags=re.MULTILINE)
    return shown, suspected


def entries(text):
    found = dict(re.findall(r"^- `([\w-]+)`: (.+)", text, re.MULTILINE))
    assert len(found) == text.count("\n- "), "each line needs a name of its own"
    return found


def manual():
    return map(entries, halves((ROOT / "docs" / "known-issues.md").read_text()))


def cited():
    """The names in each file's marks."""
    return {
        str(path.relative_to(HERE)): re.findall(r'@known_bug\(\s*"([\w-]+)"', path.read_text())
        for path in HERE.glob("*/test_*.py")
    }


def test_every_test_names_one_known_issue():
    shown, _ = manual()
    known = [[name] for name in shown]
    assert {path: names for path, names in cited().items() if names not in known} == {}


def test_every_known_issue_has_a_test_or_is_suspected():
    shown, suspected = manual()
    tested = {name for names in cited().values() for name in names}
    assert shown.keys() - tested == set()
    assert suspected.keys() & tested == set()


def test_every_suspected_issue_gives_its_evidence():
    _, suspected = manual()
    assert [name for name, line in suspected.items() if not EVIDENCE.search(line)] == []


def test_the_readme_names_only_open_issues_and_the_worst_first():
    section = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    named, (shown, _) = list(entries(section)), manual()
    assert named == [name for name in shown if name in named]
    assert named[:1] == list(shown)[:1]
