"""User-interactive authentication.

Every flow has one stage, and the request that passes it does the work. So there is no progress
to remember, and any front can take any attempt. A stage that is passed in a browser leaves a
ticket, which the request spends.
"""

import secrets

import msgspec

from cairn.accounts.identities import EMAIL, list_links
from cairn.accounts.tickets import Purpose, TicketKey, digest_of, spend_ticket
from cairn.accounts.users import read_account
from cairn.api.client.auth import Requester
from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError, forbidden, invalid_param, missing_param
from cairn.services.accounts.login import user_id_for
from cairn.services.accounts.passwords import check_password
from cairn.services.accounts.seals import Seals
from cairn.services.signon.goals import CROSS_SIGNING_RESET, FLOW_LIFETIME_S, Approval
from cairn.services.signon.identities import folded_address, owner_of
from cairn.services.signon.settings import PAGES, OidcSettings, public_url

PASSWORD, SSO = "m.login.password", "m.login.sso"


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

    async def user_id(self, front: Front, if_unknown: str = "Invalid username or password") -> str:
        named = self.identifier or self
        if named.medium == EMAIL and named.address is not None:
            if (owner := await owner_of(front, folded_address(named.address))) is None:
                raise forbidden(if_unknown)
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
    if not await _has_password(front, requester, auth):
        raise challenge(PASSWORD, auth.session, "Invalid password")


async def stages_for(front: Front, user_id: str) -> list[str]:
    if issuer := front.settings.of(OidcSettings).bare_issuer():
        links = await front.cluster.call(list_links, user_id)
        if any(link.identity.kind == issuer for link in links):
            account = await front.cluster.call(read_account, user_id)
            return [PASSWORD, SSO] if account and account.password_hash else [SSO]
    return [PASSWORD]


async def confirm_member(
    front: Front, who: Requester, auth: Credentials | None, action: str, *details: str | bytes
) -> None:
    """Like `confirm_password`, but the member may instead approve `action` at their provider.

    `details` tell this request from others with the same words.
    """
    asked = who.user_id, who.device_id, action, *details
    seals, digest = front.service(Seals), digest_of(repr(asked))
    session, failure = (auth.session or "") if auth else "", ""
    approval = seals.unpack(b"approval", session, Approval, FLOW_LIFETIME_S)
    if approval is None or approval.request_digest != digest:
        approval = None
    if auth is not None and auth.type == PASSWORD:
        if await _has_password(front, who, auth):
            return
        failure = "Invalid password"
    elif approval is not None:
        key = TicketKey.of(Purpose.APPROVAL, approval.secret())
        if await front.cluster.call(spend_ticket, who.user_id, key):
            return
    if SSO in (stages := await stages_for(front, who.user_id)) and approval is None:
        approval = Approval(who.user_id, action[:200], digest, secrets.token_hex(8))
        session = seals.pack(b"approval", approval)
    refusal = challenge(stages[0], session, failure)
    refusal.extra["flows"] = [{"stages": [stage]} for stage in stages]
    raise refusal


async def confirm_cross_signing_reset(
    front: Front, who: Requester, auth: Credentials | None, keys: bytes
) -> None:
    """OAuth 2.0 clients send their member to the account page for this."""
    has_page = front.settings.of(OidcSettings).serves_oauth()
    try:
        await confirm_member(front, who, auth, "reset your encryption identity", keys)
    except MatrixError as refusal:
        if not (has_page and "flows" in refusal.extra):
            raise
        if await front.cluster.call(spend_ticket, who.user_id, CROSS_SIGNING_RESET):
            return
        url = public_url(front.settings, f"{PAGES}/account?action=org.matrix.cross_signing_reset")
        for stage in ("m.oauth", "org.matrix.cross_signing_reset"):
            refusal.extra["flows"].append({"stages": [stage]})
            refusal.extra["params"][stage] = {"url": url}
        raise


async def _has_password(front: Front, requester: Requester, auth: Credentials) -> bool:
    # The same words whether or not an address has an account, as nothing limits these requests.
    not_yours = "Those are another user's credentials"
    if await auth.user_id(front, if_unknown=not_yours) != requester.user_id:
        raise forbidden(not_yours)
    party = f"device {requester.device_id}"
    proven = await check_password(front, requester.user_id, auth.required_password(), party)
    if proven is None:
        return False
    # The check waits its turn, for as long as a thief who keeps the queue full may choose.
    account = await front.cluster.call(read_account, requester.user_id)
    return account is not None and account.password_hash == proven
