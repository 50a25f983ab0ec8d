"""createRoom accepts a canonical alias that leads to someone else's room, and the directory then
lists the new room under it.
"""

import time

from tests.known_bugs.rigs.basics import NAME, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("unchecked-aliases")
def test_create_room_claims_any_alias(world):
    c = world.serve()
    alice, eve = Member(c, "alice"), Member(c, "eve")
    alias = f"#support:{NAME}"
    real = alice.room(room_alias_name="support", name="Support", visibility="public")
    claim = {"type": "m.room.canonical_alias", "content": {"alias": alias}}
    wish = {"preset": "public_chat", "visibility": "public", "name": "Support"}
    if CONTROL:  # The same event, sent after the room is made.
        status, reply = eve.ask(
            "PUT", f"/rooms/{q(eve.room(**wish))}/state/m.room.canonical_alias/", claim["content"]
        )
    else:
        status, reply = eve.ask("POST", "/createRoom", wish | {"initial_state": [claim]})
    assert status < 500, reply
    assert alice.ok("GET", f"/directory/room/{q(alias)}")["room_id"] == real
    time.sleep(2)
    listed = [
        r["room_id"]
        for r in alice.ok("GET", "/publicRooms")["chunk"]
        if r.get("canonical_alias") == alias
    ]
    has = [
        r
        for r in eve.ok("GET", "/joined_rooms")["joined_rooms"]
        if eve.ask("GET", f"/rooms/{q(r)}/state/m.room.canonical_alias/")[1].get("alias") == alias
    ]
    print(f"expected: 400 M_BAD_ALIAS, since {alias} leads to alice's room")
    print(
        f"got: {status} {reply.get('errcode', '')}; {len(has)} of eve's rooms has it as its "
        f"canonical alias; the directory lists {len(listed)} rooms under it"
    )
    bug_if(has)
