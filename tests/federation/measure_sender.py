"""One sender at its share of a large cluster's load, without the cluster.

    python -m tests.federation.measure_sender --rate 10000 --senders 4

Three processes: shards whose logs get `everyday`'s local events, receipts and typing, for rooms of
the simulator's world; the sender; and one TLS listener that stands for every server, by name.
"""

import argparse
import asyncio
import multiprocessing
import random
import re
import socket
import statistics
import tempfile
import time
from functools import partial
from itertools import accumulate
from pathlib import Path

import httptools
import uvloop

from cairn.cluster.client import Cluster
from cairn.cluster.front import Front
from cairn.cluster.ownership.viewing import ViewFollower
from cairn.cluster.settings import Settings
from cairn.federation.request_signing import authorisation
from cairn.federation.send.front import sender
from cairn.federation.send.front.transmitter import Transmitter
from cairn.net.rpc.peers import Dialer
from cairn.protocol.canonical import encode_canonical
from cairn.protocol.events import Event
from cairn.protocol.signing import SigningKey
from cairn.rooms.outbox.lanes import LANES, Recipients
from cairn.rooms.outbox.outbound import broadcast_edu
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.outbox.outbound_rows import Cursor, Pdu, Progress
from sim.servers.authority import Authority
from sim.workloads.world import Census, World
from tests.rigs.local import LocalCluster

SHARDS, WARMUP_S, TICK_S = 12, 12, 0.005
SENT_AT = re.compile(rb"<([0-9.]+)>")


def masks(options):
    return [
        sum(1 << lane for lane in range(seat, LANES, options.senders))
        for seat in range(options.senders)
    ]


def event(room_id, rng):
    ids = [f"${rng.randbytes(22).hex()[:43]}" for _ in range(5)]
    fields = {"room_id": room_id, "type": "m.room.message", "sender": "@ada:cairn.test", "depth": 9}
    fields |= {"origin_server_ts": 1, "prev_events": ids[:1], "auth_events": ids[1:4]}
    content = {"msgtype": "m.text", "body": f"<{time.monotonic()}>" + "x" * 300}
    json = encode_canonical(fields | {"content": content, "hashes": {"sha256": ids[4][1:]}})
    return Event(ids[4], state_key=None, redacts=None, membership=None, json=json, **fields)


class OtherSender:
    is_open = True

    def notify(self, name, body):
        pass


async def shards(options, folder, start):
    plans = World(Census.at(options.scale), 1).rooms
    rooms = {
        f"!{plan.number}:cairn.test": Recipients(
            f"s{number}.peers.test" for number in plan.speakers + plan.listeners
        )
        for plan in plans
    }
    OutboundLog.recipients = lambda self, room_id: rooms[room_id]
    names, weights = list(rooms), list(accumulate(plan.share for plan in plans))
    rng, others = random.Random(1), list(enumerate(masks(options)))[1:]

    def talk(room_ids, shard):
        for room_id in room_ids:
            said, user = event(room_id, rng), f"@u{rng.randrange(8)}{room_id[1:]}"
            shard.local(OutboundLog).add_pdu(Pdu(said, "12", number=1))
            read = {user: {"event_ids": [said.event_id], "data": {"ts": 1}}}
            typing = {"room_id": room_id, "user_id": user, "typing": True}
            kind, content = rng.choice(
                [("m.receipt", {room_id: {"m.read": read}}), ("m.typing", typing)]
            )
            broadcast_edu(shard, room_id, kind, content)

    def acknowledge_for_others(shard):
        log = shard.local(OutboundLog)
        for seat, mask in others:
            log.subscribe(f"other{seat}", other, 1, mask, 0)
            log.acknowledge(f"other{seat}", Progress(1, 1 << 60, Cursor(log._committed)))

    other = OtherSender()
    async with LocalCluster(folder, shards=SHARDS) as local:
        (folder / "address").write_text(local._address("w0"))
        owned = [await local.shard(index) for index in range(SHARDS)]
        await asyncio.sleep(start - time.monotonic())
        made, acknowledged, began_s = 0, 0, time.thread_time()
        while (now := time.monotonic() - start) < WARMUP_S + options.seconds:
            due = int(now * options.rate / 4) - made
            made += due
            chosen = rng.choices(names, cum_weights=weights, k=due)
            for index, room_ids in local.cluster.by_shard(chosen).items():
                owned[index].run(partial(talk, room_ids, owned[index]))
            if now > acknowledged:
                acknowledged += 2
                for shard in owned:
                    shard.run(partial(acknowledge_for_others, shard))
            await asyncio.sleep(TICK_S)
        print(f"shards: {(time.thread_time() - began_s) / now:.3f} cores")
        await asyncio.sleep(4)


async def put_with_aiohttp(self, transaction, route):
    uri, body = transaction.uri, transaction.body
    header = authorisation(self._equipment.key(), "PUT", uri, self.server, body)
    url, headers = f"https://{route.address}{uri}", {"Authorization": header}
    return (
        await self._equipment.web.fetch("PUT", url, body, headers=headers, tls_name=route.tls_name)
    ).status


async def send(options, folder, start, port):
    sender.share_lanes = lambda fronts, senders: {"sender": masks(options)[0]}
    (key := folder / "key").write_text(SigningKey.generate("cairn.test").to_text())
    hosts = {f"s{number}.peers.test": f"localhost:{port}" for number in range(3000)}
    given = {"hosts": hosts, "extra_ca": str(folder / "ca.pem"), "allow_networks": "127.0.0.1/32"}
    given["longest_hold"] = options.longest_hold
    if options.aiohttp:
        Transmitter._put = put_with_aiohttp
    await asyncio.sleep(start - 1 - time.monotonic())
    cluster = Cluster("sender", SHARDS, Dialer(None))
    await ViewFollower(cluster, "sender", [(folder / "address").read_text()]).refresh()
    Front("sender", "cairn.test", key, Settings({"federation": given}), cluster).service(
        sender.Sender
    )
    delays, began_s, other_s = [], None, 0.0
    while (now := time.monotonic()) < start + WARMUP_S + options.seconds:
        if began_s is None and now > start + WARMUP_S:
            delays, began_s, other_s = [], time.process_time(), 0.0
        spun_from = time.process_time()
        while time.process_time() < spun_from + options.busy * 2 * TICK_S:
            pass
        other_s += time.process_time() - spun_from
        due = time.monotonic() + (1 - options.busy) * 2 * TICK_S
        await asyncio.sleep(due - time.monotonic())
        delays.append(time.monotonic() - due)
    cores = (time.process_time() - began_s - other_s) / options.seconds
    print(f"sender: {cores:.3f} cores; its loop is late by {percentiles(delays)}")
    await asyncio.sleep(3)


async def listen(options, folder, start, listener):
    delays, transactions = [], []

    class Peer(asyncio.Protocol):
        def connection_made(self, transport):
            self.transport, self.body = transport, []
            self.on_body = self.body.append
            self.parser = httptools.HttpRequestParser(self)

        def data_received(self, data):
            self.parser.feed_data(data)

        def on_message_complete(self):
            self.transport.write(b'HTTP/1.1 200 OK\r\nContent-Length: 11\r\n\r\n{"pdus":{}}')
            if 0 < (now := time.monotonic()) - start - WARMUP_S < options.seconds:
                transactions.append(now)
                delays.extend(now - float(at) for at in SENT_AT.findall(b"".join(self.body)))
            self.body.clear()

    tls = Authority(folder).issue("*.peers.test").server_context()
    await asyncio.get_running_loop().create_server(Peer, sock=listener, ssl=tls, backlog=4096)
    await asyncio.sleep(start + WARMUP_S + options.seconds + 1 - time.monotonic())
    rates = [f"{len(each) / options.seconds:.0f}" for each in (transactions, delays)]
    print(f"peers: {rates[0]} transactions/s, {rates[1]} events/s, after {percentiles(delays)}")


def percentiles(seconds):
    cuts = statistics.quantiles(seconds, n=100)
    return f"p50 {cuts[49] * 1000:.1f} ms, p99 {cuts[98] * 1000:.1f} ms"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=10_000, help="a quarter of these are local")
    parser.add_argument("--senders", type=int, default=4)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seconds", type=float, default=10.0)
    parser.add_argument("--busy", type=float, default=0.0, help="the front's other work, in cores")
    parser.add_argument("--longest-hold", default="1.5s")
    parser.add_argument("--aiohttp", action="store_true", help="send with the general client")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, socket.create_server(("127.0.0.1", 0)) as listener:
        shared = options, Path(name), time.monotonic() + 7
        Authority(Path(name))
        roles = [partial(shards, *shared), partial(listen, *shared, listener)]
        fork = multiprocessing.get_context("fork").Process
        children = [fork(target=lambda role=role: uvloop.run(role())) for role in roles]
        for child in children:
            child.start()
        uvloop.run(send(*shared, listener.getsockname()[1]))
        for child in children:
            child.join()


if __name__ == "__main__":
    main()
