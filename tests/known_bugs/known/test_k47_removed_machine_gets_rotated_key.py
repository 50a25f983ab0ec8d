"""A copy of the directory from before a node's removal and a key rotation still gets the new
private key.

The directory of a node that was removed still gets the key that is rotated in afterwards. In the
control: without the authority's file.
"""

import base64
import shutil
import subprocess

from nacl.signing import SigningKey

from tests.rigs.basics import CAIRN, b64
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("removed-machine")
def test_k47_removed_machine_gets_rotated_key(world):
    home = world.cairn(nodes=4, budget="10GB", shards=2).start()
    old = home.directory / "removed-machine"
    old.mkdir()
    # What every machine of the cluster holds, as the manual's table of the directory lists it.
    shutil.copytree(home.data / "secrets", old / "secrets")
    for name in ("cluster.json", "cairn.toml"):
        shutil.copy(home.data / name, old)
    home.run("node", "remove", home.nodes()[-1].name)
    home.run("key", "rotate")
    if CONTROL:
        (old / "secrets" / "authority.pem").unlink()
    in_use = next(key for key in home.report("key", "list")["keys"] if key["state"] == "in use")
    done = subprocess.run(
        [CAIRN, "key", "export", "--dir", old], capture_output=True, text=True, timeout=100
    )
    seed = done.stdout.split()[-1] if done.returncode == 0 else None
    has_key = (
        bool(seed)
        and b64(bytes(SigningKey(base64.b64decode(seed + "=")).verify_key)) == in_use["public_key"]
    )
    print(
        "expected: a copy of the directory from before the removal and the rotation cannot get "
        "the new private key"
    )
    print(
        f"got:      `cairn key export` there exits with {done.returncode}; it printed the "
        f"private half of {in_use['key_id']}: {has_key}"
    )
    bug_unless(not has_key)
