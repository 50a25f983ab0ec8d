"""Adds history to a stopped Synapse's tables, far faster than Synapse could make it."""

import base64
import json
import random
import time

import psycopg

from sim.matrix.events import Event
from sim.matrix.signing import Signer

EVENTS_PER_WRITE = 20_000
MEMBER, DAY_MS = "m.room.member", 86_400_000
_COLUMNS = {
    "events": "stream_ordering, event_id, room_id, type, state_key, sender, depth, "
    "topological_ordering, origin_server_ts, received_ts, processed, outlier",
    "event_json": "event_id, room_id, internal_metadata, json, format_version",
    "event_to_state_groups": "event_id, state_group",
    "state_group_edges": "state_group, prev_state_group",
    "state_groups_state": "state_group, room_id, type, state_key, event_id",
    "current_state_delta_stream": "stream_id, room_id, type, state_key, event_id",
    "current_state_events": "room_id, type, state_key, event_id",
    "event_forward_extremities": "event_id, room_id",
}


class GeneratedRoom:
    """A public room of version 11, which members of a server that does not exist join."""

    def __init__(self, synapse, room_id):
        self.id, self.members, self.messages, self.steps = room_id, [], [], 0
        query = "SELECT type, state_key, event_id FROM current_state_events WHERE room_id = %s"
        self.state = {(kind, key): event_id for kind, key, event_id in synapse.sql(query, room_id)}
        [(self.tip, self.depth, self.group)] = synapse.sql(
            """SELECT event_id, depth, state_group FROM event_forward_extremities f
            JOIN events USING (event_id) JOIN event_to_state_groups USING (event_id)
            WHERE f.room_id = %s""",
            room_id,
        )


class GeneratedHistory:
    def __init__(self, synapse, room_ids, server_name, whole_every=100):
        """Of a room's states, one in `whole_every` is stored whole."""
        self.whole_every = whole_every
        self.synapse, self.signer, self.chance = synapse, Signer(server_name, 0), random.Random(1)
        self.rooms = [GeneratedRoom(synapse, room_id) for room_id in room_ids]
        self.rows = {table: [] for table in _COLUMNS}
        [(self.stream,)] = synapse.sql("SELECT max(stream_ordering) FROM events")
        [(self.group,)] = synapse.sql("SELECT last_value FROM state_group_id_seq")

    def add(self, count, body_bytes, days=60, join_every=8):
        """Spread over the last days, and most in the first room. The bodies do not compress."""
        began_ms = int(time.time() * 1000) - days * DAY_MS
        self.synapse.sql("UPDATE events SET received_ts = %s", began_ms)
        weights = [1 / rank for rank in range(1, len(self.rooms) + 1)]
        for number, room in enumerate(self.chance.choices(self.rooms, weights, k=count)):
            time_ms = began_ms + number * days * DAY_MS // count
            if number % join_every == 0 or not room.members:
                room.members.append(user := f"@user{number}:{self.signer.server_name}")
                self._add_event(room, user, MEMBER, {"membership": "join"}, user, time_ms)
            else:
                body = base64.b64encode(self.chance.randbytes(body_bytes)).decode()
                content, sender = {"msgtype": "m.text", "body": body}, room.members[-1]
                self._add_event(room, sender, "m.room.message", content, None, time_ms)
                room.messages.append(room.tip)
            if number % EVENTS_PER_WRITE == EVENTS_PER_WRITE - 1:
                self._store()
        self._store()
        return self

    def _add_event(self, room, sender, kind, content, key, time_ms):
        cited = [("m.room.create", ""), ("m.room.power_levels", "")]
        cited.append((MEMBER, sender) if key is None else ("m.room.join_rules", ""))
        self.stream, room.depth = self.stream + 1, room.depth + 1
        fields = {
            "room_id": room.id,
            "sender": sender,
            "type": kind,
            "content": content,
            "prev_events": [room.tip],
            "auth_events": [room.state[each] for each in cited],
            "depth": room.depth,
            "origin_server_ts": time_ms,
        }
        event = Event.sign(fields | ({} if key is None else {"state_key": key}), 11, self.signer)
        room.tip, rows = event.id, self.rows
        if key is not None:
            self._change_state(room, kind, key)
        place = room.depth, room.depth, time_ms, time_ms, True, False
        rows["events"].append((self.stream, event.id, room.id, kind, key, sender, *place))
        rows["event_json"].append((event.id, room.id, "{}", json.dumps(event.pdu), 3))
        rows["event_to_state_groups"].append((event.id, room.group))

    def _change_state(self, room, kind, key):
        self.group, room.steps, room.state[kind, key] = self.group + 1, room.steps + 1, room.tip
        rows, stored = self.rows, room.state
        if room.steps % self.whole_every:
            stored = {(kind, key): room.tip}
            rows["state_group_edges"].append((self.group, room.group))
        room.group = self.group
        rows["state_groups_state"] += ((room.group, room.id, *k, v) for k, v in stored.items())
        rows["current_state_delta_stream"].append((self.stream, room.id, kind, key, room.tip))
        rows["current_state_events"].append((room.id, kind, key, room.tip))

    def _store(self):
        self.rows["event_forward_extremities"] = [(room.tip, room.id) for room in self.rooms]
        with psycopg.connect(self.synapse.postgres.url) as connection:
            query = "DELETE FROM event_forward_extremities WHERE room_id = ANY(%s)"
            connection.execute(query, [[room.id for room in self.rooms]])
            for table, columns in _COLUMNS.items():
                with connection.cursor().copy(f"COPY {table} ({columns}) FROM STDIN") as copy:
                    for row in self.rows[table]:
                        copy.write_row(row)
                self.rows[table].clear()
            connection.execute(
                f"""SELECT setval('events_stream_seq', {self.stream}),
                    setval('state_group_id_seq', {self.group});
                UPDATE stream_positions SET stream_id = {self.stream} WHERE stream_name = 'events';
                UPDATE federation_stream_position SET stream_id = {self.stream}
                    WHERE type = 'events';
                UPDATE stats_incremental_position SET stream_id = {self.stream};
                UPDATE user_directory_stream_pos SET stream_id = {self.stream};
                ANALYZE"""
            )
