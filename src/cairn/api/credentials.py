"""Which requests change credentials, so that their replies wait for a continuous backup.

The change itself takes effect at once. Signing in does not wait: a session that a restore has lost
gets a soft logout, and a new device's first upload of keys does wait.
"""

from cairn.accounts.account_data import SECRET_TYPES
from cairn.backup.waiting import BackupWatch
from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError
from cairn.services.signon.settings import PAGES

_CLIENT, _ADMIN = "/_matrix/client/v3", "/_synapse/admin"
_ACCOUNT_DATA = f"{_CLIENT}/user/{{user_id}}/account_data/{{kind}}"
SIGN_OUTS = frozenset({f"{_CLIENT}/logout", f"{_CLIENT}/logout/all"})
"""Their refusals wait too, since a client that repeats one takes a 401 for success."""
CREDENTIAL_ROUTES = SIGN_OUTS | {
    f"{_CLIENT}/register",
    f"{_CLIENT}/account/password",
    f"{_CLIENT}/account/deactivate",
    f"{_CLIENT}/account/3pid/add",
    f"{_CLIENT}/account/3pid/delete",
    f"{PAGES}/oidc/register",
    f"{PAGES}/account",
    f"{PAGES}/oauth/revoke",
    f"{PAGES}/email/confirm",
    f"{_CLIENT}/devices/{{device_id}}",
    f"{_CLIENT}/delete_devices",
    f"{_CLIENT}/keys/upload",
    f"{_CLIENT}/keys/device_signing/upload",
    f"{_CLIENT}/keys/signatures/upload",
    "/_matrix/client/unstable/keys/device_signing/upload",
    "/_matrix/client/unstable/keys/signatures/upload",
    f"{_CLIENT}/room_keys/version",
    f"{_CLIENT}/room_keys/version/{{version}}",
    f"{_CLIENT}/room_keys/keys",
    f"{_CLIENT}/room_keys/keys/{{room_id}}",
    f"{_CLIENT}/room_keys/keys/{{room_id}}/{{session_id}}",
    _ACCOUNT_DATA,
    f"{_ADMIN}/v1/register",
    f"{_ADMIN}/v1/deactivate/{{user_id}}",
    f"{_ADMIN}/v1/reset_password/{{user_id}}",
    f"{_ADMIN}/v1/registration_tokens/{{token}}",
    f"{_ADMIN}/v1/users/{{user_id}}/admin",
    f"{_ADMIN}/v2/users/{{user_id}}",
    f"{_ADMIN}/v2/users/{{user_id}}/delete_devices",
    f"{_ADMIN}/v1/suspend/{{user_id}}",
    "/_matrix/client/v1/admin/suspend/{user_id}",
    "/_matrix/client/v1/admin/lock/{user_id}",
    "/_matrix/client/unstable/uk.timedout.msc4323/admin/suspend/{user_id}",
    "/_matrix/client/unstable/uk.timedout.msc4323/admin/lock/{user_id}",
    "/_cairn/admin/v1/users",
    "/_cairn/admin/v1/bridges",
    "/_cairn/admin/v1/bridges/{bridge_id}",
}


def changes_credentials(method: str, template: str, arguments: dict[str, str]) -> bool:
    return (
        template in CREDENTIAL_ROUTES
        and method not in ("GET", "HEAD")
        and (template != _ACCOUNT_DATA or arguments["kind"].startswith(SECRET_TYPES))
    )


async def await_backup(front: Front, template: str, status: int) -> MatrixError | None:
    """Call it once such a request has its answer. Returns any error to give in its place."""
    is_confirmed = status < 400 or (status == 401 and template in SIGN_OUTS)
    if is_confirmed and not await front.service(BackupWatch).may_confirm():
        reason = "The change was made, but is in no backup yet"
        return MatrixError(503, "M_UNKNOWN", reason)
    return None
