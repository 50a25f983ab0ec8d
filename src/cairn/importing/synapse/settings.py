"""Which of Synapse's settings have a match in `cairn.toml`, and which stay behind."""

import json
from typing import Any

from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.identities import openid_providers

_SAME = {
    "client.base_url": ("public_baseurl",),
    "devices.share_names": ("allow_device_name_lookup_over_federation",),
    "directory.public": ("allow_public_rooms_over_federation",),
    "media.max_size": ("max_upload_size",),
    "media.previews": ("url_preview_enabled",),
    "presence.enabled": ("presence", "enabled"),
    "rooms.default_version": ("default_room_version",),
}
_USED_BY_THE_COPY = """
database media_storage_providers media_store_path old_signing_keys password_config server_name
signing_key signing_key_path
"""
_OF_THE_PROCESS = """
caches form_secret listeners log_config macaroon_secret_key pid_file report_stats
"""


def matching_settings(config: SynapseConfig) -> list[str]:
    """Lines for `cairn.toml`."""
    values = {ours: config.setting(*theirs) for ours, theirs in _SAME.items()}
    if version := values["rooms.default_version"]:
        values["rooms.default_version"] = str(version)
    if largest := values["media.max_size"]:
        values["media.max_size"] = f"{largest}B" if str(largest).isdigit() else f"{largest}iB"
    if isinstance(values["presence.enabled"], str):
        values["presence.enabled"] = False  # "untracked"
    if sender := config.setting("email", "notif_from"):
        values |= _mail_settings(config.setting("email"), sender)
    if provider := next(iter(openid_providers(config).values()), None):
        values |= {f"oidc.{key}": provider.get(key) for key in ("issuer", "client_id")}
        values["oidc.name"] = provider.get("idp_name")
        if provider.get("attribute_requirements") or not provider.get("enable_registration", True):
            values["oidc.create_accounts"] = False
    return [f"{name} = {json.dumps(value)}" for name, value in values.items() if value is not None]


def _mail_settings(email: dict[str, Any], sender: str) -> dict[str, str]:
    """Without the credentials, so `email` is also among those left behind."""
    scheme, port = ("smtps", 465) if email.get("force_tls") else ("smtp", 25)
    server = f"{email.get('smtp_host', 'localhost')}:{email.get('smtp_port', port)}"
    sender = sender.replace("%(app)s", email.get("app_name", "Matrix"))
    return {"email.smtp": f"{scheme}://{server}", "email.sender": sender}


def settings_left_behind(config: SynapseConfig) -> list[str]:
    """Only their names, as a value may be a secret."""
    handled = {path[0] for path in _SAME.values()}
    handled.update((_USED_BY_THE_COPY + _OF_THE_PROCESS).split())
    return sorted(map(str, config.settings.keys() - handled))
