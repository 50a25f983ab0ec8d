"""The mark of an open bug, the one exception that it excuses, and the option for long tests."""

import os

import pytest

CONTROL = bool(os.environ.get("KNOWN_BUG_CONTROLS"))
"""Each test leaves its bug's trigger out, and must then pass."""


class BugShown(Exception):
    """Any other exception means that the test broke, and fails it."""


def known_bug(issue, *, strict=True, slow=False, root=False):
    """`issue` is the bug's name in docs/known-issues.md.

    A `strict` test fails once the bug is gone: turn that off if the bug is a race or depends on
    timing. A test is `slow` if it takes over a minute.
    """

    def mark(test):
        test = pytest.mark.known_bug(issue, slow=slow, root=root)(test)
        expected = pytest.mark.xfail(not CONTROL, raises=BugShown, strict=strict, reason=issue)
        return expected(test)

    return mark


def bug_if(wrong):
    if wrong:
        raise BugShown(wrong)


def bug_unless(behaves):
    if not behaves:
        raise BugShown


def verdict(expected, got, behaves):
    print(comparison := f"expected: {expected}\ngot:      {got}")
    if not behaves:
        raise BugShown(comparison)


def pytest_addoption(parser):
    parser.addoption(
        "--all-known-bugs",
        action="store_true",
        help="also run the tests of open bugs that need root or take over a minute",
    )


def pytest_configure(config):
    config.addinivalue_line("markers", "known_bug(issue, slow, root): shows an open bug")


def pytest_runtest_setup(item):
    if mark := item.get_closest_marker("known_bug"):
        if any(mark.kwargs.values()) and not item.config.getoption("--all-known-bugs"):
            pytest.skip("needs --all-known-bugs")
        if mark.kwargs["root"] and os.geteuid() != 0:
            pytest.skip("needs root")
