"""Which of Synapse's settings have a match in `cairn.toml`, and which stay behind."""

from typing import Any

import tomli_w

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
_SWITCHES = ("devices.share_names", "directory.public", "media.previews", "presence.enabled")
_USED_BY_THE_COPY = """
database databases media_storage_providers media_store_path old_signing_keys password_config
server_name signing_key signing_key_path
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
    if values["presence.enabled"] == "untracked":
        values["presence.enabled"] = False
    values |= {name: bool(values[name]) for name in _SWITCHES if values[name] is not None}
    if sender := config.setting("email", "notif_from"):
        values |= _mail_settings(config.setting("email"), sender)
    if provider := next(iter(openid_providers(config).values()), None):
        values |= {f"oidc.{key}": provider.get(key) for key in ("issuer", "client_id")}
        values["oidc.name"] = provider.get("idp_name") or None
        if provider.get("attribute_requirements") or not provider.get("enable_registration", True):
            values["oidc.create_accounts"] = False
    if values.get("email.smtp") or values.get("oidc.issuer"):  # These need it, for their links.
        values["client.base_url"] = values["client.base_url"] or f"https://{config.server_name}/"
    return [_line(name, value) for name, value in values.items() if value is not None]


def _line(name: str, value: object) -> str:
    return name + tomli_w.dumps({"x": value}).strip().removeprefix("x")


def _mail_settings(email: dict[str, Any], sender: str) -> dict[str, object]:
    """Without the credentials, so `email` is also among those left behind."""
    scheme, port = ("smtps", 465) if email.get("force_tls") else ("smtp", 25)
    host = str(email.get("smtp_host") or "localhost").strip("[]")
    server = f"{f'[{host}]' if ':' in host else host}:{email.get('smtp_port') or port}"
    sender = sender.replace("%(app)s", str(email.get("app_name") or "Matrix")).replace("%%", "%")
    return {
        "email.smtp": f"{scheme}://{server}",
        "email.sender": sender,
        "email.tls": None if email.get("enable_tls", True) else False,
    }


def settings_left_behind(config: SynapseConfig) -> list[str]:
    """Only their names, as a value may be a secret."""
    handled = {path[0] for path in _SAME.values()}
    handled.update((_USED_BY_THE_COPY + _OF_THE_PROCESS).split())
    return sorted(map(str, config.settings.keys() - handled))
