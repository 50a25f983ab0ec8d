"""`cairn restore --at` takes the rooms back, but not accounts, passwords and keys."""

from msgspec.structs import replace

from cairn.backup.points import name_of_instant
from cairn.backup.store import Store
from cairn.runtime.clock import now_ms
from tests.accounts.members import Key, operator
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import q, until
from tests.rigs.members import PASSWORD, Member, sign_in

NEW_PASSWORD = "another long one"
ADMIN = "/_synapse/admin"


def change_password(member):
    member.ok("POST", "/account/password", {"new_password": NEW_PASSWORD, "auth": member.proof})


def back_up(world, server):
    server.must("backup", "--to", world.backups, "--keep", "9")
    return max(world.backups.glob("points/[!.]*"))


def refusal(world, *options):
    code, said = world.blank().attempt("restore", "--from", world.backups, *options)
    assert code == 1, said
    return " ".join(said.split())


def password_of_alice(server):
    [password] = [p for p in (PASSWORD, NEW_PASSWORD) if sign_in(server, "alice", p)[0] == 200]
    return password


def test_every_kind_of_credential_is_the_newest(world):
    home = world.blank().create()
    alice, closed, boss, locked = (Member(home, n) for n in ("alice", "closed", "boss", "locked"))
    stolen, room, admin = alice.another_device().upload_keys(), alice.room(), operator(home)
    closed.join(room)
    secret = f"/user/{q(alice.id)}/account_data/m.cross_signing.master"
    alice.ok("PUT", secret, {"is": "old"})
    admin.ok("PUT", f"{ADMIN}/v1/users/{q(boss.id)}/admin", {"admin": True})
    admin.ok("POST", f"{ADMIN}/v1/registration_tokens/new", {"token": "leaked"})
    first = back_up(world, home)

    mistake = alice.say(room)
    master = Key(alice.id).published("master")
    alice.ok("POST", "/keys/device_signing/upload", {"master_key": master})
    alice.ok("PUT", secret, {"is": "new"})
    version = alice.ok("POST", "/room_keys/version", {"algorithm": "a", "auth_data": {}})["version"]
    key = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True, "session_data": {}}
    alice.ok("PUT", room_key := f"/room_keys/keys/{q(room)}/s?version={version}", key)
    change_password(alice)
    newcomer = Member(home, "newcomer").upload_keys()
    keys = alice.devices_of(newcomer.id)
    closed.ok("POST", "/account/deactivate", {"auth": closed.proof, "erase": True})
    admin.ok("PUT", f"{ADMIN}/v1/users/{q(boss.id)}/admin", {"admin": False})
    admin.ok("PUT", f"{ADMIN}/v2/users/{q(locked.id)}", {"locked": True})
    admin.ok("DELETE", f"{ADMIN}/v1/registration_tokens/leaked")
    back_up(world, home)

    admin = operator(new := world.restored(home, "--at", first.name, "--keep-sessions"))
    assert not alice.sees(room, mistake)
    assert password_of_alice(new) == NEW_PASSWORD
    statuses = [
        each.ask("GET", "/account/whoami")[0] for each in (stolen, closed, locked, newcomer)
    ]
    assert statuses == [401, 401, 401, 200]
    assert sign_in(new, "closed", PASSWORD)[0] == 403
    assert boss.ask("GET", f"{ADMIN}/v2/users")[0] == 403
    assert admin.ok("GET", f"{ADMIN}/v1/registration_tokens")["registration_tokens"] == []
    assert (alice.devices_of(newcomer.id), alice.devices_of(alice.id)) == (keys, [])
    published = alice.ok("POST", "/keys/query", {"device_keys": {alice.id: []}})
    assert published["master_keys"][alice.id]["keys"] == master["keys"]
    assert alice.ok("GET", room_key) == key
    assert until(lambda: alice.ok("GET", secret) == {"is": "new"}, 60)
    assert until(lambda: alice.membership(room, closed.id) == "leave", 60)
    assert not admin.ok("GET", f"{ADMIN}/v2/users/{q(closed.id)}")["displayname"]
    assert alice.ok("GET", f"/profile/{q(newcomer.id)}") == {"displayname": "newcomer"}
    new.must("verify")
    assert not tracebacks(new)


def test_only_a_sound_backup_that_follows_from_it_is_believed(world):
    home = world.blank().create()
    alice = Member(home)
    first = back_up(world, home)
    change_password(alice)
    second = back_up(world, home)
    Member(home, "newcomer")
    third = back_up(world, home)
    (damaged := back_up(world, home)).write_bytes(b"damage")
    said = refusal(world, "--at", first.name)
    assert f"{damaged.name} cannot be read" in said
    assert f"--credentials-from {third.name}" in said
    assert "--old-credentials" in refusal(world, "--at", third.name)
    assert third.name in refusal(world, "--at", second.name, "--credentials-from", first.name)

    gone_back = world.restored(home, "--at", first.name, "--old-credentials")
    assert password_of_alice(gone_back) == PASSWORD
    other = back_up(world, gone_back)
    damaged.unlink()
    said = refusal(world, "--at", second.name)
    assert f"{other.name} is of another history" in said
    assert alice.id in said

    new = world.restored(gone_back, "--at", second.name, "--credentials-from", third.name)
    assert password_of_alice(new) == NEW_PASSWORD
    assert sign_in(new, "newcomer", PASSWORD)[0] == 200
    assert alice.ask("GET", "/account/whoami")[1]["soft_logout"] is True


def test_the_rest_of_a_continuous_backup_counts_as_newer(world):
    home = world.blank().create()
    alice = Member(home)
    with (said := world.root / "backup.out").open("w") as output:
        follower = home.begin("backup", "--follow", "--to", world.backups, stdout=output)
    assert until(lambda: "up to date" in said.read_text(), 120)
    its_first_second = max(world.backups.glob("points/[!.]*")).stem
    assert until(lambda: not name_of_instant(now_ms()).startswith(its_first_second), 10)
    alice.room()
    change_password(alice)
    follower.kill()
    follower.wait()
    new = world.restored(home, "--at", its_first_second, "--keep-sessions")
    assert alice.ok("GET", "/joined_rooms") == {"joined_rooms": []}
    assert password_of_alice(new) == NEW_PASSWORD


def test_more_secrets_than_one_step_may_write_come_along(world):
    home = world.blank().create()
    alice, content = Member(home), {"is": "x" * 480_000}
    first = back_up(world, home)
    paths = [f"/user/{q(alice.id)}/account_data/m.secret_storage.key.{n}" for n in range(16)]
    for path in paths:
        alice.ok("PUT", path, content)
    back_up(world, home)
    new = world.restored(home, "--at", first.name, "--keep-sessions")
    assert until(lambda: all(alice.ask("GET", path) == (200, content) for path in paths), 60)
    assert not tracebacks(new)


def reopen_for_another(server, member, erase):
    admin, wish = operator(server), {"deactivated": False, "password": NEW_PASSWORD}
    admin.ok("POST", f"{ADMIN}/v1/deactivate/{q(member.id)}", {"erase": erase})
    admin.ok("PUT", f"{ADMIN}/v2/users/{q(member.id)}", wish)
    return Member(server, member.name, NEW_PASSWORD, login=True)


def test_whoever_has_a_reopened_account_inherits_nothing(world):
    home = world.blank().create()
    erased, emptied, bare, same = (Member(home, n) for n in ("erased", "emptied", "bare", "same"))
    bare.room("private_chat")
    for member in emptied, same:
        member.ok("PUT", f"/user/{q(member.id)}/account_data/m.direct", {})
    first = back_up(world, home)
    heirs = [reopen_for_another(home, each, each is erased) for each in (erased, emptied, bare)]
    back_up(world, home)
    home.stop()
    new = world.blank(like=home)
    options = "--from", world.backups, "--budget", "5GB", "--at", first.name, "--keep-sessions"
    said = new.must("restore", *options)
    new.up()
    for heir in heirs:
        assert sign_in(new, heir.name, NEW_PASSWORD)[0] == 403
        assert heir.ask("GET", "/account/whoami")[0] == 401
        assert heir.id in said
    assert sign_in(new, "same", PASSWORD)[0] == 200
    assert not tracebacks(new)


def test_before_reopenings_were_counted_a_doubt_costs_only_the_rooms_that_were_left(world):
    home = world.blank().create()
    doubted, with_data, with_device = (Member(home, n) for n in ("doubted", "data", "device"))
    bot, admin = Member(home, "bot", None), operator(home)
    with_data.ok("PUT", f"/user/{q(with_data.id)}/account_data/m.direct", {})
    kept, left = doubted.room(), doubted.room()
    for member in (spared := (with_data, with_device, bot)):
        member.join(left)
    first = back_up(world, home)
    (store := Store(world.backups)).add(replace(store.choose(first.name), data_format=6))
    for member in doubted, *spared:
        member.do(left, "leave")
        assert until(lambda it=member: left not in rooms_of(it), 60)
    change_password(with_device)
    bot.ok("POST", "/logout", {})
    for member in doubted, with_data:
        admin.ok(
            "POST", f"{ADMIN}/v1/reset_password/{q(member.id)}", {"new_password": NEW_PASSWORD}
        )
    back_up(world, home)
    home.stop()
    new = world.blank(like=home)
    options = "--from", world.backups, "--budget", "5GB", "--at", first.name, "--keep-sessions"
    said = new.must("restore", *options)
    assert [each for each in (doubted, *spared) if each.id in said] == [doubted]
    doubted = Member(new.up(), "doubted", NEW_PASSWORD, login=True)
    assert until(lambda: rooms_of(doubted) == [kept], 60)
    assert [with_device.membership(left, each.id) for each in spared] == ["join"] * 3


def rooms_of(member):
    return member.ok("GET", "/joined_rooms")["joined_rooms"]
