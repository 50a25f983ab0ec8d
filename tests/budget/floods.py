"""Floods of lasting rows, each with the numbers of the tables that it must grow."""

import random
from base64 import b64encode
from unittest.mock import patch

from cairn.accounts import backups
from cairn.accounts.account_data import write_account_data
from cairn.accounts.cross_signing import set_signing_keys, sign_user
from cairn.accounts.device_keys import upload_keys
from cairn.accounts.devices import NewDevice, sign_in
from cairn.accounts.filters import store_filter
from cairn.accounts.profiles import set_profile_field
from cairn.protocol.canonical import encode_canonical
from cairn.protocol.signing import SigningKey, encode_base64, sign_json
from cairn.rooms import relations
from cairn.rooms.actions.aliases import list_alias
from cairn.rooms.actions.reports import Report, file_report
from cairn.rooms.actions.sending import send_message
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.ephemeral.companions import set_invited, set_shared
from cairn.rooms.ephemeral.presence import set_presence
from cairn.rooms.ephemeral.receipts import add_receipt, receive_receipts, trim_receipts
from cairn.rooms.model import END
from cairn.rooms.sync.windows import Window, store_window
from cairn.rooms.views import successors
from cairn.rooms.views.news import View
from cairn.rooms.views.updates import Receipt
from cairn.services.push.pushers import Pusher, add_pusher
from tests.rigs.members import text
from tests.rooms.room_rig import ADA, Branch, receive, say

BY_MEMBERS, IN_ROOMS = {}, {}
"""A member's flood makes one request. A room's takes one step on its shard."""
BOB = "@bob:far.test"
RANDOM = random.Random(0)


def noise(size):
    return b64encode(RANDOM.randbytes(size), b"-_").decode()[:size]


def blob(size):
    return b'{"a":"%s"}' % noise(size).encode()


def grows(floods, *tables, version="12"):
    def register(flood):
        floods[flood], flood.version = set(tables), version
        return flood

    return register


@grows(BY_MEMBERS, 92, 109, 111)
async def backed_up_keys(call, user, step):
    if not step:
        await call(backups.create_backup, user, "x", b"{}")
    keys = [backups.RoomKey("!a", noise(20), (False, 0, 0), blob(2100)) for _ in range(20)]
    await call(backups.add_room_keys, user, 1, keys)


@grows(BY_MEMBERS, 108)
async def backup_descriptions(call, user, step):
    await call(backups.create_backup, user, "x", blob(60_000))


@grows(BY_MEMBERS, 93, 94)
async def account_data(call, user, step):
    await call(write_account_data, user, "", noise(200), blob(40_000))


@grows(BY_MEMBERS, 91, 98, 99, 105)
async def devices_and_keys(call, user, step):
    await call(sign_in, user, NewDevice(name := noise(10), name.encode(), noise(100), ""), None)
    keys = {f"signed_curve25519:{number}": blob(2100) for number in range(20)}
    await call(upload_keys, user, name, blob(4000), keys, {})


@grows(BY_MEMBERS, 104)
async def filters(call, user, step):
    await call(store_filter, user, blob(40_000))


@grows(BY_MEMBERS, 81, 82)
async def pushers(call, user, step):
    await call(add_pusher, user, Pusher("a", noise(500), "D", 0, noise(7000), blob(8000)), "s")


@grows(BY_MEMBERS, 78)
async def windows(call, user, step):
    view = View(1, keys=frozenset((noise(200), noise(200)) for _ in range(100 + 10 * step)))
    await call(store_window, user, str(step), 0, Window([view]))


@grows(BY_MEMBERS, 200, 810)
async def reports(call, user, step):
    await call(file_report, 0, Report(user, noise(1000)), blob(4000))


@grows(BY_MEMBERS, 80, 103, 112, 223)
async def profiles(call, user, step):
    await call(set_presence, user, "D", "online", noise(1000))
    await call(set_profile_field, user, "displayname", b'"%s"' % noise(200).encode())
    await call(set_profile_field, user, f"org.example.{step}", blob(10_000))


def signing_key(user, usage, signer=None):
    public = encode_base64((key := SigningKey.generate(user)).public_key)
    key.key_id = f"ed25519:{public}"
    body = {"user_id": user, "usage": [usage], "keys": {key.key_id: public}, "a": noise(3000)}
    return key, sign_json(body, signer) if signer else body


@grows(BY_MEMBERS, 102, 106, 107)
async def signatures(call, user, step):
    master, body = signing_key(user, "master")
    signer, signed = signing_key(user, "user_signing", master)
    keys = {"master": encode_canonical(body), "user_signing": encode_canonical(signed)}
    await call(set_signing_keys, user, keys, True)
    for other in (stranger() for _ in range(8)):
        theirs = signing_key(other, "master")[1]
        upload = encode_canonical(sign_json(theirs, signer))
        await call(sign_user, user, other, encode_canonical(theirs), upload)


def stranger():
    return f"@{RANDOM.randbytes(50).hex()}:{RANDOM.randbytes(30).hex()}.test"


@grows(IN_ROOMS, 26, 36, 39, 41, 44, 45, 235)
def joins(room):
    join = (branch := Branch(room)).member(user := stranger())
    receive(room, join, branch.say(user))


@grows(IN_ROOMS, 40, 74, 128, 130, 1207, 1562)
def joins_and_kicks(room):
    receive(room, Branch(room).member(user := stranger()))
    with room.writing():
        room.send(ADA, "m.room.member", {"membership": "leave"}, user)


@grows(IN_ROOMS, 23, 24, 27)
def state(room):
    with room.writing():
        room.send(ADA, noise(200), {"a": noise(1000)}, noise(200))


@grows(IN_ROOMS, 46, 246)
def redactions(room):
    message = (branch := Branch(room)).say(BOB)
    receive(room, message, branch.event(BOB, "m.room.redaction", {"redacts": message.event_id}))


@grows(IN_ROOMS, 52)
def redacted_rules(room):
    content = {"join_rule": "public", "more": noise(5000)}
    rule = (branch := Branch(room)).event(ADA, "m.room.join_rules", content, "")
    receive(room, rule, branch.event(ADA, "m.room.redaction", {"redacts": rule.event_id}))


@grows(IN_ROOMS, 47)
def redactions_of_nothing(room):
    receive(room, Branch(room).event(BOB, "m.room.redaction", {"redacts": f"${noise(43)}"}))


@grows(IN_ROOMS, 31, 32, 165, 512, 781)
def gaps(room):
    missing, branch = [f"${noise(43)}" for _ in range(9)], Branch(room)
    with room.writing():
        states = dict.fromkeys(missing, room.state_from_ids(branch.state.values()))
        room.receive(branch.say(BOB, also=missing), states)


@grows(IN_ROOMS, 29, 34, 57)
def forks(room):
    join = room.lookup(room.state_event(("m.room.member", BOB)).event_id).entry
    receive(room, *(Branch(room, join).say(BOB, noise(10)) for _ in range(3)))


@grows(IN_ROOMS, 73)
def remote_receipts(room):
    receipt = Receipt(0, BOB, "m.read", noise(250), f"${noise(250)}", 1)
    receive_receipts(room.shard, {room.room_id: [receipt]})


@grows(IN_ROOMS, 88, 196, 197, 198, 199, 222, 552, 553)
def threads(room):
    for _ in range(3):
        root = say(room).event.event_id
        content = text("hi") | {"m.relates_to": {"rel_type": "m.thread", "event_id": root}}
        with room.writing():
            reply = room.send(ADA, "m.room.message", content).event.event_id
            reaction = {"rel_type": "m.annotation", "event_id": root, "key": noise(200)}
            room.send(ADA, "m.reaction", {"m.relates_to": reaction})
        add_receipt(room.shard, room.room_id, ADA, "m.read.private", reply, root)


@grows(IN_ROOMS, 25, 59, 79, 89, 225, 250, 361)
def mentions(room):
    content = {"body": "hi", "m.mentions": {"user_ids": [ADA]}}
    receive(room, Branch(room).event(BOB, "m.room.message", content))


@grows(IN_ROOMS, 193)
def aliases(room):
    list_alias(room.shard, room.room_id, f"#{noise(200)}:cairn.test", True)


@grows(IN_ROOMS, 28, 48, 176, 206, 233)
def pins_and_cuts(room):
    join = (branch := Branch(room)).member(user := stranger())
    receive(room, join, branch.say(user))
    held = room.state_event(("m.room.pinned_events", ""))
    pinned = [*(held.content["pinned"] if held else []), say(room, noise(2000)).event.event_id]
    with room.writing():
        room.send(ADA, "m.room.pinned_events", {"pinned": pinned}, "")
    compact_room(room.shard, room.room_id)


@grows(IN_ROOMS, 35)
def distant_parents(room):
    first = say(room).event.event_id
    receive(room, *map((branch := Branch(room)).say, [BOB] * 3))
    receive(room, branch.say(BOB, also=[first, room.event_id(room.head.last // 2)]))


@grows(IN_ROOMS, 38)
def chains_of_invites(room):
    join = (branch := Branch(room)).member(user := stranger())
    receive(room, join, branch.member(stranger(), "invite", user))


@grows(IN_ROOMS, 71, 190, 610, 2181)
def members_of_ours(room):
    user = f"@{RANDOM.randbytes(100).hex()}:cairn.test"
    with room.writing():
        room.send(user, "m.room.member", {"membership": "join"}, user)
    for _ in range(3):
        sending = room.room_id, user, noise(200), "send", noise(10)
        send_message(room.shard, *sending, "m.room.message", b'{"msgtype":"m.text","body":""}')


@grows(IN_ROOMS, 1201)
def joins_to_a_claimed_successor(room):
    with patch.object(successors, "predecessor", return_value="!old:far.test"):
        members_of_ours(room)


@grows(IN_ROOMS, 1400, 1401)
def reactions_in_threads(room):
    for _ in range(3):
        root = say(room).event.event_id
        content = text("hi") | {"m.relates_to": {"rel_type": "m.thread", "event_id": root}}
        with room.writing():
            reply = room.send(ADA, "m.room.message", content).event.event_id
            reaction = {"rel_type": "m.annotation", "event_id": reply, "key": "+"}
            room.send(ADA, "m.reaction", {"m.relates_to": reaction})
        add_receipt(room.shard, room.room_id, ADA, "m.read", reply, root)
    trim_receipts(room.shard)


@grows(IN_ROOMS, 75, 1206)
def companions(room):
    """Their rows lie on the shards of their users, and the room pays for the events."""
    receive(room, Branch(room).member(user := stranger()))
    set_shared(room.shard, user, room.room_id, True)
    receive(room, Branch(room).member(user := stranger(), "invite", BOB))
    set_invited(room.shard, user, room.room_id, True)


@grows(IN_ROOMS, 1561)
def replies_that_their_thread_outlasts(room):
    root = next((each for _, each in relations.threads_of(room, END)), None)
    relation = {"rel_type": "m.thread", "event_id": root or say(room).event.event_id}
    for _ in range(10):
        with room.writing():
            room.send(ADA, "m.room.message", text("hi") | {"m.relates_to": relation})
    compact_room(room.shard, room.room_id, 1)
