"""User-interactive authentication.

Every flow has one stage, and the request that passes it does the work. So there is no progress
to remember, and any front can take any attempt.
"""

import secrets

import msgspec

from cairn.accounts.identities import EMAIL
from cairn.api.client.auth import Requester
from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError, forbidden, invalid_param, missing_param
from cairn.services.accounts.login import user_id_for
from cairn.services.accounts.passwords import check_password
from cairn.services.signon.identities import folded_address, owner_of

PASSWORD = "m.login.password"


class Identifier(msgspec.Struct):
    type: str
    user: str | None = None
    medium: str | None = None
    address: str | None = None


class MailSession(msgspec.Struct):
    sid: str
    client_secret: str


class Credentials(msgspec.Struct):
    type: str | None = None
    session: str | None = None
    identifier: Identifier | None = None
    user: str | None = None
    password: str | None = None
    token: str | None = None
    medium: str | None = None
    address: str | None = None
    threepid_creds: MailSession | None = None

    async def user_id(self, front: Front) -> str:
        named = self.identifier or self
        if named.medium == EMAIL and named.address is not None:
            if (owner := await owner_of(front, folded_address(named.address))) is None:
                raise forbidden("Invalid username or password")
            return owner
        if self.identifier is not None and self.identifier.type != "m.id.user":
            raise forbidden("This server knows users only by their usernames and email addresses")
        name = self.identifier.user if self.identifier else self.user
        if name is None:
            raise invalid_param("No user is named")
        return await user_id_for(front, name)

    def required_password(self) -> str:
        if self.password is None:
            raise missing_param("password")
        return self.password


class Guarded(msgspec.Struct, kw_only=True):
    """The body of a request that may have to be confirmed."""

    auth: Credentials | None = None


def challenge(stage: str, session: str | None = None, failure: str = "") -> MatrixError:
    """The first challenge has no error code, since clients would show it as a failure."""
    flows = {
        "flows": [{"stages": [stage]}],
        "params": {},
        "session": session or secrets.token_hex(),
    }
    return MatrixError(401, "M_FORBIDDEN" if failure else "", failure, flows)


async def confirm_password(front: Front, requester: Requester, auth: Credentials | None) -> None:
    """Return only if the request carries the requester's own password."""
    if auth is None or auth.type != PASSWORD:
        raise challenge(PASSWORD, auth.session if auth else None)
    if await auth.user_id(front) != requester.user_id:
        raise forbidden("Those are another user's credentials")
    if not await check_password(front, requester.user_id, auth.required_password()):
        raise challenge(PASSWORD, auth.session, "Invalid password")
