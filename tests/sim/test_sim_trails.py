"""A reader's trail holds what is needed to explain a wrong order or a long lag."""

import asyncio
import json
import time

from sim.clients import Client
from sim.wire.client import Response
from sim.workloads.marker import write_marker
from sim.workloads.readers import Reader
from sim.workloads.spec import Stage
from sim.workloads.tally import Tally
from sim.workloads.trail import GAPS, note_attempt, summarise
from sim.workloads.witness import Witness


def event(number):
    body = write_marker(1, number, 0, [number - 1] if number else [])
    return {"event_id": f"${number}", "sender": "@a:far", "content": {"body": body}}


def sync(token, events, **timeline):
    return {
        "next_batch": token,
        "rooms": {"join": {"!r": {"timeline": {"events": events, **timeline}}}},
    }


class Script:
    def __init__(self, *replies):
        self.replies = [*replies]
        self.ended = asyncio.Event()

    async def request(self, *_):
        if not self.replies:
            self.ended.set()
            await asyncio.Future()
        note_attempt("a.test", time.time(), 200)
        return Response(200, json.dumps(self.replies.pop(0)).encode())


async def test_a_late_child_without_its_parent_leaves_its_replies_and_requests(tmp_path):
    gap = [{"reason": "missing", "token": "t"}]
    script = Script(
        sync("s1", [event(0)]),
        sync("s2", [event(3)], limited=True, prev_batch="p"),
        {"chunk": [event(2)], "start": "p", GAPS: gap},
        {"event": event(2), "events_before": [event(1), event(0)], "events_after": []},
    )
    witness = Witness(Stage(1, 1, 100, time.time() - 100), Tally(), "target")
    reading = asyncio.create_task(
        Reader(5, Client(None, script), lambda: witness, tmp_path).follow(0)
    )
    await script.ended.wait()
    reading.cancel()

    (file,) = tmp_path.iterdir()
    entries = [json.loads(line) for line in file.read_text().splitlines()]
    _, behind, wrong, context = entries
    assert witness.tally.wrong.counts == {"child before parent at a member": 1}
    assert [(r["call"], r["events"], r["attempts"][0][0]) for r in behind["requests"]] == [
        ("sync", 1, "a.test"),
        ("messages", 1, "a.test"),
    ]
    assert [(child["event_id"], child["absent"]) for child in wrong["children"]] == [("$2", [1])]
    assert [mark[GAPS] for mark in wrong["marks"]] == [gap]
    assert [[r["events"][0][0] for r in replies] for replies in wrong["rounds"]] == [
        ["$0"],
        ["$3", "$2"],
    ]
    assert [number for _, number, _ in context["events"]] == [0, 1, 2]
    assert "1 messages" in summarise(entries)[-1]
