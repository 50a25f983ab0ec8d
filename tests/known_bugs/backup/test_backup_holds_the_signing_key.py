"""The signing key can be read from a backup's files. The control looks for the admin secret."""

from tests.known_bugs.rigs.basics import need
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug


@known_bug("restored-credentials")
def test_backup_holds_the_signing_key(world):
    home = world.blank().create()
    home.must("backup", "--to", world.backups)
    name = "admin.secret" if CONTROL else "signing.key"
    secret = (home.data / "secrets" / name).read_bytes().split()[-1]
    files = need([path for path in world.backups.rglob("*") if path.is_file()], "a backup")
    bug_if([path.name for path in files if secret in path.read_bytes()])
