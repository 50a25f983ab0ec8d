"""Settings as people type, paste and save them."""

import pytest
from click.testing import CliRunner

from cairn.cli.main import main
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.quantities import parse_seconds, parse_size
from cairn.node.sections import known_sections
from cairn.node.settings_checks import CHECKS
from cairn.node.settings_file import load_settings
from cairn.protocol.signing import SigningKey, encode_base64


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
        (b'[history]\nmin_age = "6m"', "history.min_age is wrong. '6m' could be minutes or months"),
        (b"[history]\nmin_age = 30", "history.min_age is wrong. '30' needs a unit"),
        (b"[shares]\nuploads = 0.6\ninbox = 0.6", "leaves too little for messages"),
        (b'[media]\nquota = "5 Gbit"', "media.quota is wrong. Expected a size"),
        (b'[media]\nquota = "1,500MB"', "media.quota is wrong. Expected a size"),
        ("[media]\nquota =\u00a01".encode(), "line 2.*NO-BREAK SPACE"),
        ("[media]\nquota = “1GB”".encode(), "line 2.*LEFT DOUBLE QUOTATION MARK"),
        (b'[registration]\nshared_secret = "none"', "'none' would be taken literally.*delete"),
        (b'[registration]\nshared_secret = " Off "', "taken literally"),
        (b'[registration]\nshared_secret = "-1"', "taken literally"),
        (b'[registration]\nshared_secret = " "', "taken literally"),
        (b'[registration]\nshared_secret = "s3cr3t-s3cr3t "', "Remove the space"),
        (b'[federation]\nnotaries = ["none"]', "federation.notaries is wrong"),
        (b'[federation]\ndelegate_to = "https://a.example"', "Give a host and port"),
        (b'[federation]\nextra_ca = "absent.pem"', "Name a PEM file"),
        (b'[client]\nbase_url = "a.example"', "such as https://"),
        (b'[client]\nbase_url = "https://a.example/_matrix/client"', "such as https://"),
        (b'[http]\ntls_host = "0.0.0.0:8448"', "with no port"),
        (b'[http]\ntls_host = "every address"', "taken literally"),
        (b"[media]\ncache_share = 10", "0.1 for 10%"),
        (b"[media]\ncache_share = nan", "0.1 for 10%"),
        (b"[media]\nmax_size = 50", "with its unit"),
        (b'[failover]\ntimeout = "10ms"', "healthy workers lose"),
        ("[media]".encode("utf-16"), "not UTF-8"),
    ],
)
def test_a_doubtful_setting_is_refused_with_its_cause(tmp_path, content, message):
    with pytest.raises(SetupError, match=message):
        load(tmp_path, content)


def old_key(name, key, expired_ts):
    return (
        f'[federation.old_keys]\n"{name}" = {{key = "{key}", expired_ts = {expired_ts}}}'.encode()
    )


def test_a_directory_in_place_of_the_file_is_named(tmp_path):
    with pytest.raises(SetupError, match="cannot be read: Is a directory"):
        load_settings(tmp_path, [])


def test_an_old_key_must_be_a_whole_public_key(tmp_path):
    key = SigningKey.from_text("a.test", "ed25519 a " + "c2VlZA" * 7 + "A")
    public, seed, when = encode_base64(key.public_key), key.to_text().split()[2], 17 * 10**11
    assert load(tmp_path, old_key("ed25519:a", public, when))
    for entry, message in [
        (("ed25519:a", public[:-3], when), "not a public key"),
        (("ed25519:a", key.to_text(), when), "that is private"),
        (("ed25519:a", seed, when), "that is private"),
        (("a", public, when), "key ID"),
        (("ed25519:a", public, when // 1000), "milliseconds"),
    ]:
        with pytest.raises(SetupError, match=message) as refusal:
            load(tmp_path, old_key(*entry))
        assert seed not in str(refusal.value)


@pytest.mark.parametrize(
    "arguments",
    [
        ["compact", "--room", ""],
        ["compact", "--room="],
        ["verify", "--against", ""],
        ["restore", "--from", "backups", "--at", ""],
        ["user", "add", "ada", "--password", ""],
        ["status", "--dir", ""],
    ],
)
def test_an_unset_variable_does_not_stand_for_the_default(arguments):
    result = CliRunner().invoke(main, arguments)
    assert (result.exit_code, "is empty" in result.output) == (2, True)


def test_values_with_a_meaning_pass(tmp_path):
    overrides = [
        "registration.shared_secret=nonesuch",
        "http.tls_host=::",
        "http.plain_host=lo.test",
    ]
    overrides += ["client.base_url=https://[::1]:8448/", "federation.delegate_to="]
    assert load_settings(tmp_path / "cairn.toml", overrides)["http"]["tls_host"] == "::"


def test_every_check_is_of_a_real_setting():
    sections = known_sections().items()
    assert set(CHECKS) <= {f"{name}.{key}" for name, s in sections for key in s.__struct_fields__}


def test_history_is_not_dropped_for_want_of_a_unit():
    result = CliRunner().invoke(main, ["compact", "--older-than", "30"])
    assert result.exit_code == 2
    assert "needs a unit, such as 30d" in result.output
