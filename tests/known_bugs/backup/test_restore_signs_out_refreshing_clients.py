"""A restore signs out, with `soft_logout` false, every client that has refreshed its token since
the backup.

A client refreshes its token once between the backup and the restore. The control does not refresh.
"""

from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("restored-accounts")
def test_restore_signs_out_refreshing_clients(world):
    old = world.blank().create()
    ada = Member(old, "ada", refresh_token=True)
    tokens = ada.login
    old.must("backup", "--to", world.backups)
    if not CONTROL:
        tokens = ada.ok("POST", "/refresh", {"refresh_token": tokens["refresh_token"]})
        ada.token = tokens["access_token"]
    ada.ok("GET", "/sync")
    world.restored(old)
    sync = ada.ask("GET", "/sync")
    if sync[0] == 200:
        print("The client goes on, as expected")
        return
    ada.token = None
    refresh = ada.ask("POST", "/refresh", {"refresh_token": tokens["refresh_token"]})
    print(
        f"Expected: the client goes on, or at worst a soft logout.\nGot /sync: {sync}\n"
        f"Got /refresh: {refresh}"
    )
    bug_if(refresh[0] != 200 and not (sync[1].get("soft_logout") and refresh[1].get("soft_logout")))
