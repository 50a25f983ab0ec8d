"""First <- link <- last. The link is a state event that waits for another parent, and `last` is
shown behind a gap. `first` then comes, and is put after `last`. The room has version 2,
and in the control version 3.
"""
# ruff: noqa: F811

from functools import partial

from tests.federation.test_inbox_trays import errors
from tests.federation.test_stranded_messages import (  # noqa: F401
    CAROL,
    branch_in,
    in_room,
    is_shown,
    last_events,
    scene,
)
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rooms.room_rig import Branch, new_room


@known_bug("waiting-link")
async def test_link_that_waits_in_the_inbox(scene, monkeypatch):
    old_room = partial(new_room, version="3" if CONTROL else "2")
    monkeypatch.setattr("tests.federation.test_stranded_messages.new_room", old_room)
    branch = await branch_in(scene)
    withheld = (await in_room(scene, Branch)).say(CAROL, "withheld")
    first = branch.say(CAROL, "first")
    link = branch.event(
        CAROL, "m.room.member", {"membership": "join"}, CAROL, also=[withheld.event_id]
    )
    last = branch.say(CAROL, "last")
    await errors(scene, "a.test", link, last)
    await is_shown(scene, last)
    await errors(scene, "a.test", first)
    await is_shown(scene, first)
    events, _ = await last_events(scene, 3)
    order = [event.content["body"] for event in events if "body" in event.content]
    verdict(["first", "last"], order, order == ["first", "last"])
