"""Reading and writing rooms as a client."""

from tests.endpoints import checks
from tests.endpoints.cases import cases_under

v1, v3, unstable = (cases_under(f"/_matrix/client/{name}/") for name in ("v1", "v3", "unstable"))
TEXT = {"msgtype": "m.text", "body": "An ordinary message"}
LIST_STATE = [["m.room.name", ""], ["m.room.encryption", ""], ["m.room.member", "$LAZY"]]
WINDOW = {
    "lists": {"all": {"ranges": [[0, 19]], "timeline_limit": 1, "required_state": LIST_STATE}}
}
SLIDING = "org.matrix.simplified_msc3575/sync"
CHECKPOINTS = "coop.kettleworth.compaction/rooms/{room}/checkpoints"


async def one_message(w):
    await w.ada.now(w.names["filter"])
    await w.remote_messages(1)
    return {"since": w.ada.since}


async def one_slide(w):
    pos = (await w.ada.ask("POST", f"/_matrix/client/unstable/{SLIDING}", WINDOW)).ok()["pos"]
    await w.remote_messages(1)
    return {"pos": pos}


async def new_event(w):
    return {"new": (await w.remote_messages(1))[0].id}


async def own_event(w):
    return {"new": await w.ada.send(w.room.id, TEXT)}


async def stranger(w):
    return {"by": await w.newcomer()}


def target_who(*steps):
    """A new user, to whom these things have happened in the large room."""

    async def prepare(w):
        user = await w.newcomer()
        for step in steps:
            actor = w.ada if step == "ban" else user
            await actor.act(w.room.id, step, user_id=user.user_id)
        return {"body": {"user_id": user.user_id}, "user": user}

    return prepare


def caller_who(*steps):
    async def prepare(w):
        return {"by": (await target_who(*steps)(w))["user"], "body": {}}

    return prepare


async def knockable(w):
    rule = {"type": "m.room.join_rules", "content": {"join_rule": "knock"}}
    return {"door": await w.bob.create_room(initial_state=[rule]), **await stranger(w)}


async def own_room(w):
    user = await w.newcomer()
    return {"by": user, "own": await user.create_room()}


async def free_alias(w):
    return {"alias": f"#new{w.values()['n']}:{w.server.server_name}"}


async def an_alias(w):
    alias = f"#gone{w.values()['n']}:{w.server.server_name}"
    await w.ada.call("PUT", "directory", "room", alias, body={"room_id": w.room.id})
    return {"alias": alias}


def typing(w, v):
    return {"typing": True, "timeout": 1}


R, RELATIONS = "rooms/{room}", "rooms/{room}/relations/{root}"
CASES = [
    v3(
        "GET sync?filter={filter}&set_presence=offline",
        grows="rooms",
        note="first, lazy",
        check=checks.lazy_sync,
    ),
    v3(
        "GET sync?set_presence=offline",
        grows="rooms, members",
        note="first, not lazy",
        check=checks.eager_sync,
    ),
    v3(
        "GET sync?filter={filter}&since={since}&set_presence=offline",
        prepare=one_message,
        note="one new message",
    ),
    unstable(f"POST {SLIDING}", WINDOW, note="first window"),
    unstable(f"POST {SLIDING}?pos={{pos}}", WINDOW, one_slide, note="one new message"),
    v3("GET joined_rooms", grows="rooms"),
    v3("GET notifications?limit=20"),
    v3(f"GET {R}/messages?dir=b&limit=20&filter={{lazy}}"),
    v3(f"GET {R}/context/{{event}}?filter={{lazy}}"),
    v3(f"GET {R}/event/{{event}}"),
    v3(f"GET {R}/state", grows="members", check=checks.state),
    v3(f"GET {R}/state/m.room.create"),
    v3(f"GET {R}/state/m.room.member/{{remote}}"),
    v3(f"GET {R}/members", grows="members", check=checks.members),
    v3(f"GET {R}/joined_members", grows="members", check=checks.joined_members),
    v3(f"GET {R}/aliases", grows="aliases"),
    v1(f"GET {RELATIONS}?limit=10"),
    v1(f"GET {RELATIONS}/m.thread?limit=10"),
    v1(f"GET {RELATIONS}/m.thread/m.room.message?limit=10"),
    v1(f"GET {R}/threads?limit=10"),
    v1(f"GET {R}/timestamp_to_event?dir=f&ts={{ts}}"),
    v1("GET rooms/{space}/hierarchy?limit=20", grows="children"),
    v1("GET room_summary/{room}"),
    unstable(f"GET {CHECKPOINTS}"),
    unstable(f"GET {CHECKPOINTS}/1/state"),
    v3("GET publicRooms?limit=20"),
    v3(
        "POST publicRooms",
        {"limit": 5, "filter": {"generic_search_term": "Room 1"}},
        grows="rooms searched",
    ),
    v3("GET directory/room/{alias}"),
    v3("PUT directory/room/{alias}", lambda w, v: {"room_id": w.room.id}, free_alias),
    v3("DELETE directory/room/{alias}", prepare=an_alias),
    v3("GET directory/list/room/{room}"),
    v3("PUT directory/list/room/{room}", {"visibility": "public"}),
    v3(f"PUT {R}/send/m.room.message/{{n}}", TEXT),
    v3(f"PUT {R}/state/m.room.topic", lambda w, v: {"topic": str(v["n"])}),
    v3(f"PUT {R}/state/org.example.widget/0", lambda w, v: {"n": v["n"]}),
    v3(f"PUT {R}/redact/{{new}}/{{n}}", {}, own_event),
    v3(f"PUT {R}/typing/{{ada}}", typing),
    v3(f"POST {R}/receipt/m.read/{{new}}", {}, new_event),
    v3(f"POST {R}/read_markers", lambda w, v: {"m.fully_read": v["new"]}, new_event),
    v3(f"POST {R}/report", {"reason": "spam"}),
    v3(f"POST {R}/report/{{event}}", {"reason": "spam"}),
    v3("POST createRoom", {"name": "New"}, stranger),
    v3("POST rooms/{own}/upgrade", {"new_version": "12"}, own_room),
    v3("POST join/{alias}", {}, stranger),
    v3(f"POST {R}/join", {}, stranger),
    v3("POST knock/{door}", {}, knockable),
    v3(f"POST {R}/invite", prepare=target_who()),
    v3(f"POST {R}/kick", prepare=target_who("join")),
    v3(f"POST {R}/ban", prepare=target_who("join")),
    v3(f"POST {R}/unban", prepare=target_who("ban")),
    v3(f"POST {R}/leave", prepare=caller_who("join")),
    v3(f"POST {R}/forget", prepare=caller_who("join", "leave")),
]
