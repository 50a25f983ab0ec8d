"""The pytest plugin that names a failing test at once, and lists the failures last."""

import pytest

LONGEST_REASON = 150


class Failures:
    def __init__(self, terminal):
        self._terminal = terminal
        self._lines = {}

    @pytest.hookimpl(trylast=True)
    def pytest_runtest_logreport(self, report):
        if report.failed and report.nodeid not in self._lines:
            line = self._lines[report.nodeid] = f"FAILED {report.nodeid} - {_reason(report)}"
            self._terminal.write(f"\n{line}\n", flush=True, red=True)

    pytest_collectreport = pytest_runtest_logreport

    def pytest_unconfigure(self):
        """In CI, pytest's own list has each whole message, which can take pages."""
        if self._lines:
            self._terminal.write_sep("=", "the failures in brief", red=True)
            self._terminal.write_line("\n".join(self._lines.values()))


def pytest_sessionstart(session):
    plugins = session.config.pluginmanager
    terminal = plugins.get_plugin("terminalreporter")
    if terminal and not hasattr(session.config, "workerinput"):
        plugins.register(Failures(terminal))


def _reason(report):
    crash = getattr(report.longrepr, "reprcrash", None)
    return " ".join((crash.message if crash else report.longreprtext).split())[:LONGEST_REASON]
