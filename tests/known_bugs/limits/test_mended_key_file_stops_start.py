"""Format 5 recorded a cluster's `signing.key` with two keys, and the second is removed before the
upgrade. The control is a server of one node.
"""

from cairn.cluster.deployment.home import SetupError
from tests.node.test_a_mended_key_file import start_with, with_two_keys
from tests.node.test_secrets_as_people_save_them import KEY
from tests.rigs.known_bugs import CONTROL, BugShown, known_bug


@known_bug("mended-key-file-stops-start")
def test_the_mended_file_is_taken(tmp_path):
    try:
        assert start_with(with_two_keys(tmp_path, has_etcd=not CONTROL), KEY) == KEY
    except SetupError as refusal:
        raise BugShown from refusal
