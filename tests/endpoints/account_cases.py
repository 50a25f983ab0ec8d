"""Accounts, settings, encryption keys and media."""

from tests.accounts.members import Key
from tests.endpoints.cases import cases_under
from tests.endpoints.world import BACKED_UP_KEY, PASSWORD, device_keys, each
from tests.operations.watching import operator_token

root, v1, v3, media = map(
    cases_under, ("/", "/_matrix/client/v1/", "/_matrix/client/v3/", "/_matrix/media/")
)
BACKUP = {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {}}


def login(user):
    identifier = {"type": "m.id.user", "user": user}
    return {"type": "m.login.password", "identifier": identifier, "password": PASSWORD}


def proof(**more):
    return lambda w, v: {"auth": login(v.get("by", w.ada).user_id), **more}


async def newcomer(w):
    return {"by": await w.newcomer(PASSWORD)}


async def operator(w):
    (device := w.device()).access_token = operator_token(w.server)
    return {"by": device}


async def spare_device(w):
    device = await w.device().login("ada", PASSWORD)
    return {"by": device, "spare": device.device_id}


async def doomed_device(w):
    spare = (await spare_device(w))["spare"]
    return {"spare": spare, "body": proof(devices=[spare])}


async def refresh_token(w):
    reply = await w.ada.call("POST", "login", body={**login("ada"), "refresh_token": True})
    return {"body": {"refresh_token": reply["refresh_token"]}}


async def pushed(w):
    return {"by": w.pushed}


async def a_rule(w):
    await w.ada.call("PUT", "pushrules", "global", "sender", w.bob.user_id, body={"actions": []})


async def a_tag(w):
    await w.ada.call("PUT", "user", w.ada.user_id, "rooms", w.room.id, "tags", "u.x", body={})


async def a_field(w):
    await w.ada.call("PUT", "profile", w.ada.user_id, "m.tz", body={"m.tz": "UTC"})


async def a_key(w):
    await w.add_one_time_keys(1)


async def full_backup(w):
    return {"by": w.bob, "backup": await w.back_up(w.bob)}


async def one_change(w):
    since = (await w.ada.now(w.names["filter"]))["next_batch"]
    other = w.users[1]
    await other.call("PUT", "devices", other.device_id, body={"display_name": str(w.values()["n"])})
    return {"from": since, "to": (await w.ada.now(w.names["filter"]))["next_batch"]}


async def new_identity(w):
    who = await w.newcomer()
    key = Key(who.user_id)
    return {"by": who, "body": {"master_key": key.published("master")}}


async def new_link(w):
    return {"url": f"https://{w.peer.name}/_matrix/federation/v1/version?{w.values()['n']}"}


async def reserved_media(w):
    reply = (await w.ada.ask("POST", "/_matrix/media/v1/create")).ok()
    return {"id": reply["content_uri"].rpartition("/")[2], "body": w.file}


async def new_picture(w):
    return {"picture": await w.upload(w.picture + str(w.values()["n"]).encode(), "image/jpeg")}


async def published_keys(w):
    async def publish(user):
        await user.call("POST", "keys", "upload", body={"device_keys": device_keys(user)})

    await each(publish, members(w))


def members(w):
    return w.users[: w.size["local members"]]


def claim(w, v):
    return {"one_time_keys": {w.ada.user_id: {w.ada.device_id: "signed_curve25519"}}}


def query(w, v):
    return {"device_keys": {user.user_id: [] for user in members(w)}}


def room_key(w, v):
    return {"messages": {u.user_id: {u.device_id: {"ciphertext": "c" * 900}} for u in members(w)}}


def sessions(w, v):
    return {"sessions": {f"new{v['n']}": BACKED_UP_KEY}}


def signed_device(w, v):
    return {w.ada.user_id: {w.ada.device_id: w.self_signing.signed(device_keys(w.ada))}}


def registration(w, v):
    return {"username": f"new{v['n']}", "password": PASSWORD, "auth": {"type": "m.login.dummy"}}


KEYS, OWN, RULE = "room_keys/keys", "user/{ada}", "pushrules/global/room/{muted}"
CASES = [
    root("GET .well-known/matrix/client"),
    root("GET _matrix/client/versions"),
    v3("GET capabilities"),
    v3("GET voip/turnServer"),
    root("GET _matrix/client/v1/rtc/transports"),
    v3("GET login"),
    v3("GET account/whoami"),
    v3("GET account/3pid"),
    v3("GET register/available?username=free"),
    v1("GET register/m.login.registration_token/validity?token=none"),
    v3("GET devices", grows="devices"),
    v3("GET devices/{device}"),
    v3("PUT devices/{device}", lambda w, v: {"display_name": str(v["n"])}, grows="rooms"),
    v3("GET profile/{ada}"),
    v3("GET profile/{ada}/displayname"),
    v3("PUT profile/{ada}/m.tz", lambda w, v: {"m.tz": str(v["n"])}),
    v3("DELETE profile/{ada}/m.tz", prepare=a_field),
    v3("POST user_directory/search", {"search_term": "user1"}, grows="matches, members"),
    v3("POST users/{bob}/report", {"reason": "spam"}),
    v3(f"POST {OWN}/openid/request_token", {}),
    v3(f"POST {OWN}/filter", {"room": {"state": {"lazy_load_members": True}}}),
    v3(f"GET {OWN}/filter/{{filter}}"),
    v3(f"GET {OWN}/account_data/kind0"),
    v3(f"PUT {OWN}/account_data/kind0", lambda w, v: {"n": v["n"]}),
    v3(f"GET {OWN}/rooms/{{room}}/account_data/kind0"),
    v3(f"PUT {OWN}/rooms/{{room}}/account_data/kind0", lambda w, v: {"n": v["n"]}),
    v3(f"GET {OWN}/rooms/{{room}}/tags", grows="tags"),
    v3(f"PUT {OWN}/rooms/{{room}}/tags/u.0", lambda w, v: {"order": 1 / v["n"]}, grows="tags"),
    v3(f"DELETE {OWN}/rooms/{{room}}/tags/u.x", prepare=a_tag, grows="tags"),
    v3("GET pushrules/", grows="rules"),
    v3("GET pushrules/global/", grows="rules"),
    v3(f"GET {RULE}"),
    v3(f"GET {RULE}/enabled"),
    v3(f"PUT {RULE}", {"actions": []}, grows="rules"),
    v3(f"PUT {RULE}/enabled", {"enabled": True}, grows="rules"),
    v3("DELETE pushrules/global/sender/{bob}", prepare=a_rule, grows="rules"),
    v3("GET pushers", prepare=pushed, grows="pushers"),
    v3("POST pushers/set", lambda w, v: w.pusher(0), pushed),
    v3("GET presence/{ada}/status"),
    v3(
        "PUT presence/{ada}/status",
        lambda w, v: {"presence": "online", "status_msg": str(v["n"])},
        grows="rooms",
    ),
    v3("POST keys/upload", lambda w, v: {"one_time_keys": {f"a:{v['n']}": "k" * 43}}),
    v3("POST keys/claim", claim, a_key),
    v3("POST keys/query", query, published_keys, grows="users asked for"),
    v3("GET keys/changes?from={from}&to={to}", prepare=one_change),
    v3("POST keys/device_signing/upload", prepare=new_identity),
    v3("POST keys/signatures/upload", signed_device),
    v3("PUT sendToDevice/m.room.encrypted/{n}", room_key, grows="recipients"),
    v3("GET room_keys/version"),
    v3("GET room_keys/version/{backup}"),
    v3("PUT room_keys/version/{backup}", BACKUP),
    v3(f"GET {KEYS}?version={{backup}}", grows="keys"),
    v3(f"GET {KEYS}/{{room}}?version={{backup}}", grows="keys"),
    v3(f"GET {KEYS}/{{room}}/s0?version={{backup}}"),
    v3(f"PUT {KEYS}?version={{backup}}", lambda w, v: {"rooms": {w.room.id: sessions(w, v)}}),
    v3(f"PUT {KEYS}/{{room}}?version={{backup}}", sessions),
    v3(f"PUT {KEYS}/{{room}}/{{n}}?version={{backup}}", BACKED_UP_KEY),
    v3("POST room_keys/version", BACKUP, pushed),
    v1("GET media/config"),
    v1("GET media/preview_url?url={url}", prepare=new_link),
    media("POST v3/upload", lambda w, v: w.file, grows="bytes"),
    media("POST v1/create", prepare=newcomer),
    media("PUT v3/upload/{server}/{id}", prepare=reserved_media, grows="bytes"),
    v1("GET media/download/{server}/{file}", grows="bytes"),
    v1("GET media/thumbnail/{server}/{picture}?width=96&height=96", None, new_picture, "pixels"),
    v1("GET admin/suspend/{ada}", prepare=operator),
    v1("PUT admin/suspend/{ada}", {"suspended": False}, operator),
    v1("GET admin/lock/{ada}", prepare=operator),
    v1("PUT admin/lock/{ada}", {"locked": False}, operator),
    v3("POST register", registration),
    v3("POST login", login("ada"), grows="rooms"),
    v3("POST refresh", prepare=refresh_token),
    v3("POST logout", {}, spare_device, grows="rooms"),
    v3("DELETE devices/{spare}", prepare=doomed_device, grows="rooms"),
    v3("POST delete_devices", prepare=doomed_device, grows="rooms"),
    v3("POST logout/all", {}, newcomer),
    v3("POST account/password", proof(new_password=PASSWORD), newcomer),
    v3("POST account/deactivate", proof(), newcomer),
    # These leave work in the background, which would count against any later case.
    v3(f"DELETE {KEYS}/{{room}}/s0?version={{backup}}", prepare=full_backup),
    v3(f"DELETE {KEYS}/{{room}}?version={{backup}}", prepare=full_backup, grows="keys"),
    v3(f"DELETE {KEYS}?version={{backup}}", prepare=full_backup, grows="keys"),
    v3("DELETE room_keys/version/{backup}", prepare=full_backup, grows="keys"),
    v3("PUT profile/{ada}/displayname", lambda w, v: {"displayname": str(v["n"])}, grows="rooms"),
]
