"""`homeserver.yaml` as people write and save it."""

import pytest

from cairn.cluster.deployment.home import SetupError
from cairn.importing.synapse.config import read_config
from cairn.importing.synapse.settings import (
    matching_settings,
    settings_left_behind,
    settings_to_carry,
)
from cairn.node.settings_file import load_settings

KEY, OLDER_KEY = f"ed25519 a_new {'A' * 43}", f"ed25519 a_old {'B' * 42}A"
SETTINGS = """\
# The café's server
server_name: "example.org"
database:
  name: psycopg2
  args: {user: synapse, database: matrix, cp_min: 5}
password_config:
  pepper: "poivré"
old_signing_keys:
"""


@pytest.fixture
def file(tmp_path):
    (tmp_path / "example.org.signing.key").write_text(f"{KEY}\r\n{OLDER_KEY}\r\n")
    return tmp_path / "homeserver.yaml"


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_any_usual_way_of_saving_is_read(file, encoding):
    file.write_text(SETTINGS, encoding, newline="\r\n")
    config = read_config([file])
    assert (config.server_name, config.pepper) == ("example.org", "poivré")
    assert config.connection == {"user": "synapse", "dbname": "matrix"}
    assert (config.key.to_text(), list(config.old_keys)) == (KEY, ["ed25519:a_old"])
    assert config.media_folders == [file.parent / "media_store"]


def test_a_folder_of_further_files_replaces_whole_sections(file):
    file.write_text(SETTINGS)
    (folder := file.parent / "conf.d").mkdir()
    (folder / "empty.yaml").touch()
    (folder / "passwords.yaml").write_text("password_config: {enabled: false}")
    config = read_config([file, folder])
    assert (config.allows_passwords, config.pepper) == (False, "")
    assert not read_config([file, folder / "passwords.yaml"]).allows_passwords
    with pytest.raises(SetupError, match=r"conf\.d has more"):
        read_config([file])


@pytest.mark.parametrize(
    "more",
    [
        'password_config: {enabled: "true", localdb_enabled: "yes"}',
        "password_config: {enabled: 1}",
        "modules: {}\npassword_providers: {}",
        f'old_signing_keys: {{"ed25519:a": {{key: {"A" * 43}, expired_ts: "1"}}}}',
        f'signing_key: "{KEY}\\n\\n{OLDER_KEY}"',
        "database:\ndatabases: {main: {name: psycopg2}}",
    ],
)
def test_forms_on_which_synapse_runs_are_read(file, more):
    file.write_text(SETTINGS + more)
    assert read_config([file]).allows_passwords


@pytest.mark.parametrize(
    ("email", "wanted"),
    [
        ("app_name: , smtp_port: ", {"sender": "Matrix <a@b.org>", "smtp": "smtp://localhost:25"}),
        ("app_name: \N{SEEDLING}", {"sender": "\N{SEEDLING} <a@b.org>"}),
        ("smtp_host: '::1', enable_tls: false", {"smtp": "smtp://[::1]:25", "tls": False}),
    ],
)
def test_cairn_takes_the_settings_that_are_printed(file, email, wanted):
    file.write_text(f"{SETTINGS}email: {{notif_from: '%(app)s <a@b.org>', {email}}}")
    (ours := file.with_name("cairn.toml")).write_text(
        "\n".join(matching_settings(read_config([file])))
    )
    assert load_settings(ours, ())["email"].items() >= wanted.items()


@pytest.mark.parametrize(
    ("theirs", "ours"),
    [
        ("enable_registration: true", {"registration": {"open": True}}),
        ("enable_registration: true\nregistration_requires_token: true", {}),
        ("enable_registration: true\nenable_registration_captcha: true", {}),
        ("enable_registration: 'false'", {}),
        ("serve_server_wellknown: true", {"federation": {"delegate_to": "example.org:443"}}),
        (
            "serve_server_wellknown: true\npublic_baseurl: https://m.example.org:8443/",
            {
                "federation": {"delegate_to": "m.example.org:8443"},
                "client": {"base_url": "https://m.example.org:8443/"},
            },
        ),
        ("trusted_key_servers: [{server_name: a.test}]", {"federation": {"notaries": ["a.test"]}}),
        ("trusted_key_servers: []", {}),
        ("use_presence: false", {"presence": {"enabled": False}}),
        ("enable_authenticated_media: false", {"media": {"unauthenticated": True}}),
    ],
)
def test_an_equivalent_lets_in_no_more_than_synapse_did(file, theirs, ours):
    file.write_text(SETTINGS + theirs)
    config = read_config([file])
    (printed := file.with_name("cairn.toml")).write_text("\n".join(matching_settings(config)))
    assert load_settings(printed, ()) == ours
    assert settings_left_behind(config) == ["enable_registration_captcha"] * ("captcha" in theirs)


def test_only_settings_that_matter_are_named_and_no_secret_is(file):
    file.write_text(
        f"{SETTINGS}turn_uris: ['turn:a']\nturn_shared_secret: hush\nrc_message: {{}}\n"
        "redis: {enabled: true}\nbcrypt_rounds: 4\nunheard_of: 1\nblock_non_admin_invites: true"
    )
    config = read_config([file])
    assert list(settings_to_carry(config)) == ["turn_uris, turn_shared_secret", "rc_message"]
    assert settings_left_behind(config) == ["block_non_admin_invites", "unheard_of"]
    assert "hush" not in repr((settings_to_carry(config), matching_settings(config)))


@pytest.mark.parametrize(
    ("content", "words"),
    [
        (None, "No such file"),
        (b"", "server_name"),
        (b"just text", "holds no settings"),
        (b"a:\n\t- b", "not valid YAML"),
        (SETTINGS.encode("latin-1"), "not valid YAML"),
        (b"server_name: example.org", "synapse_port_db"),
        (b"server_name: example.org\ndatabases: {main: {}, state: {}}", "several databases"),
        (SETTINGS.replace("psycopg2", "postgres").encode(), "database.name"),
        (SETTINGS.encode() + b"modules: 5", "modules"),
        (b"server_name: not a name", "is not a server name"),
        (SETTINGS.encode() + b"signing_key_path: elsewhere.key", "set signing_key_path"),
        (SETTINGS.encode() + b"signing_key: ed25519 cut", "signing key is damaged"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_bad_file_gets_its_cause(file, content, words):
    if content is not None:
        file.write_bytes(content)
    with pytest.raises(SetupError, match=words):
        read_config([file])
