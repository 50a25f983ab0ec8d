"""After a restore, a replaced password and a deactivated account work again.

In the control the changes come before the backup.
"""

from tests.rigs.basics import q
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.members import PASSWORD, Member, sign_in
from tests.rigs.web import call


@known_bug("restored-credentials")
def test_k46_restore_revives_credentials(world):
    old = world.blank().create()
    ada, zoe, eve = (Member(old, name) for name in ("ada", "zoe", "eve"))
    secret = (old.data / "secrets/admin.secret").read_text().strip()
    if not CONTROL:
        old.must("backup", "--to", world.backups)
    ada.ok("POST", "/logout", {})
    assert (
        call(
            old.port,
            "POST",
            f"/_synapse/admin/v1/reset_password/{q(zoe.id)}",
            {"new_password": "second-password-2"},
            secret,
        )[0]
        == 200
    )
    assert (
        call(old.port, "POST", f"/_synapse/admin/v1/deactivate/{q(eve.id)}", {}, secret)[0] == 200
    )
    if CONTROL:
        old.must("backup", "--to", world.backups)
    new = world.restored(old)
    tokens = [each.ask("GET", "/account/whoami")[0] for each in (ada, zoe, eve)]
    passwords = [sign_in(new, name, PASSWORD)[0] for name in ("zoe", "eve")]
    print(f"The revoked tokens: {tokens}. The replaced and the closed passwords: {passwords}")
    assert tokens == [401] * 3
    bug_if(200 in passwords)
