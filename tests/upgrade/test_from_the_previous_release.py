"""A running cluster of the real previous release is upgraded, taken back, and upgraded again."""

import json
import os
from pathlib import Path

import pytest

from cairn.cluster.levels import NEWEST_LEVEL, OLDEST_LEVEL
from tests.rigs.basics import q, until
from tests.rigs.machines import Machines
from tests.rigs.members import section, text
from tests.upgrade.test_rolling import Writer, refuse, releases, roll, succeed, writing

PROGRAM = Path(__file__).parents[2] / ".tools/previous/.venv/bin/cairn"
PREVIOUS = ["sh", "-c", 'shift; exec "$0" "$@"', str(PROGRAM)]
"""A prefix that takes the place of this release's program."""
WHOLE_TIMELINE = q(json.dumps({"room": {"timeline": {"limit": 1000}}}))

pytestmark = pytest.mark.skipif(not PROGRAM.exists(), reason="Run scripts/install-previous-release")


class OldMachines(Machines):
    def spawn(self, machine, *argv, **options):
        self.prefix.setdefault(machine, PREVIOUS)
        return super().spawn(machine, *argv, **options)

    def watch(self, holds, seconds, machine=None):
        """0.7.0 has no `status --watch`."""

        def look():
            self.last = self.status(machine)
            return holds(self.last)

        return until(look, seconds, 0.5)


class Talker(Writer):
    """Shares a room with the others, and takes each token to whichever release answers next."""

    def meet(self, room_id, neighbour):
        self.room_id, self.neighbour, self.heard, self.notes = room_id, neighbour, [], []
        self.join(room_id)
        self.listen()

    def write(self):
        number, room = len(self.sent), f"/rooms/{q(self.room_id)}"
        body = text(os.urandom(200).hex())
        event_id = self.insist("PUT", f"{room}/send/m.room.message/{number}", body)["event_id"]
        self.sent.append(event_id)
        self.insist("POST", f"{room}/receipt/m.read/{q(event_id)}", {})
        note = {self.neighbour.id: {self.neighbour.device: {"number": number}}}
        self.insist("PUT", f"/sendToDevice/org.example.note/{number}", {"messages": note})
        count = f"/user/{q(self.id)}/account_data/org.example.count"
        self.insist("PUT", count, {"number": number})
        assert self.insist("GET", count) == {"number": number}
        self.listen()

    def listen(self):
        since = f"&since={q(self.since)}" if self.since else ""
        reply = self.insist("GET", f"/sync?filter={WHOLE_TIMELINE}{since}")
        room = section(reply, "join", self.room_id) or {}
        self.heard += messages_among(room.get("timeline", {}).get("events", []))
        self.notes += [e["content"]["number"] for e in reply.get("to_device", {}).get("events", [])]
        self.since = reply["next_batch"]


def messages_among(events):
    return [event["event_id"] for event in events if event["type"] == "m.room.message"]


@pytest.mark.timeout(900)
def test_forward_back_forward_and_finalize_under_load_loses_nothing(world):
    cluster = OldMachines(world, shards=3, settings={"processes.drain_timeout": "5"}).up()
    talkers = [Talker(cluster, f"talker{number}") for number in range(3)]
    for number, talker in enumerate(talkers):
        talker.meet(talkers[0].room_id, talkers[number - 1])

    def let_all_write():
        before = [len(talker.sent) for talker in talkers]
        assert until(
            lambda: all(len(t.sent) > n + 3 for t, n in zip(talkers, before, strict=True)), 120
        )

    with writing(talkers):
        for prefix, killed in (([], "b"), (PREVIOUS, None), ([], None)):
            for name in cluster.names:
                let_all_write()
                roll(cluster, name, prefix, killed)
            now = releases(cluster)
            newest = OLDEST_LEVEL if prefix else NEWEST_LEVEL
            assert [node["newest_level"] for node in now["nodes"]] == [newest] * 3
            assert now["level"] == OLDEST_LEVEL
        assert f"now at level {NEWEST_LEVEL}" in succeed(cluster, "a", "upgrade", "finalize")
        let_all_write()

    stored = messages_among(talkers[0].history(talkers[0].room_id))
    assert len(stored) == sum(len(talker.sent) for talker in talkers)
    for talker in talkers:
        assert [event_id for event_id in stored if event_id in talker.sent] == talker.sent
        reader, notes = talker.neighbour, list(range(len(talker.sent)))
        until(lambda r=reader, n=notes: r.listen() or (r.heard, r.notes) == (stored, n), 30)
        assert (reader.heard, reader.notes) == (stored, notes)
    succeed(cluster, "a", "verify")
    assert [name for name in cluster.names if "Traceback" in cluster.log(name)] == []
    cluster.prefix["c"] = PREVIOUS
    assert f"has format {NEWEST_LEVEL}" in refuse(cluster, "c", "status")
