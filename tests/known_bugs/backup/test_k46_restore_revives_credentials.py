"""After a restore, revoked tokens, a replaced password and a deactivated account work again, and
a retired key signs.

In the control the changes come before the backup. Only the token and the key are judged, as a
restore can put those right with no knowledge of the lost future.
"""

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import PASSWORD, Member, sign_in
from tests.known_bugs.rigs.web import call


@known_bug("restored-credentials")
def test_k46_restore_revives_credentials(world):
    old = world.blank().create()
    ada, zoe, eve = (Member(old, name) for name in ("ada", "zoe", "eve"))
    secret = (old.data / "secrets/admin.secret").read_text().strip()

    def in_use(server):
        return next(
            key["key_id"] for key in server.json("key", "list")["keys"] if key["state"] == "in use"
        )

    retired = in_use(old)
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
    old.must("key", "rotate")
    if CONTROL:
        old.must("backup", "--to", world.backups)
    new = world.restored(old)
    tokens, is_back = (
        [each.ask("GET", "/account/whoami")[0] for each in (ada, zoe, eve)],
        in_use(new) == retired,
    )
    print(
        f"The three revoked tokens: expected [401, 401, 401], got {tokens}. The retired key "
        f"signs again: {is_back}"
    )
    print(
        f"The replaced password: {sign_in(new, 'zoe', PASSWORD)[0]}. The deactivated account's: "
        f"{sign_in(new, 'eve', PASSWORD)[0]}"
    )
    bug_if(200 in tokens or is_back)
