"""A bridge gets each acknowledged event once and in order, whatever happens to the server."""

import threading
from contextlib import contextmanager

from tests.bridges.scripted import ScriptedBridge
from tests.rigs.basics import need, until
from tests.rigs.members import Member


@contextmanager
def talking(member, rooms):
    """Numbered lines, in turn in each room. Gives those that have been acknowledged."""
    said, is_over = [], threading.Event()

    def talk():
        while not is_over.is_set():
            member.say(rooms[len(said) % len(rooms)], line := str(len(said)))
            said.append(line)

    (thread := threading.Thread(target=talk, daemon=True)).start()
    try:
        yield said
        need(thread.is_alive(), "the talk")
    finally:
        is_over.set()
        thread.join()


def more(said, count=30):
    wanted = len(said) + count
    need(until(lambda: len(said) >= wanted, 120, 0.05), "more lines")


def bridged(world, server, rooms=4):
    ada, bridge = Member(server, "ada"), ScriptedBridge(world, server).add()
    made = [ada.room() for _ in range(rooms)]
    for room in made:
        bridge.bot.join(room)
    return ada, bridge, made


def test_through_the_death_of_each_node_and_a_move(world):
    ada, bridge, rooms = bridged(world, old := world.cairn(nodes=3).start())
    new = world.up("new", "--shards", 4, "--budget", "10GB", standby=True)
    with talking(ada, rooms) as said:
        for name in [node.name for node in old.nodes()]:
            victim, survivor = sorted(old.nodes(), key=lambda node: node.name != name)[:2]
            ada.server = old.address_of(survivor)
            more(said)
            old.kill(victim)
            more(said)
            bridge.awaits(said[-1])
            old.restart(victim)
            old.wait_ready()
        new.wait_up()
        old.must("move", "start", "--to", new.data)
        bridge.stop_taking()
        more(said)
        old.must("move", "cutover")
        more(said)
        bridge.take_again()
    bridge.awaits(said[-1], seconds=50)
    assert bridge.lines() == said and not bridge.repeats_differ()
    bridge.server, new.server_name = new, old.server_name
    bridge.bot.say(rooms[0], "from the bridge")
    bridge.awaits("from the bridge")


def test_through_a_cut_and_a_restore(world):
    ada, bridge, [room] = bridged(world, old := world.cairn().start(), rooms=1)
    ada.say(room, "first")
    bridge.awaits("first")
    bridge.stop_taking()
    for number in range(150):
        ada.say(room, str(number))
    old.must("compact", "--room", room, "--keep-newest", 1, "--at-once")
    need("0" not in [each["content"].get("body") for each in ada.history(room)], "the cut")
    old.must("backup", "--to", world.backups)
    lost = bridge.puppet("lost")
    bridge.take_again()
    for number in range(5):  # Their transactions' IDs belong to a future that is lost.
        ada.say(room, f"lost {number}")
        bridge.awaits(f"lost {number}")
    assert bridge.lines()[:151] == ["first", *map(str, range(150))]

    bridge.server = lost.server = world.restored(old)
    lost.join(room)
    bridge.puppet("new").join(room)
    bridge.bot.say(room, "restored")
    bridge.awaits("restored")
    assert not bridge.repeats_differ()


def test_going_back_to_an_earlier_backup_revives_no_token(world):
    ada, removed, [room] = bridged(world, old := world.cairn().start(), rooms=1)
    removed.stop_taking()
    ada.say(room)
    earlier = old.json("backup", "--to", world.backups)["backup"]
    old.must("bridge", "remove", removed.id)
    added = ScriptedBridge(world, old).add()
    old.must("backup", "--to", world.backups)
    added.server = removed.server = world.restored(old, "--at", earlier)
    assert [each.bot.once("GET", "/account/whoami")[0] for each in (removed, added)] == [401, 200]
    assert removed.add().queue()["waiting"] == 0


def test_a_dead_bridge_loses_its_own_oldest_events_and_nothing_else(world):
    server = world.cairn(budget="1GB").start()
    ada, dead, [room] = bridged(world, server, rooms=1)
    (alive := ScriptedBridge(world, server).add()).bot.join(room)
    need(until(lambda: len(dead.got()) == 2), "the joins")
    dead.stop_taking()
    lines = [f"{number} {'x' * 50_000}" for number in range(100)]
    for line in lines:
        ada.say(room, line)
        alive.awaits(line)

    queue = dead.queue()
    assert queue["dropped"] and queue["waiting_bytes"] <= queue["limit_bytes"]
    assert until(lambda: "will never get" in str(server.json("budget", "show")["warnings"]), 60)
    assert until(lambda: server.json("budget", "show")["layers"].get("bridges"), 60)
    assert [e["content"]["body"] for e in ada.history(room) if "body" in e["content"]] == lines
    dead.take_again()
    dead.awaits(lines[-1])
    assert dead.lines() == lines[:1] + lines[1 + queue["dropped"] :] and alive.lines() == lines
    assert until(lambda: dead.queue()["waiting_bytes"] == 0) and not dead.repeats_differ()


def test_invites_and_messages_from_another_server(world):
    ours, theirs = world.cairn(), world.cairn()
    world.start()
    bridge, bob = ScriptedBridge(world, ours).add(), Member(theirs, "bob")
    room = bob.room("private_chat", name="Far", invite=[bridge.name_of("a")], is_direct=True)
    [invite] = need(until(bridge.got), "the invite")
    assert (invite["room_id"], invite["sender"]) == (room, bob.id) and invite["content"][
        "is_direct"
    ]
    assert {"name": "Far"} in [e["content"] for e in invite["unsigned"]["invite_room_state"]]
    bob.say(room, "before the join")
    (puppet := bridge.puppet("a")).join(room, theirs)
    bob.do(room, "invite", bridge.name_of("b"))
    bob.say(room, "hello")
    bridge.awaits("hello")
    puppet.history(room)
    puppet.say(room, "end")
    bridge.awaits("end")
    members = [e["content"]["membership"] for e in bridge.got() if e["type"] == "m.room.member"]
    assert (members, bridge.lines()) == (["invite", "join", "invite"], ["hello", "end"])
