"""heisenbridge with ngircd, and mautrix with matrix-nio. `scripts/install-bridges` gets them."""

import asyncio
import platform
import socket
import threading
from pathlib import Path

import pytest

from sim.servers.ports import free_port
from sim.servers.processes import environment
from tests.bridges.scripted import ScriptedBridge
from tests.real_clients.nio_device import NioDevice
from tests.rigs.basics import need, until
from tests.rigs.members import PASSWORD, Member
from tests.rigs.moving_in import OldServer

TOOLS = Path(__file__).parents[2] / ".tools"
pytestmark = pytest.mark.skipif(
    not (TOOLS / "ngircd").exists(), reason="Run scripts/install-bridges"
)
in_thread = asyncio.to_thread

NGIRCD = """
[Global]
Name = irc.test
Info = A test
Listen = 127.0.0.1
Ports = {port}
MotdPhrase = Hello
[Limits]
MaxPenaltyTime = 0
[Options]
DNS = no
Ident = no
PAM = no
IncludeDir = {folder}
"""


def run(world, name, *argv, **options):
    """Gives the file that has its output."""
    log = world.root / f"{name}.log"
    with log.open("a") as output:
        world.spawn(*argv, stdout=output, cwd=world.root, **options)
    world.cleanups.callback(lambda: print(f"{name} ends:\n{log.read_text()[-3000:]}"))
    return log


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def kill_owner(server, key):
    """Unless that node serves the port that the bridge calls. Another then dies in its place."""
    others = [node for node in server.nodes() if server.address_of(node)[1] != server.port]
    owner = server.owners()
    server.kill(victim := min(others, key=lambda node: node.name != owner(key)))
    return victim


class IrcUser:
    def __init__(self, world):
        self.port, self.heard, self.lines = free_port(), [], []
        (folder := world.root / "empty").mkdir()
        (file := world.root / "ngircd.conf").write_text(
            NGIRCD.format(port=self.port, folder=folder)
        )
        usr = TOOLS / "ngircd/usr"
        libraries = {"LD_LIBRARY_PATH": f"{usr}/lib:{usr}/lib/{platform.machine()}-linux-gnu"}
        run(world, "ngircd", usr / "sbin/ngircd", "-n", "-f", file, env=environment() | libraries)
        need(until(lambda: is_listening(self.port)), "ngircd")
        self._link = world.cleanups.enter_context(
            socket.create_connection(("127.0.0.1", self.port))
        )
        threading.Thread(target=self._listen, daemon=True).start()
        self.write("NICK ivy\r\nUSER ivy 0 * :Ivy")
        need(until(lambda: " 001 " in str(self.heard)), "the welcome")
        self.write("JOIN #talk")

    def write(self, line):
        self._link.sendall(f"{line}\r\n".encode())

    def _listen(self):
        for line in map(str.rstrip, self._link.makefile()):
            self.heard.append(line)
            if line.startswith("PING"):
                self.write(line.replace("PING", "PONG"))
            elif "PRIVMSG #talk :" in line:
                self.lines.append(line.partition("#talk :")[2])


def bodies(member, room):
    return [each["content"]["body"] for each in member.history(room) if "body" in each["content"]]


def open_channel(ada, irc):
    """What its owner tells heisenbridge. Gives the channel's room."""
    known = set()

    def tell(room, command, answer):
        ada.say(room, command)
        need(until(lambda: answer in str(bodies(ada, room)), 60), command)

    def accept_invite():
        def new_rooms():
            return ada.sync().get("rooms", {}).get("invite", {}).keys() - known

        known.add(room := need(until(new_rooms, 60), "an invite").pop())
        ada.join(room)
        return room

    control = accept_invite()
    tell(control, "ADDNETWORK net", "Network added")
    tell(control, f"ADDSERVER net 127.0.0.1 {irc.port}", "Server added")
    ada.say(control, "OPEN net")
    tell(network := accept_invite(), "CONNECT", "Hello")
    ada.say(network, "JOIN #talk")
    channel = accept_invite()
    need(until(lambda: str(irc.heard).count("JOIN :#talk") == 2, 60), "its join on IRC")
    return channel


def test_heisenbridge_relays_through_a_move_in_a_killed_node_and_a_move(world):
    port, file, irc = free_port(), world.root / "heisenbridge.yaml", IrcUser(world)
    program = TOOLS / "heisenbridge/bin/python", "-m", "heisenbridge", "-c", file
    need(world.spawn(*program, "-p", port, "--generate").wait() == 0, "the registration")
    synapse = OldServer(world, app_service_config_files=[str(file)]).start()
    ada = Member(synapse, "ada")
    run(world, "heisenbridge", *program, "-v", "-o", ada.id, synapse.client_url)
    room = open_channel(ada, irc)
    said = []

    def talk():
        for _ in range(5):
            said.append(line := f"line {len(said)}")
            irc.write(f"PRIVMSG #talk :irc {line}")
            ada.say(room, line)

    def check():
        def from_irc():
            """heisenbridge joins lines that come close together into one message."""
            lines = "\n".join(bodies(ada, room)).splitlines()
            return [line[4:] for line in lines if line.startswith("irc ")]

        until(lambda: irc.lines == said == from_irc(), 120, 0.5)
        assert irc.lines == said == from_irc()

    talk()
    check()
    synapse.retire()
    cairn = synapse.standby("--nodes", 3, "--budget", "10GB")
    cairn.must("move", "start", "--from-synapse", synapse.config_file)
    cairn.must("move", "cutover")
    talk()
    victim = kill_owner(cairn, "heisenbridge")
    talk()
    check()
    cairn.restart(victim)
    new = world.up("new", "--shards", 4, "--budget", "10GB", standby=True).wait_up()
    cairn.wait_ready()
    cairn.must("move", "start", "--to", new.data)
    talk()
    cairn.must("move", "cutover")
    talk()
    check()


@pytest.mark.parametrize("mode", ["sync", "appservice"])
async def test_a_mautrix_puppet_exchanges_encrypted_messages(world, mode):
    server, port = await in_thread(world.cairn(nodes=3).start), free_port()
    fields = {"de.sorunome.msc2409.push_ephemeral": True, "org.matrix.msc3202": True}
    bridge = ScriptedBridge(world, server, url=f"http://127.0.0.1:{port}", **fields).add()
    script = TOOLS / "mautrix/bin/python", Path(__file__).with_name("mautrix_bot.py")
    log = run(
        world, "mautrix", *script, server.client_url, server.server_name, bridge.file, port, mode
    )
    need(until(lambda: "\nready" in log.read_text(), 90), "the bridge's start")
    ada, bob, device = Member(server, "ada"), bridge.name_of("bob"), NioDevice(world.root / "nio")
    encryption = {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}
    room = ada.room("private_chat", invite=[bob], initial_state=[encryption])

    async def exchange(line):
        def answer():
            ids = [each["event_id"] for each in ada.history(room) if each["type"].endswith("pted")]
            return ids[ids.index(said) + 1 :]

        await device.drop_room_key(room)
        said = await device.say(room, line)
        [event_id] = await in_thread(until, answer, 90)
        assert await device.read(room, event_id) == f"You said {line}"

    try:
        await device.sign_in(server.client_url, "ada", PASSWORD)
        await device.await_devices(room, [(bob, "BRIDGE")])
        await exchange("one")
        await in_thread(kill_owner, server, bridge.id)
        await exchange("two")
    finally:
        await device.close()
