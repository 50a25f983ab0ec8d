"""Why a browser is signing in. A goal travels sealed, in a form or a cookie."""

import msgspec

FLOW_LIFETIME_S = 1800


class ClientLogin(msgspec.Struct, array_like=True, tag=1):
    """To give a login token to the client at this address."""

    redirect_url: str


class Approval(msgspec.Struct, array_like=True, tag=2):
    """To pass a stage of interactive authentication."""

    user_id: str
    action: str
    """Completes the sentence "An app asks to …"."""
    request_digest: str
    """Of the device and all that it asks for."""
    serial: str

    def secret(self) -> str:
        return self.request_digest + self.serial


Goal = ClientLogin | Approval
