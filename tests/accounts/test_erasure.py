"""An erased member's events are redacted for whoever joins later, and whole for the rest."""

import json
import secrets

from tests.accounts.members import PASSWORD, eventually, operator, register, share_room

V1 = "/_matrix/client/v1/rooms"


def say(user, room, body, **more):
    path = f"/rooms/{room}/send/m.room.message/{secrets.token_hex(4)}"
    return user.ok("PUT", path, {"msgtype": "m.text", "body": body, **more})["event_id"]


def join(user, room, server):
    user.ok("POST", f"/join/{room}", {}, params={"via": server.server_name})
    return user


def messages(user, room):
    return user.ok("GET", f"/rooms/{room}/messages?dir=b&limit=100")["chunk"]


def erase(server, user):
    boss = operator(server)
    boss.ok("POST", f"/_synapse/admin/v1/deactivate/{user.user_id}", {"erase": True})
    rooms = f"/_synapse/admin/v1/users/{user.user_id}/joined_rooms"
    eventually(lambda: not boss.ok("GET", rooms)["total"])


def test_no_read_gives_a_later_joiner_the_text_or_an_old_name(cairn, start_cairn):
    host, leaver = register(cairn), register(cairn)
    leaver.ok("PUT", f"/profile/{leaver.user_id}/displayname", {"displayname": "SECRET name"})
    room = share_room(leaver, host, topic="SECRET topic")
    leaver.ok("PUT", f"/rooms/{room}/state/m.room.topic", {"topic": "Current"})
    root, sent = say(host, room, "root"), say(leaver, room, "SECRET message")
    for kind, target in (("m.replace", sent), ("m.thread", root)):
        link = {"m.relates_to": {"rel_type": kind, "event_id": target}, "m.new_content": {}}
        say(leaver, room, "SECRET relation", **link)
    leaver.ok("PUT", f"/rooms/{room}/redact/{say(leaver, room, 'x')}/1", {"reason": "SECRET why"})
    for action in ("leave", "forget"):
        leaver.ok("POST", f"/rooms/{room}/{action}", {})
    paths = [f"/rooms/{room}/{each}" for each in ("state", "members", "messages?dir=b&limit=99")]
    paths += ["/sync", f"{V1}/{room}/threads"]
    for event in (root, sent):
        paths += [f"/rooms/{room}/{each}/{event}" for each in ("event", "context")]
        paths += [f"{V1}/{room}/relations/{event}"]

    def leaks(user):
        return [path for path in paths if "SECRET" in json.dumps(user.ok("GET", path))]

    earlier = join(register(cairn), room, cairn)
    assert leaks(earlier) == paths
    erase(cairn, leaver)
    later = join(register(cairn), room, cairn)
    assert leaks(later) == []
    assert later.ok("GET", f"/rooms/{room}/state/m.room.topic") == {"topic": "Current"}
    for user in (host, earlier):
        assert "SECRET message" in json.dumps(messages(user, room))
    remote = join(register(start_cairn()), room, cairn)
    eventually(lambda: sent in [event["event_id"] for event in messages(remote, room)])
    assert leaks(remote) == []


def test_erased_state_that_was_read_while_current_is_hidden_once_replaced(cairn):
    host, leaver = register(cairn), register(cairn)
    levels = {"state_default": 0, "events": {}}
    room = share_room(leaver, host, topic="SECRET", power_level_content_override=levels)
    context = f"/rooms/{room}/context/{say(host, room, 'hello')}?limit=0"
    paths = [context, f'{context}&filter={{"lazy_load_members":true}}']
    erase(cairn, leaver)
    assert all("SECRET" in json.dumps(host.ok("GET", path)) for path in paths)
    host.ok("PUT", f"/rooms/{room}/state/m.room.topic", {"topic": "Current"})
    later = join(register(cairn), room, cairn)
    assert [path for path in paths if "SECRET" in json.dumps(later.ok("GET", path))] == []


def test_a_reactivated_member_is_heard_again_and_their_past_stays_erased(cairn):
    host, leaver = register(cairn), register(cairn)
    room = share_room(host, leaver)
    say(leaver, room, "before")
    erase(cairn, leaver)
    account = f"/_synapse/admin/v2/users/{leaver.user_id}"
    assert operator(cairn).ok("GET", account)["erased"]
    operator(cairn).ok("PUT", account, {"deactivated": False, "password": PASSWORD})
    say(join(leaver.log_in(), room, cairn), room, "after")
    events = messages(join(register(cairn), room, cairn), room)
    bodies = [e["content"].get("body") for e in events if e["type"] == "m.room.message"]
    assert bodies == ["after", None]
