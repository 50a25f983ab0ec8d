"""Outside the auth rules, a malformed power level counts as unset."""

from cairn.protocol.canonical import MAX_INTEGER
from cairn.protocol.power import has_integer_levels, with_integer_levels


def test_levels_are_converted_or_left_out():
    odd = {
        "ban": "60",
        "kick": None,
        "redact": 2**64,
        "events": [],
        "notifications": {"room": "mods", "other": 1.5},
        "custom": "kept",
    }
    cleaned = with_integer_levels(odd)
    expected = {"ban": 60, "redact": MAX_INTEGER, "notifications": {"other": 1}, "custom": "kept"}
    assert cleaned == expected and has_integer_levels(cleaned)
