"""An account that is past a limit, or has rows that Cairn would not write, works after the move."""

import json

import pytest

from cairn.accounts import backups
from cairn.accounts.account_data import QUOTA, write_account_data
from cairn.accounts.device_keys import DEVICE_KEYS, KEY_QUOTA, upload_keys
from cairn.accounts.device_lists import version_of
from cairn.accounts.devices import remove_devices
from cairn.accounts.sessions import Device
from cairn.accounts.users import Account
from cairn.importing.shard import accounts as copies
from cairn.importing.shard.ending import end_import
from cairn.importing.shard.phase import begin_import
from cairn.protocol.errors import MatrixError
from tests.importing.test_commands_for_moving_in import refusal
from tests.importing.test_nothing_is_lost_in_silence import begin
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import q
from tests.rigs.local import LocalCluster
from tests.rigs.members import Member, section
from tests.rigs.migrations import migrate_again
from tests.rigs.moving_in import OldServer
from tests.rigs.web import raw

ADA = "@ada:cairn.test"
BACKUP = {"algorithm": "a", "auth_data": {}}


def pusher(key):
    names = dict.fromkeys(("app_id", "app_display_name", "device_display_name", "lang"), "a")
    data = {"url": "http://127.0.0.1:1/_matrix/push/v1/notify"}
    return names | {"kind": "http", "pushkey": key, "data": data}


def test_an_account_past_every_limit_goes_on(world):
    ada = Member(synapse := OldServer(world).start(), "ada")
    own, room = f"/user/{q(ada.id)}", ada.room()
    spare = [f"OLD{number}" for number in range(600)]
    synapse.sql(
        "INSERT INTO devices (user_id, device_id) SELECT %s, unnest(%s::text[])", ada.id, spare
    )
    for number in range(21):
        ada.ok("POST", "/room_keys/version", BACKUP)
        ada.ok("POST", "/pushers/set", pusher(str(number)))
    for number in range(201):
        ada.ok("PUT", f"/pushrules/global/content/{number}", {"pattern": "x" * 50, "actions": []})
    ada.ok("POST", "/keys/upload", {"one_time_keys": {f"a{n % 9}:{n}": "k" for n in range(1001)}})
    ada.ok("PUT", f"{own}/account_data/m.direct", direct := {"@a:b": ["!a:b" * 150_000]})
    types = [f"test.{number:0100}" for number in range(6000)] + ["m.room.message"]
    wide = ada.ok("POST", f"{own}/filter", {"room": {"timeline": {"types": types, "limit": 2.0}}})
    said = ada.say(room)
    ada.send(room, "test.unwanted", {})

    cairn = synapse.move()
    shown = section(ada.sync(filter=wide["filter_id"]), "join", room)["timeline"]["events"]
    assert [each["event_id"] for each in shown] == [said]
    assert len(ada.ok("GET", "/pushers")["pushers"]) == 21
    writes = [
        ("POST", "/login", ada.proof),
        ("POST", "/room_keys/version", BACKUP),
        ("POST", "/pushers/set", pusher("new")),
        ("PUT", f"/pushrules/global/room/{q(room)}", {"actions": []}),
        ("PUT", "/pushrules/global/content/new", {"pattern": "new", "actions": []}),
        ("POST", "/keys/upload", {"fallback_keys": {"a0:new": "k"}}),
        ("PUT", f"{own}/account_data/m.direct", direct | {"@new:b": []}),
        ("POST", f"{own}/filter", {"room": {}}),
        ("POST", "/delete_devices", {"devices": spare, "auth": ada.proof}),
    ]
    assert [path for method, path, body in writes if ada.ask(method, path, body)[0] != 200] == []
    assert len(ada.ok("GET", "/devices")["devices"]) == 2
    assert ada.ask("PUT", f"{own}/account_data/test.other", direct)[0] == 413
    assert not tracebacks(cairn)


def test_odd_rows_work_or_are_named(world):
    synapse = OldServer(world).start()
    bot, odd = Member(synapse, "bot").upload_keys(unsigned={}), Member(synapse, "odd").upload_keys()
    master = {"user_id": bot.id, "usage": ["master"], "keys": {"ed25519:mine": "A" * 43}}
    bot.ok("POST", "/keys/device_signing/upload", {"master_key": master})
    own, room = f"/user/{q(odd.id)}", odd.room()
    odd.ok("POST", "/pushers/set", pusher("ported"))
    odd.ok("PUT", f"{own}/account_data/m.ignored_user_list", {"ignored_users": {}})
    odd.ok("PUT", f"{own}/rooms/{q(room)}/tags/a", {})
    for name in ("kept", "damaged"):
        odd.ok("PUT", f"/pushrules/global/content/{name}", {"pattern": name, "actions": []})
    synapse.retire()
    synapse.sql(r"UPDATE pushers SET data = '\x' || encode(convert_to(data, 'UTF8'), 'hex')")
    synapse.sql("UPDATE e2e_device_keys_json SET key_json = '[1]' WHERE user_id = %s", odd.id)
    synapse.sql("UPDATE account_data SET content = '[]'")
    synapse.sql("""UPDATE room_tags SET content = '{"order": NaN}'""")
    synapse.sql("UPDATE push_rules SET actions = '[' WHERE rule_id = 'global/content/damaged'")
    synapse.sql(
        """INSERT INTO room_reports (id, received_ts, room_id, user_id, reason)
        SELECT n, n, %s, %s, '' FROM generate_series(1, 5002) n""",
        *(room, odd.id),
    )

    bot.server = odd.server = cairn = begin(synapse, "stopped")
    said = refusal(cairn, "cutover")
    assert "pushers: 1 " in said and "reports: 2 " in said and bot.id not in said
    for lost in ("devices and their keys: 2 ", "account data and filters: 3 ", "push rules: 2 "):
        assert f"{odd.id} ({lost}in Synapse, 1 in the copy)" in said
    cairn.must("move", "cutover", "--accept=pushers", "--accept=reports", "--accept=uncopied-data")
    wish = json.dumps({"device_keys": {bot.id: [], odd.id: []}}).encode()
    reply = raw(cairn.port, "POST", "/_matrix/client/v3/keys/query", wish, bot.headers)[1]
    assert reply.count(b'"unsigned"') == 1
    assert list(json.loads(reply)["device_keys"][bot.id]) == [bot.device]
    assert bot.ask("POST", "/login", bot.proof)[0] == 200
    assert section(odd.sync(), "join", room)
    assert odd.ok("GET", "/pushrules/global/content/kept")["pattern"] == "kept"
    assert not tracebacks(cairn)


def move_in(*steps, keys=None, one_time=()):
    def run(shard):
        begin_import(shard, 0, 1, 0)
        copies.copy_account(shard, ADA, copies.AccountCopy(Account(0), b"{}", {}, 0))
        for name, key in (keys or {"PHONE": None}).items():
            copy = copies.DeviceCopy(name, Device(name.encode(), None, 0, ""), key, one_time, [])
            copies.copy_devices(shard, ADA, [copy])
        for step in steps:
            step(shard)
        end_import(shard, 0)

    return run


@pytest.mark.parametrize(("level", "brought", "most"), [(8, 21, 42), (8, 19, 20), (7, 21, 21)])
async def test_it_may_grow_to_twice_what_it_brought_past_a_limit(tmp_path, level, brought, most):
    def copy_backups(shard):
        for version in range(1, brought + 1):
            copies.copy_backup(shard, ADA, backups.Backup(version, "a", b"{}"), False)

    async with LocalCluster(tmp_path, shards=1, level=level) as local:
        await local.on_shard(0, move_in(copy_backups))
        for _ in range(most - brought):
            await local.call(backups.create_backup, ADA, "a", b"{}")
        await local.reopen(0)
        with pytest.raises(MatrixError, match="Delete one first"):
            await local.call(backups.create_backup, ADA, "a", b"{}")


async def test_it_may_grow_past_quotas_of_bytes_and_shed_any_number_of_keys(tmp_path):
    def copy_notes(shard):
        for number in range(QUOTA.limit(shard) // 400_000 + 1):
            copies.copy_account_data(shard, ADA, [("", str(number), bytes(400_000))])
        assert KEY_QUOTA.quota.limit(shard) < 10_000_000

    one_time = [(f"a:{number}", b'"key"') for number in range(120_000)]
    async with LocalCluster(tmp_path, shards=1, budget=200_000_000) as local:
        await local.on_shard(0, move_in(copy_notes, one_time=one_time))
        await local.call(write_account_data, ADA, "", "new", b"{}")
        counts = await local.call(upload_keys, ADA, "PHONE", None, {"a:new": b'"key"'}, {})
        assert counts["a"] == len(one_time) + 1
        await local.call(remove_devices, ADA, ["PHONE"])


@pytest.mark.parametrize("level", [7, 8])
async def test_keys_that_an_earlier_move_stored_are_mended_and_announced(tmp_path, level):
    keys = {"BOT": b'{"keys":{},"unsigned":{}}', "LIST": b"[1]", "SOUND": b'{"keys":{}}'}

    def held(shard):
        return [DEVICE_KEYS.get(shard, ADA, name) for name in keys], version_of(shard, ADA)

    async with LocalCluster(tmp_path, shards=1, level=level) as local:
        await local.on_shard(0, migrate_again(245))
        await local.on_shard(0, move_in(keys=keys))
        _, version = await local.on_shard(0, held)
        await local.on_shard(0, migrate_again(245))
        assert await local.on_shard(0, held) == ([keys["SOUND"], None, keys["SOUND"]], version + 2)
