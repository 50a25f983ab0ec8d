"""What other servers ask."""

import time

from sim.matrix.events import Event
from tests.endpoints import checks
from tests.endpoints.account_cases import a_key, claim, new_picture, published_keys, query
from tests.endpoints.cases import cases_under
from tests.endpoints.room_cases import CHECKPOINTS
from tests.endpoints.world import crowd

root, key, federation = map(cases_under, ("/", "/_matrix/key/v2/", "/_matrix/federation/"))
VERSIONS = "ver=10&ver=11&ver=12"


def transaction(count):
    def body(w, v):
        pdus = [w.remote_message().pdu for _ in range(count)]
        return {"origin": w.peer.name, "origin_server_ts": time.time_ns() // 10**6, "pdus": pdus}

    return body


async def visitor(w):
    return {"user": w.peer.user(f"visitor{w.values()['n']}"), "place": w.room.id}


async def member(w):
    values = await visitor(w)
    await crowd(w.link, w.room, [values["user"]])
    return values


async def new_state(w):
    """So that no answer comes from a cache."""
    await member(w)
    return {"event": (await w.remote_messages(1))[0].id}


async def knocker(w):
    rule = {"type": "m.room.join_rules", "content": {"join_rule": "knock"}}
    return await visitor(w) | {"place": await w.bob.create_room(initial_state=[rule])}


def handshake(kind, prepare_user):
    async def prepare(w):
        values = await prepare_user(w)
        asked = (f"make_{kind}", values["place"], values["user"])
        offer = (await w.link.read(*asked, ver=["10", "11", "12"])).ok()
        fields = offer["event"] | {"origin_server_ts": time.time_ns() // 10**6}
        event = Event.sign(fields, int(offer["room_version"]), w.peer.signer)
        if values["place"] == w.room.id:
            w.room.publish(event)
        return values | {"id": event.id, "body": event.pdu}

    return prepare


def invitation(wrap):
    async def prepare(w):
        room_id, guest = f"!{w.values()['n']}:{w.peer.name}", await w.newcomer()
        fields = {"type": "m.room.member", "content": {"membership": "invite"}, "depth": 5}
        fields |= {"room_id": room_id, "sender": w.names["remote"], "state_key": guest.user_id}
        fields |= {"prev_events": [], "auth_events": [], "origin_server_ts": 1}
        event = Event.sign(fields, 10, w.peer.signer)
        return {"place": room_id, "id": event.id, "body": wrap(event.pdu)}

    return prepare


async def openid_token(w):
    reply = await w.ada.call("POST", "user", w.ada.user_id, "openid", "request_token", body={})
    return {"token": reply["access_token"]}


def missing(w, v):
    return {"earliest_events": [v["first"]], "latest_events": [v["last"]], "limit": 10}


JOIN, LEAVE = handshake("join", visitor), handshake("leave", member)
CASES = [
    root("GET .well-known/matrix/server"),
    key("GET server"),
    key("GET query/{server}"),
    key("POST query", lambda w, v: {"server_keys": {v["server"]: {}}}),
    federation("GET v1/version"),
    federation("PUT v1/send/{n}", transaction(1), note="1 event"),
    federation("PUT v1/send/{n}", transaction(50), note="50 events"),
    federation("GET v1/event/{event}"),
    federation("GET v1/event_auth/{room}/{join}"),
    federation("GET v1/backfill/{room}?v={event}&limit=100"),
    federation("POST v1/get_missing_events/{room}", missing),
    federation(
        "GET v1/state/{room}?event_id={event}", None, new_state, "members", check=checks.pdus
    ),
    federation(
        "GET v1/state_ids/{room}?event_id={event}",
        None,
        new_state,
        "members",
        check=checks.state_ids,
    ),
    federation("GET v1/timestamp_to_event/{room}?dir=f&ts={ts}"),
    federation(f"GET unstable/{CHECKPOINTS}"),
    federation(f"GET unstable/{CHECKPOINTS}/1/state"),
    federation("GET v1/hierarchy/{space}", grows="children"),
    federation("GET v1/publicRooms?limit=20"),
    federation(
        "POST v1/publicRooms",
        {"limit": 5, "filter": {"generic_search_term": "Room 1"}},
        grows="rooms searched",
    ),
    federation("GET v1/query/directory?room_alias={alias}"),
    federation("GET v1/query/profile?user_id={ada}"),
    federation("GET v1/openid/userinfo?access_token={token}", prepare=openid_token),
    federation("GET v1/user/devices/{ada}", grows="devices"),
    federation("POST v1/user/keys/query", query, published_keys, grows="users asked for"),
    federation("POST v1/user/keys/claim", claim, a_key),
    federation("GET v1/media/download/{file}", grows="bytes"),
    federation("GET v1/media/thumbnail/{picture}?width=96&height=96", None, new_picture, "pixels"),
    federation(f"GET v1/make_join/{{room}}/{{user}}?{VERSIONS}", prepare=visitor),
    federation("PUT v2/send_join/{room}/{id}", None, JOIN, "members", check=checks.pdus),
    federation("PUT v2/send_join/{room}/{id}?omit_members=true", None, JOIN, note="no members"),
    federation("PUT v1/send_join/{room}/{id}", None, JOIN, "members", check=checks.pdus),
    federation("GET v1/make_leave/{room}/{user}", prepare=member),
    federation("PUT v2/send_leave/{room}/{id}", prepare=LEAVE),
    federation("PUT v1/send_leave/{room}/{id}", prepare=LEAVE),
    federation(f"GET v1/make_knock/{{place}}/{{user}}?{VERSIONS}", prepare=knocker),
    federation("PUT v1/send_knock/{place}/{id}", prepare=handshake("knock", knocker)),
    federation(
        "PUT v2/invite/{place}/{id}",
        prepare=invitation(lambda pdu: {"event": pdu, "room_version": "10"}),
    ),
]
