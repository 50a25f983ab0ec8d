"""Whether a long answer is whole, judged by what the world was built from."""

MEMBER = "m.room.member"


def _has_each_once(found, expected):
    assert len(found) == len(set(found)), "Something is listed twice"
    assert set(expected) <= set(found), "Something is missing"


def _has_joins(w, events):
    members = [e for e in events if e["type"] == MEMBER]
    _has_each_once([e["state_key"] for e in members], [w.ada.user_id, w.bob.user_id])
    _has_each_once([(e["state_key"], e["event_id"]) for e in members], w.joins.items())


def lazy_sync(w, reply):
    joined = reply["rooms"]["join"]
    for room_id in w.rooms:
        said = [e["content"].get("body") for e in joined[room_id]["timeline"]["events"][-3:]]
        assert said == list("abc")
    assert joined[w.room.id]["summary"]["m.joined_member_count"] > len(w.joins)


def eager_sync(w, reply):
    lazy_sync(w, reply)
    _has_joins(w, reply["rooms"]["join"][w.room.id]["state"]["events"])


def state(w, reply):
    _has_joins(w, reply)


def members(w, reply):
    _has_joins(w, reply["chunk"])


def joined_members(w, reply):
    _has_each_once(list(reply["joined"]), [*w.joins, w.ada.user_id, w.bob.user_id])


def state_ids(w, reply):
    _has_each_once(reply["pdu_ids"], w.joins.values())
    assert reply["auth_chain_ids"]


def pdus(w, reply):
    """Of `/state`, and of either version of `/send_join`."""
    reply = reply[1] if isinstance(reply, list) else reply
    events = reply.get("pdus") or reply["state"]
    _has_each_once([e["state_key"] for e in events if e["type"] == MEMBER], w.joins)
    assert all(e["sender"].partition(":")[2] in e["signatures"] for e in events)
    assert "m.room.create" in {e["type"] for e in reply["auth_chain"]}
