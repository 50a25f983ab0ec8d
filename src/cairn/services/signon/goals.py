"""Why a browser is signing in. A goal travels sealed, in a form or a cookie."""

import msgspec

from cairn.accounts.tickets import Purpose, TicketKey

FLOW_LIFETIME_S = 1800
ACCOUNT_ACTIONS = [
    "org.matrix.account_deactivate",
    "org.matrix.cross_signing_reset",
    "org.matrix.device_delete",
    "org.matrix.device_view",
    "org.matrix.devices_list",
    "org.matrix.profile",
]
CROSS_SIGNING_RESET = TicketKey(Purpose.APPROVAL, "cross-signing")
"""The account page gives it to whichever of the member's devices asks next."""


class ClientLogin(msgspec.Struct, array_like=True, tag=1):
    """To give a login token to the client at this address."""

    redirect_url: str


class Approval(msgspec.Struct, array_like=True, tag=2):
    """To pass a stage of interactive authentication."""

    user_id: str
    action: str
    """Completes the sentence "Let one of your devices …"."""
    request_digest: str
    """Of the device and all that it asks for."""
    serial: str

    def secret(self) -> str:
        return self.request_digest + self.serial


class Authorization(msgspec.Struct, array_like=True, tag=3):
    """To give a code to an OAuth 2.0 client. It is also the note of the code's ticket."""

    client_digest: str
    client_name: str | None
    redirect_uri: str
    scope: str
    device_id: str
    code_challenge: str
    code_challenge_method: str
    state: str
    in_fragment: bool

    def get_redirect_uri(self) -> str:
        """For Authlib."""
        return self.redirect_uri


class AccountVisit(msgspec.Struct, array_like=True, tag=4):
    """To open the account page."""

    action: str = ""
    device_id: str = ""


Goal = ClientLogin | Approval | Authorization | AccountVisit


def needs_new_sign_in(goal: Goal) -> bool:
    """Whether it permits what a client would ask the password for."""
    return isinstance(goal, Approval | AccountVisit)
