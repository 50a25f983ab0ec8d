from codecs import BOM_UTF8
from contextlib import suppress

import pytest
from msgspec.structs import replace

from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.key_file import digest_key
from cairn.node.founding import Founding, found, local_nodes

KEY, OTHER = (b"ed25519 k " + letter * 42 + b"A\n" for letter in (b"B", b"C"))
UNREADABLE = [b"", KEY + OTHER, KEY.decode().encode("utf-16")]


def founded(path, key):
    home = Home(path)
    home.secrets.mkdir(exist_ok=True)
    home.key_file.write_bytes(key)
    found(home, Founding("a.test", "sqlite", 1, 10**9, local_nodes(1), True, False), {})
    return home


def started_with(home, key):
    home.key_file.write_bytes(key)
    home.stamp()
    return home.read_key()


@pytest.mark.parametrize("content", UNREADABLE)
def test_an_unreadable_key_is_refused_by_name_and_replaces_nothing(tmp_path, content):
    with pytest.raises(SetupError, match=r"signing\.key"):
        founded(tmp_path, content)
    home = founded(tmp_path, BOM_UTF8 + KEY)
    for wrong in (content, OTHER):
        with pytest.raises(SetupError, match=r"signing\.key"):
            started_with(home, wrong)
    assert started_with(home, KEY + b"\r\n") == KEY


@pytest.mark.parametrize("content", [*UNREADABLE, BOM_UTF8 + KEY])
def test_a_key_that_format_5_adopted_unread_can_be_mended(tmp_path, content):
    home = founded(tmp_path, KEY)
    home.write_charter(replace(home.read_charter(), format=5, key_digest=digest_key(content)))
    home.key_file.write_bytes(content)
    with suppress(SetupError):
        home.stamp()
    assert started_with(home, KEY) == KEY
    with pytest.raises(SetupError, match="not this server's key"):
        started_with(home, OTHER)


def test_the_admin_secret_is_read_as_text(tmp_path):
    home = founded(tmp_path, KEY)
    home.admin_secret_file.write_bytes(BOM_UTF8 + b"secret\r\n")
    assert home.admin_secret() == "secret"
    home.admin_secret_file.write_text("secret", "utf-16")
    with pytest.raises(SetupError, match=r"admin\.secret"):
        home.admin_secret()
