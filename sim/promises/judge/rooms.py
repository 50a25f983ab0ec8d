"""The promises about events: saved, state, the compacted answer, one signer, and delivery."""

from collections import defaultdict
from itertools import pairwise
from math import inf

from sim.matrix.events import is_authentic, is_intact, redact, server_of
from sim.matrix.signing import Json, decode_base64, is_signed_by
from sim.promises.judge.checkpoints import Checkpoints
from sim.promises.judge.findings import Findings
from sim.promises.judge.governor import is_governors_cut
from sim.promises.judge.graph import Graph, by_field
from sim.promises.readers import digest
from sim.promises.record import Record


class RoomJudge:
    def __init__(self, record: Record, graphs: dict[str, Graph], findings: Findings) -> None:
        self._record = record
        self._graphs = graphs
        self._require = findings.require
        world = record["world"][0]
        self._name = world["server_name"]
        keys = world["keys"]
        for last in record["last_keys"] if record["removal"] else ():
            keys = last["keys"] | keys  # Only a node's removal may bring a new key.
        self._keys = {name: decode_base64(key) for name, key in keys.items()}
        self._first_keys = {name: self._keys[name] for name in world["keys"]}
        self._removed_at = min((entry["at"] for entry in record["removal"]), default=inf)
        self._checkpoints = Checkpoints(self._name, self._keys, findings)

    def judge(self) -> None:
        self._saved()
        self._looked_up()
        self._state()
        self._short_lists()
        self._delivery()
        self._published_keys()
        for entry in self._record["chain"]:
            self._checkpoints.judge_chain(self._graphs[entry["room"]], entry["checkpoints"])
        for entries in by_field(self._record["sent"], "name").values():
            ids = {entry["id"] for entry in entries}
            self._require("one_signer", len(ids) == 1, "one transaction got several IDs", ids)
        for graph in self._graphs.values():
            self._one_signer(graph)

    def _saved(self) -> None:
        """An acknowledged event can be read, or is vouched for, and the room's future cites it."""
        record = self._record
        began = record["audit_began"][0]["at"]
        found = {e[0] for history in record["history"] for e in history["events"]}
        found |= {
            entry["id"]
            for entry in record["looked_up"]
            if entry["began"] > began and (entry["digest"] or _vouches(entry))
        }
        kept: set[str] = set()
        for closed in record["closed"]:
            kept.add(closed["id"])
            kept.update(list(self._graphs[closed["room"]].new_ancestors(closed["id"], kept)))
        for entry in (*record["sent"], *record["state_set"], *record["pushed"]):
            graph, event_id = self._graphs[entry["room"]], entry["id"]
            if event_id in graph.entries and not graph.is_visible(event_id):
                continue
            where = (event_id, graph.room, entry["kind"], entry["at"])
            if self._require("answers", not entry.get("error"), "a valid event was refused", entry):
                self._require("saved", event_id in found, "an acknowledged event is gone", *where)
                self._require("saved", event_id in kept, "the last event does not follow", *where)

    def _looked_up(self) -> None:
        for entry in self._record["looked_up"]:
            graph = self._graphs[entry["room"]]
            if entry["digest"] and entry["id"] in graph.digests:
                forms = [graph.digests[entry["id"]]]
                if entry["as_peer"] and _vouches(entry):  # A cut may keep it without its text.
                    forms.append(digest(redact(graph.entries[entry["id"]]["pdu"], graph.version)))
                same = entry["digest"] in forms
                self._require("saved", same, "an event came back changed", entry)
            elif not entry["digest"] and entry["id"] not in graph.oracle.rejected:
                self._require("compacted", _vouches(entry), "a silent not-found", entry)
            self._statement(entry["room"], entry["compacted"])

    def _state(self) -> None:
        final = {}
        for closed in self._record["closed"]:
            after = self._graphs[closed["room"]].oracle.state_after.get(closed["id"])
            if self._require("state", after is not None, "the graph has a hole", closed["room"]):
                final[closed["room"]] = {"|".join(key): value for key, value in after.items()}
                self._same_state("/state", closed["room"], closed["state"], final)
        for entry in self._record["caught_up"]:
            for room, state in entry["state"].items():
                self._same_state(f"the synced state of {entry['reader']}", room, state, final)
        for entry in self._record["state_at"]:
            before = self._graphs[entry["room"]].oracle.state_before.get(entry["id"])
            if before is not None:
                odd = set(before.values()) ^ set(entry["state"])
                self._require("state", not odd, "/state_ids differs", entry["id"], odd)
            self._statement(entry["room"], entry["compacted"])
        for graph in self._graphs.values():
            for event_id in filter(lambda each: self._is_ours(graph, each), graph.entries):
                allowed = event_id not in graph.oracle.rejected
                self._require("state", allowed, "the oracle rejects our event", event_id)

    def _same_state(self, what: str, room: str, state: Json, final: dict[str, Json]) -> None:
        if room in final:
            odd = state.items() ^ final[room].items()
            self._require("state", not odd, "state differs from the oracle's", what, room, odd)

    def _short_lists(self) -> None:
        keep_newest = self._record["load_began"][0]["keep_newest"]
        for entry in self._record["history"]:
            graph, shown = self._graphs[entry["room"]], {e[0] for e in entry["events"]}
            absent = [
                each for each in graph.entries if graph.is_visible(each) and each not in shown
            ]
            if absent:
                marked = entry["compacted"] and entry["gaps"] and entry["has_notice"]
                self._require("compacted", marked, "history ends unmarked", graph.room, absent[:3])
                # Hidden events count among the newest too.
                enough = len(graph.entries) - len(absent) >= keep_newest
                if not enough and entry["compacted"]:
                    checkpoint = entry["compacted"]["checkpoint"]
                    enough = is_governors_cut(self._record, graph, absent, checkpoint)
                self._require("saved", enough, "too much was compacted", graph.room, len(shown))
            self._statement(graph.room, entry["compacted"])
        for entry in self._record["backfill"]:
            graph = self._graphs[entry["room"]]
            if entry["count"] < entry["limit"] and not entry["compacted"]:
                behind = graph.new_ancestors(entry["id"], set())
                is_all = sum(map(graph.is_visible, behind)) <= entry["count"]
                self._require("compacted", is_all, "a short backfill is unmarked", entry)
            self._statement(graph.room, entry["compacted"])
        for entry in self._record["synced"]:
            self._statement(entry["room"], entry["compacted"])
            self._statement(entry["room"], (entry["fill"] or {}).get("compacted"))

    def _statement(self, room: str, statement: Json | None) -> None:
        if statement is None:
            return
        checkpoint = statement.get("checkpoint") or {}
        signed = is_signed_by(statement, self._name, self._keys)
        self._require("compacted", signed, "a bad signature", statement)
        if self._require(
            "compacted", checkpoint.get("room_id") == room, "no checkpoint", statement
        ):
            self._checkpoints.meet(self._graphs[room], checkpoint)

    def _is_ours(self, graph: Graph, event_id: str) -> bool:
        return bool(server_of(graph.entries[event_id]["pdu"]["sender"]) == self._name)

    def _published_keys(self) -> None:
        first = self._record["world"][0]["keys"]
        for last in self._record["last_keys"]:
            is_kept = first.items() <= last["keys"].items()
            self._require("one_signer", is_kept, "a key was dropped or changed", first, last)

    def _one_signer(self, graph: Graph) -> None:
        ours = [each for each in graph.entries if self._is_ours(graph, each)]
        by_transaction = defaultdict(list)
        for event_id in ours:
            pdu = graph.entries[event_id]["pdu"]
            is_early = graph.entries[event_id]["at"] < self._removed_at
            keys = self._first_keys if is_early else self._keys
            sound = is_authentic(pdu, graph.version, keys) and is_intact(pdu)
            self._require("one_signer", sound, "a bad signature or hash", event_id)
            if text := pdu["content"].get("body") or pdu["content"].get("ciphertext"):
                by_transaction[text.split()[0]].append(event_id)
        for ids in by_transaction.values():
            self._require("one_signer", len(ids) == 1, "one transaction was signed twice", ids)
        for earlier, later in pairwise(sorted(ours, key=graph.rank.__getitem__)):
            in_line = graph.descends(later, earlier)
            self._require("one_signer", in_line, "our events fork", graph.room, earlier, later)

    def _delivery(self) -> None:
        """Every remote server here is healthy, so each is owed every local event."""
        got = {(entry["peer"], entry["id"]) for entry in self._record["delivered"]}
        for peer in self._record["world"][0]["peers"]:
            for entry in (*self._record["sent"], *self._record["state_set"]):
                arrived = (peer, entry["id"]) in got
                self._require("delivery", arrived, "never sent to a remote server", peer, entry)
        for graph in self._graphs.values():
            self._require("delivery", not graph.unseen, "cited but never sent", graph.unseen[:3])
        for fault in self._record["audit_ended"][0]["peer_faults"]:
            self._require("delivery", False, "a remote server objects", fault)


def _vouches(lookup: Json) -> bool:
    statement = lookup["compacted"] or {}
    return statement.get("status") == "compacted" and statement.get("event_id") == lookup["id"]
