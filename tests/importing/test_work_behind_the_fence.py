"""Behind the fence only what has changed is read, and it gives what a fresh reading would."""

import asyncio
import json
import math
import random
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from cairn.cluster.budget.pacing import Lane
from cairn.importing.shard.accounts import copy_deliveries
from cairn.importing.synapse import rosters, steps
from cairn.importing.synapse.catching_up import follow_share
from cairn.importing.synapse.config import read_config
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.database import OLD_SNAPSHOT_S, connect_database
from cairn.importing.synapse.debts import DebtCopy
from cairn.importing.synapse.deliveries import DeliveryCopy
from cairn.importing.synapse.history import WINDOW_EVENTS, Share
from cairn.importing.writer import Writer, several_at_once
from cairn.services.accounts.to_device import delivery_name
from tests.rigs.members import Member
from tests.rigs.moving_in import OldServer

CROWD = 20_000
_ROWS_READ = """SELECT sum(seq_tup_read + idx_tup_fetch) FROM pg_stat_xact_user_tables
WHERE relname IN ('room_memberships', 'current_state_events', 'destination_rooms')"""


class Tables:
    """Writes what a stopped Synapse would have, for members of servers that nobody calls."""

    def __init__(self, synapse):
        self.sql, self.own = synapse.sql, synapse.server_name
        [(self.stream,)] = self.sql("SELECT max(stream_ordering) FROM events")

    def event(self, room_id, sender, kind="m.room.message", key=None):
        self.stream += 1
        self.sql(
            """INSERT INTO events (stream_ordering, event_id, room_id, type, state_key, sender,
            topological_ordering, processed, outlier) VALUES (%s, %s, %s, %s, %s, %s,
            1, true, false)""",
            *(self.stream, f"${self.stream}", room_id, kind, key, sender),
        )

    def membership(self, room_id, user_id, membership):
        self.event(room_id, user_id, "m.room.member", user_id)
        row = f"${self.stream}", room_id, user_id, membership, self.stream
        self.sql(
            """WITH n(id, room, who, what, at) AS (VALUES (%s, %s, %s, %s, %s::bigint)), a AS (
                INSERT INTO room_memberships (event_id, room_id, user_id, membership,
                    event_stream_ordering, sender) SELECT *, who FROM n
            ), b AS (
                INSERT INTO current_state_delta_stream (stream_id, room_id, type, state_key,
                    event_id, prev_event_id)
                SELECT at, room, 'm.room.member', who, id, (SELECT event_id
                    FROM current_state_events WHERE (room_id, state_key) = (room, who)) FROM n
            ) INSERT INTO current_state_events (event_id, room_id, state_key, membership,
                event_stream_ordering, type) SELECT *, 'm.room.member' FROM n
            ON CONFLICT (room_id, type, state_key) DO UPDATE SET event_id = excluded.event_id,
                membership = excluded.membership,
                event_stream_ordering = excluded.event_stream_ordering""",
            *row,
        )

    def run_sender(self):
        self.sql(
            """INSERT INTO destination_rooms SELECT destination, room_id, max(stream_ordering)
            FROM events JOIN current_state_events c USING (room_id)
            JOIN destinations ON destination = split_part(c.state_key, ':', 2)
            WHERE sender = %s AND membership = 'join' AND stream_ordering > (
                SELECT stream_id FROM federation_stream_position WHERE type = 'events')
            GROUP BY 1, 2 ON CONFLICT (destination, room_id)
            DO UPDATE SET stream_ordering = excluded.stream_ordering""",
            f"@ada:{self.own}",
        )
        self.sql("UPDATE federation_stream_position SET stream_id = %s", self.stream)

    def crowd(self, room_id):
        self.sql(
            f"""SET session_replication_role = replica;
            INSERT INTO room_memberships (event_id, room_id, user_id, sender, membership,
                event_stream_ordering)
            SELECT '$c' || n, '{room_id}', '@' || n || ':crowd.test', '', 'join', 1
            FROM generate_series(1, {CROWD}) n;
            INSERT INTO current_state_events (event_id, room_id, type, state_key, membership)
            SELECT event_id, room_id, 'm.room.member', user_id, membership FROM room_memberships
            WHERE sender = ''; ANALYZE"""
        )


async def follows_synapses_own_memberships(synapse, database, room_id, ada):
    kept, bob = rosters.Rosters(database), await asyncio.to_thread(Member, synapse, "bob")
    await kept.keep_large_rooms()
    for act, servers in (
        (lambda: bob.join(room_id), [synapse.server_name]),
        (lambda: bob.put_state(room_id, "m.room.member", {"membership": "join"}, bob.id), None),
        (lambda: ada.do(room_id, "ban", bob.id), None),
        (lambda: ada.do(room_id, "leave"), []),
    ):
        await asyncio.to_thread(act)
        wanted = [synapse.server_name] if servers is None else servers
        assert await asyncio.gather(kept.servers(room_id), kept.servers(room_id)) == [wanted] * 2


async def debts_follow_changes(tables, copier, room_ids):
    chance, servers = random.Random(1), [f"s{number}.test" for number in range(4)]
    tables.sql("INSERT INTO destinations (destination) SELECT unnest(%s::text[])", servers)
    tables.crowd(room_ids[0])
    await copier.rosters.keep_large_rooms()
    debts, database, seen = DebtCopy(copier, 1), copier.database, set()
    owed = await debts.read()
    for _ in range(40):
        for _ in range(3):
            room_id, server, dice = chance.choice(room_ids), chance.choice(servers), chance.random()
            if dice < 0.45:
                user_id = f"@{chance.choice('ab')}:{server}"
                tables.membership(room_id, user_id, chance.choice(("join", "leave")))
            elif dice < 0.7:
                tables.event(room_id, f"@ada:{tables.own}")
            elif dice < 0.9:
                tables.run_sender()
            else:
                query = "UPDATE destinations SET last_successful_stream_ordering = %s"
                tables.sql(f"{query} WHERE destination = %s", tables.stream, server)
        async with database.snapshot():
            before = await database.value(_ROWS_READ)
            owed |= await debts.read()
            assert await database.value(_ROWS_READ) - before < CROWD / 10
        assert owed == await DebtCopy(Copier(copier.config, database, None), 1).read()
        seen.add(repr(owed))
    assert len(seen) > 15 and any("crowd.test" in each for each in seen)


async def deliveries_are_written_once(sql, copier):
    written = []

    async def write(operation, user_id, origin, names):
        assert operation is copy_deliveries
        written.extend(names)

    def receive(number, origin, user_id):
        message = json.dumps({"content": {"sender": "@x:a.test"}, "sender": f"@x:{origin}"})
        sql("INSERT INTO device_federation_inbox VALUES (%s, %s, 1)", origin, str(number))
        sql("INSERT INTO device_inbox VALUES (%s, 'D', %s, %s)", user_id, number, message)

    copier.writer, deliveries = SimpleNamespace(write=write), DeliveryCopy(copier)
    sql("INSERT INTO device_inbox VALUES ('@ada', 'D', 0, '{')")
    receive(1, "a.test", "@ada")
    receive(2, "b.test:8448", "@bob")
    await deliveries.copy()
    receive(3, "a.test", "@eve")
    await deliveries.copy()
    await deliveries.copy()
    wanted = [delivery_name("a.test", n, user) for n in "13" for user in ("@ada", "@eve")]
    assert sorted(written) == sorted([*wanted, delivery_name("b.test:8448", "2", "@bob")])


def writer_without_a_cluster(bytes_per_s, view):
    charter = MagicMock(shard_count=1, **{"roster.storage.return_value": [MagicMock()]})
    writer = Writer(MagicMock(charter=charter), bytes_per_s, 1)
    writer.cluster = SimpleNamespace(view=view, heard_at=math.inf)
    return writer


async def a_stalled_step_waits_outside_its_snapshot(database, monkeypatch):
    monkeypatch.setattr("cairn.importing.synapse.database.OLD_SNAPSHOT_S", 0)
    view = SimpleNamespace(is_divided=True, pace=None)
    writer, story = writer_without_a_cluster(math.inf, view), []

    def may_wait():
        if not database.is_in_snapshot:  # Only now does compaction free some room.
            view.pace = dict.fromkeys(Lane, 10**9)
        return database.may_wait()

    async def work(item):
        if item == "on its way":
            await database.rows("SELECT pg_sleep(0.05)")
        else:
            await writer.make_room(1, Lane.WRITES)
        story.append(item)

    writer.may_wait, copier = may_wait, Copier(None, database, writer)
    groups = [["on its way", "needs room"]]
    await steps.in_steps(copier, groups, database.snapshot, lambda it: several_at_once(it, work))
    assert sorted(story) == ["needs room", "on its way", "on its way"]


async def a_reader_does_not_wait_for_one_that_has_ended(sql, copier):
    """As when a partial join completes just then, and its room is the ended reader's."""
    sql("CREATE TABLE cairn_move_changes AS SELECT 'events' part, '!joined' key, '1' item")
    [(other,)] = sql("SELECT 1 - abs(mod(hashtext('!joined'), 2))")
    steps_left = 20
    async for _ in follow_share(steps_left * WINDOW_EVENTS, copier, Share(other, 2)):
        steps_left -= 1
        assert steps_left
    assert sql("SELECT key FROM cairn_move_changes") == [("!joined",)]


async def test_later_passes_read_little_and_miss_nothing(world, monkeypatch):
    monkeypatch.setattr(rosters, "LARGE_ROOM", 0)
    synapse = await asyncio.to_thread(OldServer(world).start)
    ada = await asyncio.to_thread(Member, synapse, "ada")
    left, *room_ids = [await asyncio.to_thread(ada.room) for _ in range(4)]
    config = read_config([synapse.config_file])
    async with connect_database(config, synapse.postgres.url) as database:
        await follows_synapses_own_memberships(synapse, database, left, ada)
        await asyncio.to_thread(synapse.retire)
        await debts_follow_changes(Tables(synapse), Copier(config, database, None), room_ids)
        await deliveries_are_written_once(synapse.sql, Copier(config, database, None))
        await a_reader_does_not_wait_for_one_that_has_ended(
            synapse.sql, Copier(config, database, None)
        )
        await a_stalled_step_waits_outside_its_snapshot(database, monkeypatch)
        monkeypatch.undo()
        groups = await steps.in_light_groups(database, [left, *room_ids])
        assert groups == [room_ids[:1], [left, *room_ids[1:]]]


async def test_an_old_snapshot_takes_on_no_more_work(monkeypatch):
    story, clock = [], SimpleNamespace(s=0.0)
    monkeypatch.setattr(steps, "monotonic_s", lambda: clock.s)

    class Snapshot:
        async def __aenter__(self):
            story.append([])

        async def __aexit__(self, *_):
            pass

    async def work(share):
        story[-1].append(share)
        clock.s += share * steps.STEP_S

    copier = Copier(None, None, writer_without_a_cluster(math.inf, None))
    await steps.in_steps(copier, [0.6, 0.6, 3, 0.1, 0.1], Snapshot, work)
    assert story == [[0.6, 0.6], [3], [0.1, 0.1]]


async def test_a_low_rate_is_kept_but_holds_no_snapshot_open(monkeypatch):
    clock, lengths_s = SimpleNamespace(s=1.0, opened_s=math.inf), []
    rate, budgets_rate, writes, size = 100, 10_000, 4, 20_000

    async def sleep(seconds):
        clock.s += seconds

    @asynccontextmanager
    async def snapshot():
        clock.opened_s = clock.s
        yield
        lengths_s.append(clock.s - clock.opened_s)
        clock.opened_s = math.inf

    async def work(_):
        for _ in range(writes):
            await writer.make_room(size, Lane.WRITES)

    monkeypatch.setattr(asyncio, "sleep", sleep)
    for module in "writer", "synapse.steps":
        monkeypatch.setattr(f"cairn.importing.{module}.monotonic_s", lambda: clock.s)
    view = SimpleNamespace(is_divided=True, pace=dict.fromkeys(Lane, budgets_rate))
    writer = writer_without_a_cluster(rate, view)
    writer.may_wait = lambda: clock.s < clock.opened_s + OLD_SNAPSHOT_S
    await steps.in_steps(Copier(None, None, writer), range(3), snapshot, work)
    budgets_s = (writes - 1) * size / budgets_rate
    assert lengths_s == pytest.approx([OLD_SNAPSHOT_S + budgets_s] * 3, abs=1)
    assert clock.s == pytest.approx(3 * writes * size / rate, abs=2)
