"""Compacting rooms, and taking their events past the anchor horizon."""

import os
import time

from tests.known_bugs.rigs.basics import b64, count, need, q, until
from tests.known_bugs.rigs.graphs import MESSAGE
from tests.known_bugs.rigs.members import text

COMPACTED = "coop.kettleworth.compacted"
EXPIRING = {"history.anchor_min_age": "0s"}


def squeeze(home, alice, *cases):
    """Compacts, and lowers the budget until each (room, event ID) has lost its anchor.

    Needs `EXPIRING`. State cannot be freed, so under a small budget the anchors go.
    """
    compact(home, alice, *cases)
    heavy = alice.ok("POST", "/createRoom", {})["room_id"]
    for n in range(400):
        alice.ok(
            "PUT",
            f"/rooms/{q(heavy)}/state/org.example.ballast/{n}",
            {"text": b64(os.urandom(45_000))},
        )
    home.run("budget", "set", "25MB")
    for room, event_id in cases:
        need(
            until(lambda: compacted_status(alice, room, event_id) == "unknown_or_expired", 100),
            "the anchors did not expire",
        )
    home.run("budget", "set", "1GB")
    need(
        until(
            lambda: (
                alice.ask("PUT", f"/rooms/{q(heavy)}/send/{MESSAGE}/{next(count)}", text("hello"))[
                    0
                ]
                == 200
            )
        ),
        "sends",
    )
    time.sleep(4)


def compact(home, alice, *cases):
    """Says a little more in each room, and cuts off all but the end of that."""
    for _ in range(2):
        time.sleep(2)
        for room, _ in cases:
            for n in range(6):
                alice.ok(
                    "PUT", f"/rooms/{q(room.id)}/send/{MESSAGE}/{next(count)}", text(f"filler {n}")
                )
    time.sleep(2)
    home.run("compact", "--keep-newest", "3")
    for room, event_id in cases:
        need(compacted_status(alice, room, event_id), "the cut")


def compacted_status(alice, room, event_id):
    return (
        alice.ask("GET", f"/rooms/{q(room.id)}/event/{q(event_id)}")[1]
        .get(COMPACTED, {})
        .get("status")
    )
