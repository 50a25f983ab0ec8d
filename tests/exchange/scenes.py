"""`python scenes.py SCENE BUILT KEYS` plays one scene with real native exchanges.

It has a process to itself, as an exchange never stops, and imports little, so that it runs under
the sanitizers. Each exchange is a copy of the library, so several share the process.
"""

import _ssl
import contextlib
import ctypes
import importlib.util
import os
import random
import shutil
import socket
import ssl
import struct
import sys
import tempfile
import threading
import time
from pathlib import Path

HEAD, PACE, LINK = struct.Struct("<IIQII"), struct.Struct("<qq"), struct.Struct("<QII")
FRAME, HELLO, WISH, RECALL, STATE, PULSE = range(6)
REQUEST, ANSWER, NO_LINK = 16, 19, 20
MOST_BODY_BYTES, TICK_NS, PATIENCE_S = 4 << 20, 8_000_000, 120
SO_ATTACH_FILTER = 26
CAPSULE = b"cairn.native.exchange.Plugin"
SCENES = {}


def scene(play):
    SCENES[play.__name__] = play
    return play


def until(check):
    deadline = time.monotonic() + PATIENCE_S
    while not (result := check()):
        assert time.monotonic() < deadline, "It never came true"
        time.sleep(0.01)
    return result


def message(kind, node=0, process=0, number=0, body=b""):
    return HEAD.pack(len(body), kind, node, process, number) + body


def pulse(node, clock_ns=0, wish_ns=0):
    return message(PULSE, node, body=PACE.pack(clock_ns, wish_ns))


def tcp_pair():
    with socket.create_server(("127.0.0.1", 0)) as door:
        return socket.create_connection(door.getsockname()), door.accept()[0]


def is_ended(link):
    link.settimeout(PATIENCE_S)
    with contextlib.suppress(ConnectionError, ssl.SSLError):
        while link.recv(1 << 16):
            pass
    return True


class Node:
    def __init__(self, number):
        self.number, self.host = number, f"host{number}.test"
        copies = Path(tempfile.mkdtemp(dir=KEYS))
        library, echo = (shutil.copy(BUILT / each, copies) for each in ("exchange.so", "echo.so"))
        spec = importlib.util.spec_from_file_location("exchange", library)
        self.exchange = importlib.util.module_from_spec(spec)
        make = ctypes.pythonapi.PyCapsule_New
        make.restype, make.argtypes = ctypes.py_object, [ctypes.c_void_p] * 3
        plugin = ctypes.addressof(ctypes.c_char.in_dll(ctypes.CDLL(echo), "plugin"))
        self.exchange.start(number, _ssl.__file__, make(plugin, CAPSULE, None))
        self.use_keys("ours")

    def use_keys(self, authority):
        folder = KEYS / authority
        self.exchange.use_keys(str(folder / "authority.pem"), str(folder / f"{self.host}.pem"))

    def link_to(self, other):
        near, far = tcp_pair()
        self.exchange.adopt_link(near.detach(), other.number, other.host, True)
        other.exchange.adopt_link(far.detach(), self.number, self.host, False)

    def take_caller(self, claimed, shown=None, authority="ours", sockets=None):
        """A peer of the scene's own, which claims to be one node and has another's certificate."""
        near, far = sockets or tcp_pair()
        self.exchange.adopt_link(far.detach(), claimed, f"host{claimed}.test", False)
        context = ssl.create_default_context(cafile=KEYS / "ours/authority.pem")
        context.verify_flags = ssl.VERIFY_DEFAULT
        if shown:
            context.load_cert_chain(KEYS / authority / f"host{shown}.test.pem")
        return context.wrap_socket(near, server_hostname=self.host)


class Process:
    def __init__(self, node, number):
        self.line, theirs = socket.socketpair()
        node.exchange.adopt_line(theirs.detach())
        self.number, self.got, self.links, self.fit, self.is_ended = number, [], {}, set(), False
        self.offset_ns = self.tick_ns = None
        self.line.sendall(message(HELLO, process=number))
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self):
        with self.line.makefile("rb") as stream, contextlib.suppress(OSError):
            while len(head := stream.read(HEAD.size)) == HEAD.size:
                size, kind, node, _, number = HEAD.unpack(head)
                body = stream.read(size)
                if kind == STATE:
                    states = list(LINK.iter_unpack(body[PACE.size :]))
                    self.fit = {node for node, _, is_fit in states if is_fit}
                    self.links = {node: generation for node, generation, _ in states}
                    self.offset_ns, self.tick_ns = PACE.unpack_from(body)
                else:
                    self.got.append((kind, node, number, body))
        self.is_ended = True

    def send(self, *parts, **named):
        self.line.sendall(message(*parts, **named))


def mesh(count):
    nodes = [Node(number) for number in range(1, count + 1)]
    for at, node in enumerate(nodes):
        for other in nodes[:at]:
            node.link_to(other)
    processes = [Process(node, 100 + node.number) for node in nodes]
    until(lambda: all(len(each.links) == count - 1 for each in processes))
    return nodes, processes


def tick(processes, tick_ns=TICK_NS):
    for each in processes:
        each.send(WISH, number=tick_ns)
    until(lambda: all(each.tick_ns == tick_ns for each in processes))


@scene
def frames_arrive_whole_and_in_order_with_and_without_ticks():
    _, (one, two, _) = _, processes = mesh(3)
    rng = random.Random(1)
    for tick_ns in (0, TICK_NS, 0):
        tick(processes, tick_ns)
        sizes = [0, 1, MOST_BODY_BYTES, *(int(rng.expovariate(1 / 3000)) for _ in range(300))]
        bodies = [rng.randbytes(size) for size in sizes]
        two.got.clear()
        for number, body in enumerate(bodies):
            one.send(FRAME, 2, two.number, number, body)
        until(lambda bodies=bodies: len(two.got) == len(bodies))
        assert two.got == [(FRAME, 1, number, body) for number, body in enumerate(bodies)]


@scene
def a_tick_has_one_packet_for_a_peer_however_many_frames():
    (node, _), (one, two) = _, processes = mesh(2)
    senders = [one, Process(node, 7), Process(node, 8)]
    tick(processes)
    before = node.exchange.read_counts()
    for number in range(900):
        senders[number % 3].send(FRAME, 2, two.number, number)
        time.sleep(0.0002)
    until(lambda: len(two.got) == 900)
    after = node.exchange.read_counts()
    assert after["frames"] - before["frames"] == 900
    assert after["packets"] - before["packets"] <= after["ticks"] - before["ticks"] + 1


@scene
def the_cluster_ticks_only_while_half_of_its_nodes_wish():
    _, processes = mesh(4)
    one, two, three, _ = processes
    one.send(WISH, number=TICK_NS)
    one.send(FRAME, 3, three.number)  # The wish is in that packet, or an earlier one.
    until(lambda: three.got)
    assert [each.tick_ns for each in processes] == [0] * 4
    assert not one.fit
    two.send(WISH, number=TICK_NS // 2)
    until(lambda: all(each.tick_ns == TICK_NS // 2 and len(each.fit) == 3 for each in processes))
    two.line.shutdown(socket.SHUT_RDWR)
    until(lambda: one.tick_ns == three.tick_ns == 0)


@scene
def all_follow_the_fastest_clock():
    nodes, processes = mesh(3)
    ahead_ns = time.time_ns() + 10**12
    with nodes[0].take_caller(9, 9) as peer:
        peer.sendall(pulse(9, ahead_ns))
        until(lambda: all(time.monotonic_ns() + each.offset_ns > ahead_ns for each in processes))


@scene
def a_plugin_reaches_its_peers_and_itself():
    _, (one, _) = _, processes = mesh(2)
    for tick_ns in (0, TICK_NS):
        tick(processes, tick_ns)
        one.got.clear()
        for node in (1, 2, 3):
            one.send(REQUEST, node, 999, node, b"round")
        until(lambda: len(one.got) == 3)
        answers = [(ANSWER, node, node, b"round") for node in (1, 2)]
        assert sorted(one.got) == [*answers, (NO_LINK, 3, 0, b"")]


@scene
def only_the_node_that_it_claims_to_be_gets_a_link():
    (node, _), (one, _) = mesh(2)
    genuine = dict(one.links)
    for shown, authority in ((None, "ours"), (3, "ours"), (2, "theirs")):
        with node.take_caller(2, shown, authority) as peer, contextlib.suppress(OSError):
            peer.sendall(pulse(2) + message(FRAME, 2, one.number))
            assert is_ended(peer)
    with node.take_caller(3, 3) as peer:
        peer.sendall(pulse(2) + message(FRAME, 2, one.number))
        assert is_ended(peer)
    with node.take_caller(3, 3) as peer:
        peer.sendall(pulse(3) + message(FRAME, 2, one.number, body=b"from 3"))
        assert until(lambda: one.got) == [(FRAME, 3, 0, b"from 3")]
    assert one.links[2] == genuine[2]


@scene
def a_dialer_refuses_another_nodes_certificate():
    one, two = Node(1), Node(2)
    near, far = tcp_pair()
    one.exchange.adopt_link(near.detach(), 2, "host3.test", True)
    two.exchange.adopt_link(far.detach(), 1, one.host, False)
    until(lambda: not one.exchange.linked_nodes() and not two.exchange.linked_nodes())
    assert one.exchange.read_counts()["lost_links"] == 0  # It was never up.


@scene
def new_keys_and_a_removal_end_links():
    (first, second, third), (one, two, _) = mesh(3)
    first.exchange.drop_link(3)
    until(lambda: set(one.links) == {2})
    before = one.links[2]
    for node in (first, second):
        node.use_keys("theirs")
    until(lambda: not one.links and not two.links)
    third.link_to(first)
    second.link_to(first)
    until(lambda: set(one.links) == {2} and not third.exchange.linked_nodes())
    assert one.links[2] != before


@scene
def a_silent_link_is_first_unfit_and_then_reset():
    node = Node(1)
    one = Process(node, 101)
    one.send(WISH, number=TICK_NS)
    with node.take_caller(2, 2) as peer:
        until(lambda: peer.sendall(pulse(2)) or one.fit)
        until(lambda: not one.fit)
        assert 2 in one.links
        assert is_ended(peer)
    until(lambda: not one.links)


@scene
def a_link_that_falls_behind_is_unfit_and_holds_bounded_memory():
    node = Node(1)
    one = Process(node, 101)
    one.send(WISH, number=TICK_NS)
    with node.take_caller(2, 2) as peer:
        until(lambda: peer.sendall(pulse(2)) or one.fit)
        was_unfit = False
        for _ in range(400):
            with contextlib.suppress(OSError):
                peer.sendall(pulse(2))  # It speaks, and never reads.
            one.send(FRAME, 2, 5, body=bytes(200_000))
            was_unfit |= 2 in one.links and not one.fit
        until(lambda: not one.links)
        assert was_unfit


def lose_data_sent_to(peer):
    """A socket filter that passes only bare acknowledgements, which are short."""
    load_length, if_above, keep = 0x80, 0x25, 0x06
    steps = [(load_length, 0, 0, 0), (if_above, 0, 1, 64), (keep, 0, 0, 0), (keep, 0, 0, 64)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in steps))
    whole = struct.pack("HP", len(steps), ctypes.addressof(program))
    peer.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, whole)


@scene
def a_link_that_retransmits_is_reset_once_a_call_on_it_is_given_up():
    node = Node(1)
    one = Process(node, 101)
    near, far = tcp_pair()
    watched = far.dup()
    with node.take_caller(2, 2, sockets=(near, far)) as peer:

        def speak():
            with contextlib.suppress(OSError):
                peer.sendall(pulse(2))

        def timeouts():
            return watched.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 3)[2]

        until(lambda: speak() or one.links)
        lose_data_sent_to(peer)
        one.send(FRAME, 2, 5, body=bytes(100))
        until(lambda: speak() or timeouts() >= 2)
        assert one.links
        one.send(RECALL, 2)
        until(lambda: speak() or not one.links)


@scene
def a_process_that_does_not_read_loses_only_its_own_line():
    (_, far), (one, two) = mesh(2)
    stuck, theirs = socket.socketpair()
    far.exchange.adopt_line(theirs.detach())
    stuck.sendall(message(HELLO, process=7))
    stuck.recv(1)
    for count in range(1, 25):
        one.send(FRAME, 2, 7, body=bytes(1 << 20))
        one.send(FRAME, 2, two.number)
        until(lambda count=count: len(two.got) == count)
    assert is_ended(stuck)


def garble(rng, messages):
    data = bytearray(b"".join(rng.choices(messages, k=rng.randrange(1, 6))))
    for _ in range(rng.randrange(4)):
        at, change = rng.randrange(len(data)), rng.randrange(3)
        if change == 0:
            data[at] = rng.choice([0, 1, 0x7F, 0x80, 0xFF, rng.randrange(256)])
        elif change == 1:
            data[at:at] = rng.randbytes(rng.randrange(30))
        else:
            del data[at + 1 : at + rng.randrange(30)]
    return bytes(data)


@scene
def garbled_input_ends_only_its_own_line_or_link():
    (node, _), (one, two) = mesh(2)
    rng, edges = random.Random(2), [0, 1, -1, 1 << 62, (1 << 63) - 1, -(1 << 63), TICK_NS]
    messages = [
        *(
            message(kind, n, 7, 8, bytes(size))
            for kind in range(22)
            for n, size in enumerate((0, 9, 16, 70))
        ),
        *(pulse(3, clock_ns, wish_ns) for clock_ns in edges for wish_ns in edges),
        *(message(WISH, number=wish_ns) for wish_ns in (1, TICK_NS, 0xFFFFFFFF)),
        *(HEAD.pack(size, FRAME, 2, 7, 0) for size in (MOST_BODY_BYTES + 1, 0xFFFFFFFF)),
    ]
    for number in range(600):
        if number % 4:
            sender, theirs = socket.socketpair()
            node.exchange.adopt_line(theirs.detach())
            data = message(HELLO, process=7) + garble(rng, messages)
        elif number % 8:
            sender, data = node.take_caller(3, 3), pulse(3) + garble(rng, messages)
        else:
            sender, theirs = tcp_pair()
            node.exchange.adopt_link(theirs.detach(), 3, "host3.test", number % 16 == 0)
            data = b"\x16\x03\x01" + garble(rng, messages)
        with sender, contextlib.suppress(OSError):
            sender.sendall(data[: (cut := rng.randrange(len(data)))])
            sender.sendall(data[cut:])
            socket.socket.shutdown(sender, socket.SHUT_WR)
            assert is_ended(sender)
    one.send(FRAME, 2, two.number, body=b"still here")
    until(lambda: (FRAME, 1, 0, b"still here") in two.got)


if __name__ == "__main__":
    BUILT, KEYS = map(Path, sys.argv[2:])
    SCENES[sys.argv[1]]()
    print("played", flush=True)
    os._exit(0)
