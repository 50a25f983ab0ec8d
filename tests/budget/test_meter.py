from types import SimpleNamespace

from cairn.services.budget import meter

GB = 10**9


async def test_a_node_that_answers_late_is_not_taken_for_growth(monkeypatch):
    """Compaction is for good, so a cluster that starts three-quarters full must cut nothing."""
    report = SimpleNamespace(disk={"vault": 25 * GB})
    reports = {"n1": report, "n2": report, "n3": None}

    async def gather_reports(access):
        return reports

    monkeypatch.setattr(meter, "gather_reports", gather_reports)
    monkeypatch.setattr(meter, "allowances", lambda charter: SimpleNamespace(process_logs=0))
    charter = SimpleNamespace(roster=SimpleNamespace(storage=list))
    front = SimpleNamespace(
        service=lambda kind: SimpleNamespace(access=SimpleNamespace(charter=charter)),
        cluster=SimpleNamespace(view=SimpleNamespace(budget_bytes=100 * GB)),
    )
    disk = meter.Meter(front)
    await disk.read()
    reports["n3"] = report
    gauge = await disk.read()
    assert (gauge.data, gauge.excess(), gauge.pressure(False)) == (75 * GB, 0, 0)
    reports["n3"] = SimpleNamespace(disk={"vault": 29 * GB})
    assert (await disk.read()).excess() > 0
