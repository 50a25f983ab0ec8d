"""Each route that members or admins write with, what undoes it, and where its value shows.

A request is `[WHO:] METHOD PATH [BODY]`, with `$names` from the scene and from earlier replies.
`me` asks unless another is named. A path that starts with a slash is under the client API's v3.
A step before or against it may also be a function of the scene.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class Write:
    request: str
    opposite: str | tuple = ()
    """A write that only adds has none."""
    read: str = ""
    before: str | tuple = ()


ROOM, OWN, SYNAPSE, CAIRN = "/rooms/$room", "/user/$me", "_synapse/admin/v1", "_cairn/admin/v1"
USER, TOKENS = "_synapse/admin/v2/users/$me", f"{SYNAPSE}/registration_tokens"
LOGIN = '"type":"m.login.password","user":"$me","password":"$password"'
PROOF, NEW_PROOF = (
    f'"auth":{{{LOGIN}}}',
    f'"auth":{{{LOGIN.replace("$password", "new $password")}}}',
)


def both(one, other, read, before=(), start=None):
    """Each undoes the other. The second starts from the first, unless `start` says otherwise."""
    before = (before,) if isinstance(before, str) else before
    return Write(one, other, read, before), Write(other, one, read, (*before, start or one))


def toggle(request, read, before=(), values=("true", "false")):
    return Write(*(request.replace("%", each) for each in values), read, before)


def naming(request, read, before=()):
    return toggle(request, read, before, ("old", "new"))


JOIN, LEAVE = "guest: POST /join/$room", f"guest: POST {ROOM}/leave"
INVITE, KICK, BAN, UNBAN = (
    f'POST {ROOM}/{verb} {{"user_id":"$guest"}}' for verb in ("invite", "kick", "ban", "unban")
)
GUEST = f"GET {ROOM}/state/m.room.member/$guest"
SAY = f'PUT {ROOM}/send/m.room.message/$fresh {{"msgtype":"m.text","body":"hi"}}'
MESSAGES = f'GET {ROOM}/messages?dir=b&filter={{"types":["m.room.message","m.room.redaction"]}}'
ALIAS, LISTING = "/directory/room/$alias", "/directory/list/room/$room"
NAME_IT, UNNAME_IT = f'PUT {ALIAS} {{"room_id":"$room"}}', f"DELETE {ALIAS}"
UPGRADE = f'POST {ROOM}/upgrade {{"new_version":"11"}}'
MARKER = f"GET {OWN}/rooms/$room/account_data/m.fully_read"
EPHEMERAL = (
    'GET /sync?set_presence=offline&filter={"room":{"state":{"types":[]},"timeline":{"types":[]}},'
    '"account_data":{"types":[]},"presence":{"types":[]}}'
)
RECEIPT, MARK = f"POST {ROOM}/receipt/m.read/$event_id", f"POST {ROOM}/read_markers "
MARK += '{"m.fully_read":"$event_id","m.read":"$event_id"}'
KNOCKING = f'PUT {ROOM}/state/m.room.join_rules/ {{"join_rule":"knock"}}'
IN_ROOMS = [
    *both(JOIN, LEAVE, GUEST),
    *both(INVITE, KICK, GUEST),
    *both(BAN, UNBAN, GUEST),
    Write("guest: POST /knock/$room", LEAVE, GUEST, KNOCKING),
    Write(f"guest: POST {ROOM}/forget", (JOIN, LEAVE), f"guest: {GUEST}", (JOIN, LEAVE)),
    *both(NAME_IT, UNNAME_IT, f"GET {ALIAS}"),
    toggle(f'PUT {LISTING} {{"visibility":"%"}}', f"GET {LISTING}", (), ("public", "private")),
    naming(f'PUT {ROOM}/state/m.room.topic/ {{"topic":"%"}}', f"GET {ROOM}/state/m.room.topic/"),
    Write(
        'POST /createRoom {"room_alias_name":"$name","invite":["$guest"]}', (), "GET /joined_rooms"
    ),
    Write(UPGRADE, UNNAME_IT, f"GET {ALIAS}", NAME_IT),
    Write(UPGRADE, (), "GET /joined_rooms"),
    Write(SAY, (), MESSAGES),
    Write(f"PUT {ROOM}/redact/$event_id/1", (), MESSAGES, SAY),
    toggle(f'PUT {ROOM}/typing/$me {{"typing":%,"timeout":120000}}', EPHEMERAL),
    Write(RECEIPT, (SAY, RECEIPT), EPHEMERAL, SAY),
    Write(MARK, (SAY, MARK), MARKER, SAY),
    Write(MARK, (SAY, MARK), EPHEMERAL, SAY),
    Write(
        f"POST {ROOM}/report/$event_id",
        (),
        f"admin: GET {SYNAPSE}/event_reports?room_id=$room",
        SAY,
    ),
    Write(f'POST {ROOM}/report {{"reason":"spam"}}'),
    Write('POST /users/$guest/report {"reason":"spam"}'),
]

TAG, DATA = f"{OWN}/rooms/$room/tags", f"{OWN}/rooms/$room/account_data"
RULE, FIELD = "/pushrules/global/room/$room", "/profile/$me/m.tz"
SET_RULE = f'PUT {RULE} {{"actions":[]}}'
PUSHER = 'POST /pushers/set {"app_id":"a","pushkey":"$name","app_display_name":"A",'
PUSHER += '"device_display_name":"A","lang":"en","kind":%,'
PUSHER += '"data":{"url":"http://$server/_matrix/push/v1/notify"}}'
PUSH, STOP_PUSHING = PUSHER.replace("%", '"http"'), PUSHER.replace("%", "null")
SETTINGS = [
    naming(f'PUT {DATA}/a {{"is":"%"}}', f"GET {DATA}/a"),
    *both(f"PUT {TAG}/u.a", f"DELETE {TAG}/u.a", f"GET {TAG}"),
    *both(f'PUT {FIELD} {{"m.tz":"UTC"}}', f"DELETE {FIELD}", f"GET {FIELD}"),
    naming('PUT /profile/$me/displayname {"displayname":"%"}', "GET /profile/$me"),
    naming(
        'PUT /presence/$me/status {"presence":"online","status_msg":"%"}',
        "GET /presence/$me/status",
    ),
    *both(SET_RULE, f"DELETE {RULE}", f"GET {RULE}"),
    toggle(f'PUT {RULE}/enabled {{"enabled":%}}', f"GET {RULE}", SET_RULE, ("false", "true")),
    *both(PUSH, STOP_PUSHING, "GET /pushers"),
    Write(PUSH, f"guest: {PUSH}", "guest: GET /pushers"),
    Write(PUSH, f"guest: {PUSH}", "GET /pushers"),
    Write(f"POST {OWN}/filter"),
    Write(f"POST {OWN}/openid/request_token"),
]

SIGN_IN, DEVICES = (
    f'POST /login {{{LOGIN},"device_id":"SPARE","refresh_token":true}}',
    f"admin: GET {USER}/devices",
)
SIGN_IN_ANEW, WHO = (
    SIGN_IN.replace("$password", "new $password"),
    "access_token: GET /account/whoami",
)
REFRESH = 'POST /refresh {"refresh_token":"$refresh_token"}'
REOPEN = f'admin: PUT {USER} {{"deactivated":false,"password":"$password"}}'
NEWCOMER = '"username":"$name","password":"$password"'
CLOSE_NEW, NEW_USER = (
    f"admin: POST {SYNAPSE}/deactivate/$newcomer",
    f"admin: GET {USER.replace('$me', '$newcomer')}",
)
SESSIONS = [
    *both(SIGN_IN, f"DELETE /devices/SPARE {{{PROOF}}}", DEVICES),
    Write(SIGN_IN, SIGN_IN, WHO),
    Write(f'POST /delete_devices {{"devices":["SPARE"],{PROOF}}}', SIGN_IN, DEVICES, SIGN_IN),
    Write("access_token: POST /logout", SIGN_IN, DEVICES, SIGN_IN),
    Write("POST /logout/all", SIGN_IN, DEVICES),
    Write(REFRESH, REFRESH, WHO, SIGN_IN),
    naming('PUT /devices/SPARE {"display_name":"%"}', DEVICES, SIGN_IN),
    *(
        Write(
            f'POST /account/password {{"new_password":"new $password",{PROOF}}}',
            (f'POST /account/password {{"new_password":"$password",{NEW_PROOF}}}', SIGN_IN),
            read,
        )
        for read in (SIGN_IN_ANEW, DEVICES)
    ),
    Write(f"POST /account/deactivate {{{PROOF}}}", REOPEN, f"admin: GET {USER}"),
    Write(f'POST /register {{{NEWCOMER},"auth":{{"type":"m.login.dummy"}}}}', CLOSE_NEW, NEW_USER),
]

BACKUP, KEY = "/room_keys/version", "/room_keys/keys/$room/s?version=$version"
ALGORITHM = '{"algorithm":"m.megolm_backup.v1.curve25519-aes-sha2","auth_data":{"is":"%"}}'
BACK_UP = f"POST {BACKUP} {ALGORITHM}"
ADD_KEY = f'PUT {KEY} {{"first_message_index":0,"forwarded_count":0,'
ADD_KEY += '"is_verified":true,"session_data":{}}'
OWN_KEYS = 'POST /keys/query {"device_keys":{"$me":[]}}'
DEVICE_KEYS = '{"user_id":"$me","device_id":"$device","algorithms":["a"],'
DEVICE_KEYS += '"keys":{"curve25519:$device":"%"},"signatures":{}}'
ONE_TIME_KEYS = 'POST /keys/upload {"one_time_keys":{"a:1":"k","a:2":"l"}}'
MASTER = '"master_key":{"user_id":"$me","usage":["master"],"keys":{"ed25519:%":"%"}}'
KEYS = [
    Write(BACK_UP, BACK_UP.replace("%", "new"), f"GET {BACKUP}"),
    naming(f"PUT {BACKUP}/$version {ALGORITHM}", f"GET {BACKUP}", BACK_UP),
    Write(f"DELETE {BACKUP}/$version", BACK_UP, f"GET {BACKUP}", BACK_UP),
    *both(ADD_KEY, f"DELETE {KEY}", f"GET {KEY}", BACK_UP),
    naming(f'POST /keys/upload {{"device_keys":{DEVICE_KEYS}}}', OWN_KEYS),
    Write(
        'POST /keys/claim {"one_time_keys":{"$me":{"$device":"a"}}}',
        (),
        "POST /keys/upload",
        ONE_TIME_KEYS,
    ),
    toggle(
        f"POST /keys/device_signing/upload {{{MASTER},{PROOF}}}", OWN_KEYS, (), ("A" * 43, "E" * 43)
    ),
    Write('PUT /sendToDevice/a/1 {"messages":{"$guest":{"*":{}}}}', (), f"guest: {EPHEMERAL}"),
]

UPLOAD, RESERVE = 'POST _matrix/media/v3/upload {"file":"$name"}', "POST _matrix/media/v1/create"
FILE, FILES = (
    "GET _matrix/client/v1/media/download/$server/$media?timeout_ms=0",
    f"admin: GET {SYNAPSE}/users/$me/media",
)
HIDE, UNHIDE = (f"admin: POST {SYNAPSE}/media/{un}quarantine/$server/$media" for un in ("", "un"))
ERASE = f"admin: DELETE {SYNAPSE}/media/$server/$media"
MEDIA = [
    Write(UPLOAD, (), FILES),
    Write(RESERVE),
    Write('PUT _matrix/media/v3/upload/$server/$media {"file":"$name"}', ERASE, FILES, RESERVE),
    *both(HIDE, UNHIDE, FILE, UPLOAD),
    Write(f"admin: POST {SYNAPSE}/user/$me/media/quarantine", UNHIDE, FILE, UPLOAD),
    Write(ERASE, UPLOAD, FILE, UPLOAD),
]

TOKEN, NEW_TOKEN = f"admin: GET {TOKENS}/$name", f'admin: POST {TOKENS}/new {{"token":"$name"}}'
BLOCK, ACCOUNT = f"{SYNAPSE}/rooms/$room/block", f"admin: GET {USER}"
NOTICE = '{"user_id":"$me","content":{"msgtype":"m.text","body":"hi"}}'
LEVELS = f"{ROOM}/state/m.room.power_levels/"
STORED_BUDGET = "in the log, since the report of the budget lags"
BUDGET = f'admin: PUT {CAIRN}/budget {{"budget_bytes":%000000000}}'
BY_ADMINS = [
    toggle(
        f'admin: PUT {SYNAPSE}/suspend/$guest {{"suspend":%}}', ACCOUNT.replace("$me", "$guest")
    ),
    toggle('admin: PUT _matrix/client/v1/admin/suspend/$me {"suspended":%}', ACCOUNT),
    toggle('admin: PUT _matrix/client/v1/admin/lock/$me {"locked":%}', ACCOUNT),
    toggle(f'admin: PUT {SYNAPSE}/users/$me/admin {{"admin":%}}', ACCOUNT),
    toggle(
        f'admin: PUT {USER} {{"admin":%,"locked":%,"displayname":"%","password":"% $password"}}',
        ACCOUNT,
    ),
    naming(
        f'admin: PUT {USER} {{"displayname":"%",'
        '"threepids":[{"medium":"email","address":"%$name@a.test"}]}',
        ACCOUNT,
    ),
    Write(f"admin: POST {SYNAPSE}/deactivate/$me", REOPEN, ACCOUNT),
    toggle(
        f'admin: POST {SYNAPSE}/reset_password/$me {{"new_password":"% $password"}}',
        SIGN_IN_ANEW,
        (),
        ("new", "newer"),
    ),
    Write(f'admin: POST {USER}/delete_devices {{"devices":["SPARE"]}}', SIGN_IN, DEVICES, SIGN_IN),
    Write(
        f'admin: POST {CAIRN}/users {{"user_id":"$newcomer","password":"$password","admin":true}}',
        CLOSE_NEW,
        NEW_USER,
    ),
    Write(
        f'POST {SYNAPSE}/register {{{NEWCOMER},"nonce":"$nonce","mac":"$mac"}}',
        CLOSE_NEW,
        NEW_USER,
        f"GET {SYNAPSE}/register",
    ),
    *both(NEW_TOKEN, f"admin: DELETE {TOKENS}/$name", TOKEN),
    toggle(f'admin: PUT {TOKENS}/$name {{"uses_allowed":%}}', TOKEN, NEW_TOKEN, ("9", "0")),
    toggle(f'admin: PUT {BLOCK} {{"block":%}}', f"admin: GET {BLOCK}"),
    Write(
        'admin: DELETE _synapse/admin/v2/rooms/$room {"block":true,"purge":false}',
        f'admin: PUT {BLOCK} {{"block":false}}',
        f"admin: GET {BLOCK}",
    ),
    *(
        Write(
            f'admin: POST {SYNAPSE}/rooms/$room/make_room_admin {{"user_id":"$guest"}}',
            (JOIN, f'guest: PUT {LEVELS} {{"users":{{"$me":100}}}}', KICK),
            read,
            KNOCKING,
        )
        for read in (GUEST, f"GET {LEVELS}")
    ),
    Write(f"admin: POST {SYNAPSE}/send_server_notice {NOTICE}"),
    Write(f"admin: PUT {SYNAPSE}/send_server_notice/$name {NOTICE}"),
    Write(f'admin: POST {SYNAPSE}/user/$me/redact {{"rooms":["$room"]}}', before=SAY),
    Write(
        f"admin: DELETE {SYNAPSE}/event_reports/$report",
        (),
        f"admin: GET {SYNAPSE}/event_reports/$report",
        (SAY, f"POST {ROOM}/report/$event_id", f"admin: GET {SYNAPSE}/event_reports?room_id=$room"),
    ),
    toggle(
        f'admin: PUT {CAIRN}/rooms/$room/retention {{"is_exempt":%}}',
        f"admin: GET {CAIRN}/rooms/$room/retention",
    ),
    toggle(BUDGET, STORED_BUDGET, BUDGET.replace("%", "19"), ("20", "21")),
    toggle(BUDGET, STORED_BUDGET, BUDGET.replace("%", "19"), ("20", "19")),
    Write(
        f'admin: POST {CAIRN}/rooms/$room/compact {{"keep_newest":1,"at_once":true}}',
        (SAY, SAY),
        MESSAGES,
        (SAY, SAY),
    ),
    Write(
        f'admin: POST {CAIRN}/compact {{"rooms":["$room"],"keep_newest":1,"at_once":true}}',
        (SAY, SAY),
        MESSAGES,
        (SAY, SAY),
    ),
    Write(f"admin: POST {CAIRN}/rooms/$room/thaw"),
    Write(f"admin: POST {CAIRN}/rooms/$room/unverified"),
    Write(f"admin: DELETE {CAIRN}/rooms/$room/unverified"),
    Write(
        f'admin: POST {CAIRN}/budget/free {{"owner":"$me"}}',
        UPLOAD.replace("$name", "new $name"),
        FILES,
        UPLOAD,
    ),
    Write(f"admin: DELETE {CAIRN}/budget/members/$me"),
    Write(f"admin: POST {CAIRN}/registration/reopen"),
    Write(f"admin: POST {CAIRN}/reclaim"),
    Write(f"admin: POST {SYNAPSE}/purge_media_cache?before_ts=1000000000000"),
]

ADD_BRIDGE = (
    f'admin: POST {CAIRN}/bridges {{"id":"irc","url":null,"as_token":"$name","hs_token":"hs",'
    '"sender_localpart":"irc","namespaces":{"users":[{"regex":"@irc_","exclusive":true}]}}'
)
AS_BOT = "bridge: GET /account/whoami"
BY_BRIDGES = [
    *both(ADD_BRIDGE, f"admin: DELETE {CAIRN}/bridges/irc", AS_BOT),
    toggle(
        'bridge: PUT /directory/list/appservice/$name/$room {"visibility":"%"}',
        'POST /publicRooms {"third_party_instance_id":"irc|$name"}',
        ADD_BRIDGE,
        ("public", "private"),
    ),
    Write(
        'bridge: POST /register {"type":"m.login.application_service","username":"irc_$name"}',
        read="bridge: GET /account/whoami?user_id=@irc_$name:$server",
        before=ADD_BRIDGE,
    ),
]

WRITES = [*IN_ROOMS, *SETTINGS, *SESSIONS, *KEYS, *MEDIA, *BY_ADMINS, *BY_BRIDGES]
