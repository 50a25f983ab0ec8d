"""Times one stage of a move from Synapse at a chosen size, and prints JSON.

    python -m tests.importing.scale_benchmark {copy,catch-up,pause} SIZE

Each run ends with a cutover, and compares every room's state and history with Synapse's tables.
"""

import itertools
import json
import re
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import click

from sim.servers.authority import Authority
from tests.importing.benchmark import Usage
from tests.importing.generated_history import GeneratedHistory
from tests.importing.test_long_copies import SilentServer
from tests.importing.test_one_signer import Talker
from tests.rigs.basics import need, parallel, q
from tests.rigs.members import Member
from tests.rigs.moving_in import SMALL_DATABASE, OldServer
from tests.rigs.servers import World

ROOMS, LARGE_ROOMS, DEAD_SERVERS, SENDING_SERVERS, REHEARSALS = 100, 40, 200, 300, 2
DAY_S = 86_400
_NO_ARCHIVE = {"wal_level": "minimal", "max_wal_senders": "0", "max_wal_size": "1GB"}

_OLDEST_SNAPSHOT = """SELECT extract(epoch FROM max(now() - xact_start))::float
FROM pg_stat_activity WHERE application_name = 'cairn move' AND backend_xmin IS NOT NULL"""

# One of a room's hundred readers reads each event. Three events in four pass through staging.
_OTHER_CHANGES = """INSERT INTO cairn_move_changes SELECT part, room_id, item FROM events, LATERAL (
    VALUES ('receipts', '@reader' || mod(stream_ordering, 100) || ':{server}'), ('extremities', '')
    UNION ALL SELECT 'staging', event_id WHERE mod(stream_ordering, 4) > 0
) changes(part, item), generate_series(1, 2) WHERE stream_ordering > {after};
INSERT INTO receipts_linearized (stream_id, room_id, receipt_type, user_id, event_id, data)
SELECT DISTINCT ON (2, 4) stream_ordering, room_id, 'm.read',
    '@reader' || mod(stream_ordering, 100) || ':{server}', event_id, '{{"ts":1}}'
FROM events WHERE stream_ordering > {after} ORDER BY 2, 4, 1 DESC"""

_MEMBERSHIPS = """SET session_replication_role = replica;
INSERT INTO room_memberships (event_id, user_id, sender, room_id, membership, event_stream_ordering)
SELECT '$' || n, '@' || n / 100 || ':' || (ARRAY{servers})[mod(n / 100, {dead}) + 1], '',
    (ARRAY{rooms})[mod(n, {large}) + 1], (ARRAY['join', 'join', 'leave'])[mod(n, 3) + 1], 1
FROM generate_series(1, {count}) n"""

_PEERS = """INSERT INTO destinations
    (destination, last_successful_stream_ordering, failure_ts, retry_last_ts, retry_interval)
SELECT unnest(ARRAY{servers}), 1, 1, {now_ms}, 86400000;
INSERT INTO destination_rooms SELECT destination, room_id, max(stream_ordering)
FROM unnest(ARRAY{servers}) destination, events WHERE room_id = ANY(ARRAY{rooms}) GROUP BY 1, 2;
INSERT INTO device_federation_inbox (origin, message_id, received_ts)
SELECT 'sender' || mod(n, {sending}) || '.test', n, {now_ms} FROM generate_series(1, 10000) n;
INSERT INTO device_inbox (user_id, device_id, stream_id, message_json)
SELECT '{user}', '{device}', nextval('device_inbox_sequence'), json_build_object('type', 'a',
    'sender', '@a:sender' || mod(n, {sending}) || '.test', 'content', json_build_object('a',
        (SELECT string_agg(md5(n || '.' || i), '') FROM generate_series(1, 40) i)))
FROM generate_series(1, 10000) n"""


class Bench:
    def __init__(self, world, nodes):
        self.world, self.nodes, self.figures = world, nodes, {}
        self.synapse = OldServer(world).start()
        self.ada, self.elsewhere = Member(self.synapse, "ada"), SilentServer(world).name
        self.room_ids = [self.ada.room() for _ in range(ROOMS)]

    def standby(self):
        sizes = "--nodes", self.nodes, "--budget", "50GB"
        self.cairn = self.synapse.standby(*sizes, takes_ports=False)
        self.source = "--from-synapse", self.synapse.config_file

    def start(self):
        url = "--synapse-url", self.synapse.client_url
        self.cairn.must("move", "start", *self.source, *url, timeout=DAY_S)

    def generate(self, events, room_ids):
        """Whole states are rare, as they would fill the disk long before events did."""
        GeneratedHistory(self.synapse, room_ids, self.elsewhere, 10_000).add(events, 100)

    @contextmanager
    def measuring(self, events=0):
        ages_s, is_done, began_s = [0.0], threading.Event(), time.monotonic()

        def watch():
            while not is_done.wait(0.5):
                ages_s.append(self.synapse.sql(_OLDEST_SNAPSHOT)[0][0] or 0)

        threading.Thread(target=watch, daemon=True).start()
        with Usage() as usage:
            yield
        is_done.set()
        self.figures |= {
            "wall_s": round(wall_s := time.monotonic() - began_s, 1),
            "cpu_s": {kind: round(s, 1) for kind, s in usage.cpu_s.items()},
            "oldest_snapshot_s": round(max(ages_s), 1),
            "peak_mb_of_a_process": usage.peak_mb,
        }
        if events:
            self.figures["events_per_s"] = round(events / wall_s)
            self.figures["cpu_us_per_event"] = round(usage.cpu_s.total() * 1e6 / events)

    def cut_over(self, *more):
        said = self.cairn.must("move", "cutover", *more, timeout=DAY_S)
        return float(re.search(r"Writes waited for ([0-9.]+) s", said)[1])

    def history(self, room_id):
        events, path, start = [], f"/rooms/{q(room_id)}/messages?dir=b&limit=1000", ""
        while True:
            events += (page := self.ada.ok("GET", path + start))["chunk"]
            if not (page.get("end") and page["chunk"]):
                return events[::-1]
            start = f"&from={q(page['end'])}"

    def check(self, room_id):
        """Cairn may have later events."""
        sql, self.ada.server = self.synapse.sql, self.cairn
        query = "SELECT type, state_key, event_id FROM current_state_events WHERE room_id = %s"
        theirs = {(kind, key): event_id for kind, key, event_id in sql(query, room_id)}
        query = "SELECT event_id FROM events WHERE room_id = %s ORDER BY stream_ordering"
        event_ids, history = [row[0] for row in sql(query, room_id)], self.history(room_id)
        need([e["event_id"] for e in history[: len(event_ids)]] == event_ids, "the same history")
        later = (e for e in history[len(event_ids) :] if "state_key" in e)
        theirs |= {(e["type"], e["state_key"]): e["event_id"] for e in later}
        need(self.ada.state_ids(room_id) == theirs, "the same state")


def time_copy(bench, events):
    bench.synapse.retire()
    bench.generate(events, bench.room_ids)
    bench.synapse.start()
    bench.standby()
    hours = bench.cairn.json("move", "check", *bench.source)["hours"]
    bench.figures["forecast_s"] = round(hours * 3600)
    with bench.measuring(events):
        bench.start()
    bench.cut_over()


def time_catch_up(bench, events):
    """The events fire the real triggers. Rows for what comes with them are queued by hand."""
    bench.standby()
    bench.synapse.await_no_rows("background_updates")
    bench.start()
    bench.synapse.retire()
    [(after,)] = bench.synapse.sql("SELECT max(stream_ordering) FROM events")
    bench.generate(events, bench.room_ids)
    bench.synapse.sql(_OTHER_CHANGES.format(server=bench.elsewhere, after=after))
    bench.figures["changes"] = bench.cairn.json("move", "status")["changes"]
    with bench.measuring(events):
        bench.cairn.must("move", "start", timeout=DAY_S)
    bench.cut_over()


def add_memberships(synapse, rows):
    """Building the indexes afterwards is several times faster."""
    indexes = synapse.sql(
        """SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 'room_memberships'
        AND indexname NOT IN (SELECT conname FROM pg_constraint)"""
    )
    synapse.sql("; ".join([*(f"DROP INDEX {name}" for name, _ in indexes), rows]))
    parallel(lambda index: synapse.sql(index[1]), indexes)
    synapse.sql("VACUUM ANALYZE")


def time_pause(bench, memberships):
    """Only the table of memberships has that size. Members join and speak in the large rooms."""
    synapse, large = bench.synapse, bench.room_ids[:LARGE_ROOMS]
    guest, reader = Member(synapse, "guest"), Member(synapse, "reader")
    synapse.retire()
    bench.generate(5000, bench.room_ids[LARGE_ROOMS:])
    shape = {"rooms": large, "large": LARGE_ROOMS, "dead": DEAD_SERVERS}
    shape["servers"] = [SilentServer(bench.world).name for _ in range(DEAD_SERVERS)]
    add_memberships(synapse, _MEMBERSHIPS.format(count=memberships, **shape))
    shape |= {"user": reader.id, "device": reader.device, "sending": SENDING_SERVERS}
    synapse.sql(_PEERS.format(now_ms=int(time.time() * 1000), **shape))
    synapse.start()
    bench.standby()
    bench.start()
    bench.ada.server = guest.server = bench.cairn
    talker, is_done = Talker(bench.world, bench.ada, large[0]), threading.Event()

    def come_and_go():
        for room_id in itertools.cycle(large):
            guest.join(room_id)
            guest.do(room_id, "leave")
            if is_done.wait(0.1):
                return

    with ThreadPoolExecutor() as pool, bench.measuring():
        coming = pool.submit(come_and_go)
        try:
            pauses_s = [bench.cut_over("--rehearse") for _ in range(REHEARSALS)]
            bench.figures |= {"rehearsals_s": pauses_s, "pause_s": bench.cut_over()}
        finally:
            is_done.set()
        coming.result()
    talker.stop()
    bench.figures["longest_send_s"] = round(max(talker.waits_s), 2)
    need(talker.is_heard_once_by(bench.ada), "every send")


STAGES = {"copy": time_copy, "catch-up": time_catch_up, "pause": time_pause}


@click.command()
@click.argument("stage", type=click.Choice(list(STAGES)))
@click.argument("size", type=int)
@click.option("--nodes", default=1, show_default=True)
def main(stage, size, nodes):
    """SIZE is a number of events, or for the pause of memberships."""
    SMALL_DATABASE.update(_NO_ARCHIVE, maintenance_work_mem="256MB")
    with tempfile.TemporaryDirectory(prefix="cairn-benchmark-") as folder:
        (authority := Path(folder, "authority")).mkdir()
        with (world := World(Path(folder), Authority(authority))).cleanups:
            STAGES[stage](bench := Bench(world, nodes), size)
            for room_id in bench.room_ids:
                bench.check(room_id)
    click.echo(json.dumps({"stage": stage, "size": size, "nodes": nodes, **bench.figures}))


if __name__ == "__main__":
    main()
