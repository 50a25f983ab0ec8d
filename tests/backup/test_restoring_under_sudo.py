"""What root makes in the service's directory is left to the service."""

import os

import pytest

from cairn.cli.commands import init
from cairn.cli.ownership import leaving_to_owner

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
SERVICE = 4321


@pytest.fixture
def home(tmp_path):
    (path := tmp_path / "home").mkdir(mode=0o700)
    os.chown(path, SERVICE, SERVICE)
    return path


def owners(home):
    return {path.lstat().st_uid for path in home.rglob("*")}


def test_a_restore(start_cairn, tmp_path, home):
    server = start_cairn(shards=1)
    server.run("backup", "--to", str(backups := tmp_path / "backups"))
    server.stop()
    server.data = home
    server.run("restore", "--from", str(backups), "--yes")
    assert (home / "nodes").is_dir() and owners(home) == {SERVICE}


def test_a_new_cluster(home):
    options = "--server-name a.test --budget 10GB --node a=127.0.0.1 --dir"
    init.command.main([*options.split(), str(home)], standalone_mode=False)
    assert (home / "secrets").is_dir() and owners(home) == {SERVICE}


def test_nothing_else_of_roots_is_given_away(tmp_path, home):
    (outside := tmp_path / "outside").mkdir()
    (secret := outside / "secret").touch()
    (earlier := home / "earlier").touch()
    with leaving_to_owner(home):
        (home / "folder").symlink_to(outside)
        (home / "soft").symlink_to(secret)
        (home / "hard").hardlink_to(secret)
    assert {path.stat().st_uid for path in (outside, secret, earlier)} == {0}


def test_a_server_of_roots_stays_roots(home):
    (home / "secrets").mkdir()
    with leaving_to_owner(home):
        (home / "nodes").mkdir()
    assert owners(home) == {0}


@pytest.mark.parametrize(
    ("held", "owner"), [("lost+found", SERVICE), ("cairn.toml", SERVICE), ("letters", 0)]
)
def test_an_open_directory_must_hold_nothing_of_other_use(home, held, owner):
    home.chmod(0o755)
    (home / held).touch()
    with leaving_to_owner(home):
        (home / "nodes").mkdir()
    assert (home / "nodes").stat().st_uid == owner
