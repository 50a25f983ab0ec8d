"""What others can leave in a user's account is bounded, paid for, and goes again."""

import asyncio
import json
from functools import partial
from itertools import count

import pytest

from cairn.accounts import memberships, to_device
from cairn.accounts.changes import account_changes
from cairn.accounts.devices import NewDevice, sign_in
from cairn.accounts.lifecycle import create_account
from cairn.accounts.memberships import MEMBERSHIPS, Membership, admit_invite, read_memberships
from cairn.accounts.previews import MAX_PREVIEW_BYTES, preview_of
from cairn.accounts.users import Account
from cairn.cluster.budget import reservations
from cairn.cluster.budget.lending import LENDER, set_loans
from cairn.cluster.budget.payers import Payer
from cairn.cluster.shard.budget_classes import INVITES, STRANGERS, TO_DEVICE
from cairn.protocol.errors import MatrixError
from cairn.services.accounts.to_device import deliver_each
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import migrate_again
from tests.rigs.time_passing import crowd_shares, expire_all, pass_time
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import new_room

ADA, BOB, EVE = "@ada:cairn.test", "@bob:cairn.test", "@eve:far.test"


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path, shards=1, budget=20_000_000) as local:
        await local.call(create_account, ADA, Account(0), "Ada", NewDevice("A", b"A", None, ""))
        yield local


@pytest.fixture
def advance(monkeypatch):
    return lambda days: pass_time(monkeypatch, days * 86_400)


def stripped(**content):
    content["membership"] = "invite"
    return {"type": "m.room.member", "state_key": ADA, "sender": EVE, "content": content}


async def held(local, budget_class):
    return await local.on_shard(0, lambda shard: reservations.held(shard, budget_class))


async def send(local, server, name, size):
    event = name.encode().ljust(size)
    payer = Payer(TO_DEVICE.name, server)
    await local.call(to_device.deliver_messages, ADA, name.encode(), {"*": event}, payer)


async def inbox(local):
    events = (await local.call(account_changes, ADA, "A", 0)).to_device
    return [event.decode().strip() for event in events]


@pytest.mark.parametrize("letter", ["x", "\x01", "\U0001f5ff"])
def test_a_preview_is_bounded_whatever_it_holds(letter):
    fields = ["name", "topic", "reason", "url", "alias", "displayname", "avatar_url", "other"]
    event = stripped(**dict.fromkeys(fields, letter * 9000), is_direct=True)
    preview = preview_of([event] * 30)
    assert len(preview) <= MAX_PREVIEW_BYTES
    assert json.loads(preview)[-1]["content"].items() >= {
        ("is_direct", True),
        ("membership", "invite"),
    }


async def test_invites_past_a_users_allowance_show_only_their_sender(local, monkeypatch):
    monkeypatch.setattr(memberships, "MAX_PREVIEWS_BYTES", 2500)
    invite = Membership("invite", "$i", EVE, 1, preview_of([stripped(reason="r" * 1000)]))
    for room_id in ("!a", "!b", "!c"):
        await local.call(memberships.record, ADA, room_id, invite)
    await local.call(memberships.record, ADA, "!a", Membership("join", "$j", ADA, 2))
    await local.call(memberships.record, ADA, "!d", invite)
    rows = await read_memberships(local.cluster, ADA)
    assert [room_id for room_id, row in rows.items() if b"rrr" in row.shown] == ["!b", "!d"]
    assert json.loads(rows["!c"].shown) == [stripped()]


async def test_a_crowded_share_declines_a_strangers_invite_in_a_month(local, advance, monkeypatch):
    crowd_shares(monkeypatch)
    payer = Payer(STRANGERS.name, "far.test")
    invite = Membership("invite", "$i", EVE, 0, preview_of([stripped()]), payer=payer)
    await local.call(admit_invite, ADA, "!a", invite)
    seen = {}
    for day in (29, 31, 60, 62):
        advance(day)
        await local.on_shard(0, expire_all)
        row = await local.call(memberships.membership_in, ADA, "!a")
        seen[day] = row and row.membership, await held(local, STRANGERS) > 0
    assert seen == {
        29: ("invite", True),
        31: ("leave", False),
        60: ("leave", False),
        62: (None, False),
    }


async def test_previews_from_format_3_are_bounded_counted_and_made_again(local):
    def store_as_before(shard):
        room = new_room(shard)
        with room.writing():
            invite = room.send(ADA, "m.room.member", {"membership": "invite"}, BOB).event
        return room.room_id, invite.event_id

    def rewrite(shard):
        shown = json.dumps([stripped(reason="SECRET" * 9000)]).encode()
        old = {room_id: (event_id, ADA, 1), "!far": ("$i", EVE, 0)}
        for name, fields in old.items():
            MEMBERSHIPS.put(shard, BOB, name, value=["invite", *fields, shown, "12", 1, False, 1])
        memberships.PREVIEW_BYTES.delete_under(shard)

    room_id, event_id = await local.on_shard(0, store_as_before)
    await local.on_shard(0, rewrite)
    await local.on_shard(0, migrate_again(5))

    async def rows():
        found = await read_memberships(local.cluster, BOB)
        return b"SECRET" not in found[room_id].shown and found

    found = await eventually(rows)
    assert found["!far"].membership == "invite"
    assert await held(local, INVITES) == found["!far"].size < MAX_PREVIEW_BYTES


async def test_a_device_keeps_all_that_its_class_has_room_for(tmp_path):
    async with LocalCluster(tmp_path, shards=1, budget=100 << 30) as local:
        await local.call(create_account, ADA, Account(0), "Ada", NewDevice("A", b"A", None, ""))
        for number in range(40):
            await send(local, "far.test", str(number), 1_000_000)
        kept = await local.on_shard(0, lambda shard: len(list(to_device.MESSAGES.under(shard))))
    assert kept == 40


async def test_a_members_messages_are_never_dropped_to_make_room(local, advance):
    for name in "ab":
        await send(local, ADA, name, 10_000)
    advance(2)
    with pytest.raises(MatrixError, match="no more space"):
        await send(local, ADA, "c", 9000)
    assert await inbox(local) == ["a", "b"]


async def test_a_server_uses_all_idle_space_and_then_loses_its_own_oldest(local, advance):
    """The class has 100,000 bytes."""
    await send(local, "near.test", "first", 1000)
    for name in "abcdefghi":
        await send(local, "far.test", name, 10_000)
    assert await inbox(local) == ["first", *"abcdefghi"]
    advance(1)
    await send(local, "far.test", "j", 10_000)
    dropped = (await local.call(to_device.dropped_messages, 0)).count
    assert (dropped <= 2, await inbox(local)) == (True, ["first", *"abcdefghij"[dropped:]])
    advance(93)
    await local.on_shard(0, expire_all)
    assert (await inbox(local), await held(local, TO_DEVICE)) == ([], 0)


async def test_a_stranger_is_refused_even_what_could_never_fit(local):
    deliveries = [(ADA, b"t", {"A": bytes(60_000)}, Payer(STRANGERS.name, "far.test"))]
    with pytest.raises(MatrixError, match="no more space"):
        await local.call(deliver_each, 0, deliveries, False)


async def test_a_syncing_device_loses_nothing_of_a_burst_that_is_larger_than_the_class(
    local, monkeypatch
):
    monkeypatch.setattr(to_device, "FETCHING_S", 10)
    payer, got = Payer(TO_DEVICE.name, "far.test"), []
    burst = [(ADA, b"%d" % n, {"A": b"%10000d" % n}, payer) for n in range(15)]
    sending = asyncio.ensure_future(local.call(deliver_each, 0, burst, False))

    def sync(shard):
        got.extend(map(int, to_device.read_messages(shard, ADA, "A", 0, None)[0]))
        to_device.read_messages(shard, ADA, "A", shard.position, None)
        return 14 in got

    await eventually(lambda: local.on_shard(0, sync))
    await sending
    assert got == list(range(15))


async def test_members_and_servers_cannot_shut_each_other_out(local, monkeypatch):
    monkeypatch.setattr(to_device, "FETCHING_S", 0)
    taken = []
    for number in range(40):
        await send(local, "far.test", f"early {number}", 3000)
    with pytest.raises(MatrixError, match="no more space"):
        for number in range(40):
            await send(local, f"@{number}:cairn.test", str(number), 3000)
            taken.append(str(number))
    for number in range(40):
        await send(local, "far.test", f"late {number}", 3000)
    assert len(taken) > 20
    assert {*taken, *(f"late {number}" for number in range(35, 40))} <= set(await inbox(local))


async def test_remembered_transactions_block_no_server(local, monkeypatch):
    def talk(shard):
        for number in range(2000):
            to_device.deliver_messages(shard, ADA, b"%64d" % number, {"A": b"key"}, payer)
            assert to_device.read_messages(shard, ADA, "A", 0, None)[0] == [b"key"]
            to_device.empty_inbox(shard, ADA, "A")
            shard.pause()

    monkeypatch.setattr(to_device, "FETCHING_S", 0)
    payer = Payer(TO_DEVICE.name, "far.test")
    await local.on_shard(0, talk)
    assert await held(local, TO_DEVICE) <= 100_000


@pytest.mark.parametrize("is_lent_out", [False, True])
async def test_senders_who_fill_the_class_cost_a_lighter_one_nothing(
    tmp_path, is_lent_out, monkeypatch
):
    """The class has 4 MB. The honest server is no newcomer, and the others get ever lighter."""
    monkeypatch.setattr(to_device, "FETCHING_S", 0)
    devices, numbers = [f"D{number}" for number in range(16)], count()

    def post(shard, server, size):
        number = next(numbers)
        messages, payer = {devices[number % 16]: bytes(size)}, Payer(TO_DEVICE.name, server)
        to_device.deliver_messages(shard, ADA, b"%d" % number, messages, payer)
        shard.pause()

    def flood(shard, server):
        for _ in range(300):
            post(shard, server, 4000)
        return reservations.held(shard, TO_DEVICE, server)

    def talk(shard, server, messages):
        for _ in range(messages):
            post(shard, server, 1000)

    async with LocalCluster(tmp_path, shards=2, budget=800_000_000) as local:
        run = partial(local.on_shard, ADA)
        await local.call(create_account, ADA, Account(0), "Ada", NewDevice("A", b"A", None, ""))
        for name in devices:
            await local.call(sign_in, ADA, NewDevice(name, name.encode(), None, ""), None)
        if is_lent_out:
            await local.call(set_loans, LENDER, 99, {TO_DEVICE.name: 1 << 40})
        await run(lambda shard: talk(shard, "honest.test", 60))
        taken = [await run(partial(flood, server=f"hog{n}.test")) for n in range(3)]
        assert min(taken) > 150_000
        await run(lambda shard: talk(shard, "honest.test", 5))
        for number in range(3, 9):
            await run(partial(flood, server=f"hog{number}.test"))
        await run(lambda shard: talk(shard, "new.test", 5))
        waiting = await run(lambda shard: list(to_device.MESSAGES.under(shard)))
        assert sum(len(message.event) == 1000 for _, message in waiting) == 70


async def test_an_unused_device_does_not_get_all_who_write_to_it_refused(local):
    """Equal senders fill the class, and none of them is over its own share."""
    for number in range(300):
        await send(local, f"{number % 6}.test", str(number), 1000)
    assert (await inbox(local))[-6:] == [str(number) for number in range(294, 300)]
    assert await held(local, TO_DEVICE) <= 100_000


async def test_nor_does_one_whose_small_messages_fill_the_class_with_their_overhead(local):
    for number in range(700):
        await send(local, f"{number % 8}.test", str(number), 30)
    assert (await local.call(account_changes, ADA, "A", 0)).to_device[0].strip() != b"0"


async def test_one_message_for_many_devices_reaches_each_once(local, monkeypatch):
    monkeypatch.setattr(to_device, "MAX_STEP_BYTES", 1500)
    await local.call(sign_in, ADA, NewDevice("B", b"B", None, ""), None)
    for _ in range(2):
        await send(local, "far.test", "a", 1000)
    for device_id in "AB":
        assert len((await local.call(account_changes, ADA, device_id, 0)).to_device) == 1
