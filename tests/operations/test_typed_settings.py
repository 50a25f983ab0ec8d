"""Settings as people type, paste and save them."""

import pytest
from click.testing import CliRunner

from cairn.cli.main import main
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.quantities import parse_seconds, parse_size
from cairn.node.settings_file import load_settings


def load(tmp_path, content):
    (tmp_path / "cairn.toml").write_bytes(content)
    return load_settings(tmp_path / "cairn.toml", [])


def test_usual_spellings_are_read(tmp_path):
    sizes = ["2GB", "2 gb", "2G", "2\u00a0GB", "2 gigabytes", "0.002TB", "2000000000"]
    assert {parse_size(text) for text in sizes} == {2 * 10**9}
    assert parse_size("1.5 GiB") == parse_size("1536 mebibytes") == 3 << 29
    assert {parse_seconds(text) for text in ("1.5h", "90 min", "90m", "5400")} == {5400}
    saved_by_notepad = '[media]\r\nmax_size = "1MB"\r\n'.encode("utf-8-sig")
    assert load(tmp_path, saved_by_notepad) == {"media": {"max_size": "1MB"}}


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b'[history]\nmin_age = "6M"', "history.min_age is wrong. '6M' could be minutes or months"),
        (b'[media]\nquota = "5 Gbit"', "media.quota is wrong. Expected a size"),
        (b'[media]\nquota = "1,500MB"', "media.quota is wrong. Expected a size"),
        ("[media]\nquota =\u00a01".encode(), "line 2.*NO-BREAK SPACE"),
        ("[media]\nquota = “1GB”".encode(), "line 2.*LEFT DOUBLE QUOTATION MARK"),
        ("[media]".encode("utf-16"), "not UTF-8"),
    ],
)
def test_a_doubtful_setting_is_refused_with_its_cause(tmp_path, content, message):
    with pytest.raises(SetupError, match=message):
        load(tmp_path, content)


def test_history_is_not_dropped_for_want_of_a_unit():
    result = CliRunner().invoke(main, ["compact", "--older-than", "30"])
    assert result.exit_code == 2
    assert "needs a unit, such as 30d" in result.output
