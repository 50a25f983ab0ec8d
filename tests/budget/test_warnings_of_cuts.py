"""A room that is cut on purpose hides no warning about the others."""

import json
import shutil
import subprocess
import sysconfig

import pytest

from tests.budget.test_governor import MB, chatter, member_of, until
from tests.budget.test_shares import SMALL
from tests.operations.test_watching_a_cluster import ALERTS
from tests.operations.watching import Metrics, watcher_token

DAY_S = 86_400


async def test_only_a_cut_for_space_ends_the_warning_and_dates_the_history(start_cairn):
    def report():
        return server.report("budget", "show")

    def series():
        return {sample.name for sample in Metrics(server.client_url, token).samples}

    server = start_cairn(budget="20MB", shards=2, settings=SMALL)
    ada, (spam, *rooms) = await member_of(server, 4)
    token = watcher_token(server)
    await chatter(ada, [spam], 1000, size=100)
    server.run("compact", "--room", spam, "--keep-newest", "1")
    await until(lambda: "apart from 1 room" in server.run("status").stdout)
    assert server.status()["history"]["complete_since_ms"] is None
    dates = {"cairn_history_start_timestamp_seconds", "cairn_budget_cut_timestamp_seconds"}
    await until(lambda: "cairn_usable_bytes" in series())
    assert not dates & series()

    await chatter(ada, rooms, int(0.95 * report()["room_bytes"]), size=40_000)
    await until(lambda: "will soon be dropped" in "".join(report()["warnings"]))
    await chatter(ada, rooms, 2 * MB, size=40_000)
    await until(lambda: dates <= series())
    assert "will soon be dropped" not in "".join(report()["warnings"])


PROMTOOL = shutil.which("promtool", path=sysconfig.get_path("scripts")) or shutil.which("promtool")


@pytest.mark.skipif(not PROMTOOL, reason="needs scripts/install-test-tools")
@pytest.mark.parametrize(
    ("cut_days", "expected"),
    [((), "Near"), ((1, 1), "Near"), ((1, 20), "Started"), ((19, 20), None)],
)
def test_the_alerts_follow_cuts_for_space_alone(tmp_path, cut_days, expected):
    """On day 20, beside a room whose own rule makes checkpoints all the time."""
    series = {"disk_bytes": "99x5760", "usable_bytes": "100x5760", "checkpoints_total": "0+1x5760"}
    if cut_days:
        earlier, last = (day * DAY_S for day in cut_days)
        series["budget_cut_timestamp_seconds"] = f"{earlier}x5750 {last}x9"
    case = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "20d",
        "exp_samples": [{"labels": f'{{alertname="CairnCompaction{expected}"}}', "value": 1}]
        * bool(expected),
    }
    inputs = [{"series": f"cairn_{name}", "values": values} for name, values in series.items()]
    tests = [{"interval": "5m", "input_series": inputs, "promql_expr_test": [case]}]
    plan = {"rule_files": [str(ALERTS)], "evaluation_interval": "1h", "tests": tests}
    (path := tmp_path / "test.yml").write_text(json.dumps(plan))
    subprocess.run([PROMTOOL, "test", "rules", path], check=True)
