"""Times a move from a running Synapse: `python -m tests.importing.benchmark`. It prints JSON."""

import asyncio
import json
import random
import tempfile
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import aiohttp
import click
import psutil

from sim.servers.authority import Authority
from tests.importing.generated_history import GeneratedHistory
from tests.importing.test_long_copies import SilentServer
from tests.importing.test_one_signer import Talker
from tests.rigs.basics import need
from tests.rigs.members import Member
from tests.rigs.moving_in import OldServer
from tests.rigs.servers import World

MEMBERS, ROOMS_EACH, CONNECTIONS = 40, 5, 500
_MORE_DEVICES = """
WITH more AS (SELECT user_id, token, id, n FROM access_tokens, generate_series(1, %s) n),
made AS (INSERT INTO devices (user_id, device_id) SELECT user_id, n FROM more)
INSERT INTO access_tokens (id, user_id, device_id, token)
SELECT -id * 1000000 - n, user_id, n, token || n FROM more RETURNING token"""


class Usage:
    """Samples the CPU seconds and the peak memory of our descendants, by kind of program."""

    KINDS = "node.shard", "node.front", "packer", "postgres", "synapse.app", "move", "etcd"

    def __enter__(self):
        self._first, self._last, self.peak_mb = {}, {}, Counter()
        self._sample(self._first)
        self._is_done, self._thread = threading.Event(), threading.Thread(target=self._watch)
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_done.set()
        self._thread.join()
        self.cpu_s = Counter()
        for (kind, pid), seconds in self._last.items():
            self.cpu_s[kind] += seconds - self._first.get((kind, pid), 0)

    def _watch(self):
        while not self._is_done.wait(0.5):
            self._sample(self._last)

    def _sample(self, into):
        for each in psutil.Process().children(recursive=True):
            with suppress(psutil.Error), each.oneshot():
                line = " ".join(each.cmdline()).replace("cairn.importing", "move")
                kind = next((kind for kind in self.KINDS if kind in line), "other")
                into[kind, each.pid] = sum(each.cpu_times()[:2])
                self.peak_mb[kind] = max(self.peak_mb[kind], each.memory_info().rss // 10**6)


def p99_ms(waits_s):
    return round(1000 * sorted(waits_s)[int(0.99 * len(waits_s))])


async def sync_all(cairn, tokens, since, room_count):
    async def sync(token):
        headers = {"Authorization": f"Bearer {token}"}
        while True:
            async with session.get(f"/_matrix/client/v3/sync?since={since}", headers=headers) as it:
                if it.status != 429:
                    assert len((await it.json())["rooms"]["join"]) == room_count
                    return
            await asyncio.sleep(1)

    connector = aiohttp.TCPConnector(limit=CONNECTIONS)
    async with aiohttp.ClientSession(cairn.client_url, connector=connector) as session:
        await asyncio.gather(*map(sync, tokens))


def fill(world, events, room_count, join_every, whole_every, devices):
    ada = Member(synapse := OldServer(world).start(), "ada")
    room_ids = [ada.room() for _ in range(room_count)]
    for number in range(MEMBERS):
        member = Member(synapse, f"member{number}")
        for room_id in random.sample(room_ids, min(room_count, ROOMS_EACH)):
            member.join(room_id)
    synapse.retire()
    tokens = [token for (token,) in synapse.sql(_MORE_DEVICES, devices // MEMBERS)]
    history = GeneratedHistory(synapse, room_ids, SilentServer(world).name, whole_every)
    rooms = history.add(events, 100, join_every=join_every).rooms
    return synapse.start(), ada, rooms, [each for each in tokens if not each.startswith(ada.token)]


@click.command(context_settings={"show_default": True})
@click.option("--events", default=200_000)
@click.option("--rooms", "room_count", default=100, help="The nth has 1/n of the first's events.")
@click.option("--join-every", default=8, help="One event in so many is a join.")
@click.option("--whole-every", default=100, help="One state in so many is stored whole.")
@click.option("--devices", default=12_000)
@click.option("--nodes", default=12)
@click.option("--shards", default=48)
def main(events, room_count, join_every, whole_every, devices, nodes, shards):
    root = Path(tempfile.mkdtemp(prefix="cairn-benchmark-"))
    (root / "authority").mkdir()
    with (world := World(root, Authority(root / "authority"))).cleanups:
        synapse, ada, rooms, tokens = fill(
            world, events, room_count, join_every, whole_every, devices
        )
        sizes = "--nodes", nodes, "--shards", shards, "--budget", "50GB"
        cairn = synapse.standby(*sizes, takes_ports=False)
        talker = Talker(world, ada, ada.room())
        time.sleep(10)
        figures = {"synapse_p99_ms_before": p99_ms(talker.waits_s)}

        source = "--from-synapse", synapse.config_file, "--synapse-url", synapse.client_url
        talker.waits_s, began_s = [], time.monotonic()
        with Usage() as usage:
            cairn.must("move", "start", *source, timeout=86_400)
        figures["events_per_s"] = round(events / (time.monotonic() - began_s))
        figures["synapse_p99_ms_during"] = p99_ms(talker.waits_s)
        figures["cpu_us_per_event"] = {k: round(s * 1e6 / events) for k, s in usage.cpu_s.items()}
        figures["peak_mb_of_a_process"] = usage.peak_mb

        ada.server, talker.waits_s, since = cairn, [], Member(synapse, "late").sync()["next_batch"]
        cairn.must("move", "cutover")
        talker.stop()
        figures["longest_send_s"] = round(max(talker.waits_s), 2)
        synapse.stop()
        began_s = time.monotonic()
        with Usage() as usage:
            asyncio.run(sync_all(cairn, tokens, since, min(room_count, ROOMS_EACH)))
        figures["first_replies_s"] = round(time.monotonic() - began_s, 1)
        figures["cpu_s_for_replies"] = {kind: round(s) for kind, s in usage.cpu_s.items()}

        need(talker.is_heard_once_by(ada), "every send")
        need(all(ada.state_ids(room.id) == room.state for room in rooms), "every room's state")
    click.echo(json.dumps(figures))


if __name__ == "__main__":
    main()
