"""`PUT /budget` has no dry run, and does not take one for the real thing."""

from tests.operations.watching import ADMIN, ask, operator_token


def test_an_unknown_field_changes_nothing(start_cairn):
    cairn = start_cairn(budget="1GB")
    request = cairn.client_url, f"{ADMIN}/budget", operator_token(cairn)
    assert ask(*request, "PUT", {"budget_bytes": 500_000_000, "dry_run": True}).status == 400
    assert ask(*request).json()["budget_bytes"] == 10**9
