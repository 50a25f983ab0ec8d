"""Format 5 recorded a `signing.key` with two keys, and the second is removed before the upgrade.
In the control, this release first sees the bad file.
"""

from contextlib import suppress

from msgspec.structs import replace

from cairn.cluster.deployment.home import SetupError
from cairn.cluster.deployment.key_file import digest_key
from tests.node.test_secrets_as_people_save_them import KEY, OTHER, founded, started_with
from tests.rigs.known_bugs import CONTROL, BugShown, known_bug


@known_bug("mended-key-file-stops-start")
def test_the_mended_file_is_taken(tmp_path):
    home = founded(tmp_path, KEY)
    home.write_charter(replace(home.read_charter(), format=5, key_digest=digest_key(KEY + OTHER)))
    if CONTROL:
        with suppress(SetupError):
            started_with(home, KEY + OTHER)
    try:
        assert started_with(home, KEY) == KEY
    except SetupError as refusal:
        raise BugShown from refusal
