"""The routes that other servers, mail and sign-on write with. `writes.py` has the notation."""

from tests.requests import outside_scene as steps
from tests.requests.writes import (
    ACCOUNT,
    CLOSE_NEW,
    DEVICES,
    EPHEMERAL,
    KNOCKING,
    NEW_USER,
    ONE_TIME_KEYS,
    OWN_KEYS,
    PROOF,
    REOPEN,
    ROOM,
    SAY,
    SIGN_IN,
    SIGN_IN_ANEW,
    SYNAPSE,
    USER,
    Write,
)

PAGE = "browser: POST _matrix/cairn"
ASK = '/email/requestToken {"email":"$address","client_secret":"s","send_attempt":1}'
ASK_TO_ADD, ASK_TO_RESET = f"POST /account/3pid{ASK}", f"POST /account/password{ASK}"
CONFIRM = f'{PAGE}/email/confirm {{"token":"$token","password":"new $password"}}'
ADDRESS = '{"medium":"email","address":"$address"}'
GIVE, REMOVE = (
    f'admin: PUT {USER} {{"threepids":[{ADDRESS}]}}',
    f"POST /account/3pid/delete {ADDRESS}",
)
ADDRESSES, FORGOTTEN = "GET /account/3pid", f'{PAGE}/sign-in/forgotten {{"email":"$address"}}'
SESSION = '"sid":"$sid","client_secret":"s"'
RESET = f'admin: POST {SYNAPSE}/reset_password/$me {{"new_password":"newer $password"}}'
BY_MAIL = [
    Write(ASK_TO_ADD),
    Write(ASK_TO_RESET, before=GIVE),
    Write(FORGOTTEN, before=GIVE),
    Write(
        f"POST /account/3pid/add {{{SESSION},{PROOF}}}",
        REMOVE,
        ADDRESSES,
        (ASK_TO_ADD, steps.read_mail, CONFIRM),
    ),
    Write(REMOVE, GIVE, ADDRESSES, GIVE),
    Write(CONFIRM, RESET, SIGN_IN_ANEW, (GIVE, FORGOTTEN, steps.read_mail)),
    Write(
        'nobody: POST /account/password {"new_password":"new $password",'
        f'"auth":{{"type":"m.login.email.identity","threepid_creds":{{{SESSION}}}}}}}',
        RESET,
        SIGN_IN_ANEW,
        (GIVE, ASK_TO_RESET, steps.read_mail, CONFIRM),
    ),
]

SIGN_OUT = f'admin: POST {USER}/delete_devices {{"devices":["SPARE"]}}'
ON_ACCOUNT_PAGE = f'{PAGE}/account {{"token":"$token","action":%}}'
BY_SIGN_ON = [
    Write(f'{PAGE}/oidc/register {{"proof":"$proof"}}', CLOSE_NEW, NEW_USER, steps.pass_provider),
    Write(
        f'{PAGE}/oidc/consent {{"proof":"$proof"}}',
        before=(steps.sign_on_once, steps.pass_provider),
    ),
    Write('POST _matrix/cairn/oauth/register {"client_uri":"$app","redirect_uris":["$app"]}'),
    Write(
        f'{PAGE}/oauth/token {{"grant_type":"authorization_code","code":"$code",'
        '"client_id":"$client_id","redirect_uri":"$redirect_uri","code_verifier":"$verifier"}',
        SIGN_OUT,
        DEVICES,
        (SIGN_IN, SIGN_OUT, steps.authorize_app),
    ),
    Write(
        f'{PAGE}/oauth/revoke {{"token":"$token"}}', SIGN_IN, DEVICES, (SIGN_IN, steps.name_token)
    ),
    Write(f'{PAGE}/sign-in/provider {{"goal":"$goal"}}', before=steps.open_sign_in_page),
    Write(
        f'{PAGE}/sign-in/password {{"goal":"$goal","username":"$me","password":"$password"}}',
        before=steps.open_sign_in_page,
    ),
    *(
        Write(ON_ACCOUNT_PAGE.replace("%", action), *check, (SIGN_IN, steps.open_account_page))
        for action, *check in [
            ('"sign_out","device_id":"SPARE"', SIGN_IN, DEVICES),
            ('"change_password","password":"new $password"', RESET, SIGN_IN_ANEW),
            ('"deactivate","sure":"on"', REOPEN, ACCOUNT),
        ]
    ),
]

PUT = "peer: PUT _matrix/federation"
FAR = f"GET {ROOM}/state/m.room.member/$far"
BAN = f'POST {ROOM}/ban {{"user_id":"$far"}}'
"""Not a kick: by the rules of every server, a join that crosses one stands in a public room."""
SEND = f'{PUT}/v1/send/$fresh {{"origin":"$peer","origin_server_ts":1,%}}'
RENAME = SEND.replace("%", '"pdus":[$pdu]')
READ = '{"$room":{"m.read":{"$far":{"data":{"ts":$now},"event_ids":["$event_id"]}}}}'
RECEIPT = SEND.replace("%", f'"pdus":[],"edus":[{{"edu_type":"m.receipt","content":{READ}}}]')
INVITES = (
    'GET /sync?set_presence=offline&filter={"account_data":{"types":[]},"presence":{"types":[]}}'
)
BY_SERVERS = [
    *(
        write
        for version in ("v1", "v2")
        for write in (
            Write(f"{PUT}/{version}/send_join/$room/$id $pdu", BAN, FAR, steps.draft("join")),
            Write(
                f"{PUT}/{version}/send_leave/$room/$id $pdu",
                steps.join_from_afar,
                FAR,
                (steps.join_from_afar, steps.draft("leave")),
            ),
        )
    ),
    Write(f"{PUT}/v1/send_knock/$room/$id $pdu", BAN, FAR, (KNOCKING, steps.draft("knock"))),
    *(
        Write(f"{PUT}/{path}/$away/$id {body}", "POST /rooms/$away/leave", INVITES, before)
        for path, body, before in [
            ("v1/invite", "$pdu", steps.draft_invite(1)),
            ("v2/invite", '{"event":$pdu,"room_version":"10"}', steps.draft_invite(10)),
        ]
    ),
    *(
        Write(RENAME, opposite, FAR, (steps.join_from_afar, steps.draft_new_name))
        for opposite in (BAN, (steps.draft_new_name, RENAME))
    ),
    Write(
        RECEIPT,
        (SAY, steps.date_receipt, RECEIPT),
        EPHEMERAL,
        (steps.join_from_afar, SAY, steps.date_receipt),
    ),
    Write(
        "peer: POST _matrix/federation/v1/user/keys/claim "
        '{"one_time_keys":{"$me":{"$device":"a"}}}',
        (),
        "POST /keys/upload",
        ONE_TIME_KEYS,
    ),
]

SIGNATURE = Write("POST /keys/signatures/upload $signed", (), OWN_KEYS, steps.sign_own_device)
OUTSIDE_WRITES = [*BY_MAIL, *BY_SIGN_ON, *BY_SERVERS, SIGNATURE]
