"""Wrong clocks, flipped bits, and a link that can be slow or cut."""

import glob
import json
import os
import queue
import socket
import threading
import time
from contextlib import suppress

from tests.rigs.basics import need


def wrong_clock(offset):
    """Variables that put the wall clock, and only that, off by `offset`, such as "+2d"."""
    found = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    found += glob.glob("/usr/local/lib/faketime/libfaketimeMT.so.1")
    return {
        "LD_PRELOAD": need(found, "libfaketime is missing")[0],
        "FAKETIME": offset,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


def flip(path, offset, mask=1):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ mask]), offset)


class Relay:
    """A TCP relay on loopback, as the link between two clusters."""

    def __init__(self, world, target):
        host, _, port = target.rpartition(":")
        self.target, self.delay_s, self.is_cut = (host, int(port)), 0.0, False
        self.server = world.listeners.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        world.listeners.callback(self.server.shutdown, socket.SHUT_RDWR)
        world.listeners.callback(setattr, self, "is_cut", False)
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with suppress(OSError):
            while True:
                self._connect(self.server.accept()[0])

    def _connect(self, near):
        with suppress(OSError):
            far = socket.create_connection(self.target)
            for source, sink in ((near, far), (far, near)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.SimpleQueue()
                threading.Thread(target=self._read, args=(source, line), daemon=True).start()
                threading.Thread(target=self._write, args=(sink, line), daemon=True).start()

    def _read(self, source, line):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                line.put((time.monotonic() + self.delay_s, data))
        line.put((0, b""))

    def _write(self, sink, line):
        with suppress(OSError):
            while (item := line.get())[1]:
                time.sleep(max(0.0, item[0] - time.monotonic()))
                while self.is_cut:
                    time.sleep(0.05)
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)


def invitation_by_relay(world, new):
    """An invitation to a standby of one node, with its address edited to a relay's."""
    path = world.root / "invitation.json"
    new.must("move", "invite", path)
    invitation = json.loads(path.read_text())
    relay = Relay(world, invitation["addresses"][0])
    path.write_text(json.dumps(invitation | {"addresses": [relay.address]}))
    return path, relay
