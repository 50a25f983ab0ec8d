"""Random rooms of versions 1 and 2 in which an event stays soft-failed once every gap has closed.
The controls send the events in order, or use a later version.
"""

from functools import partial

import pytest

from tests.federation import test_timelines_end_as_the_whole_graph as rooms
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@pytest.fixture
def hidden(monkeypatch):
    found, is_excused = [], rooms.Delivery.may_be_soft_failed

    def note(story, name):
        if not is_excused(story, name):
            found.append(name)
        return True

    monkeypatch.setattr(rooms.Delivery, "may_be_soft_failed", note)
    monkeypatch.setattr(rooms, "skip_audit_of_soft_failures", lambda _: None)
    return found


def in_order(story):
    create, *events = story.events.values()
    yield lambda room: room.receive(create)
    yield from (partial(story.send, rooms.RELAY, event) for event in events)


@known_bug("hidden-after-a-gap")
@pytest.mark.parametrize("case", ["a merge puts the sender back in", "a line comes shuffled"])
async def test_hidden_after_a_gap(tmp_path, monkeypatch, hidden, case):
    if case == "a line comes shuffled":
        version = "11" if CONTROL else "2"
        await rooms.test_also_if_the_events_come_shuffled(tmp_path, monkeypatch, version)
    else:
        if CONTROL:
            monkeypatch.setattr(rooms.Delivery, "steps", in_order)
        await rooms.run_seeds(tmp_path, monkeypatch, "1", [8])
    verdict([], hidden, not hidden)
