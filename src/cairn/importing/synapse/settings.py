"""Which of Synapse's settings have a match in `cairn.toml`, and which stay behind."""

import re
from typing import Any
from urllib.parse import urlsplit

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
_ALSO_MATCHED = """
disable_registration enable_authenticated_media enable_registration
enable_registration_without_verification registration_requires_token serve_server_wellknown
trusted_key_servers use_presence
"""
_USED_BY_THE_COPY = """
database databases media_storage_providers media_store_path old_signing_keys password_config
server_name signing_key signing_key_path app_service_config_files
"""
_NAMED_AS_LOSSES = """
account_validity federation_domain_whitelist jwt_config modules
password_providers retention
"""
_OF_THE_PROCESS = """
background_updates bcrypt_rounds caches daemonize enable_media_repo event_cache_size
federation_sender_instances form_secret form_secret_path gc_min_interval gc_thresholds instance_map
listeners log_config macaroon_secret_key macaroon_secret_key_path manhole_settings
media_instance_running_background_jobs opentracing pid_file print_pidfile pusher_instances redis
report_stats report_stats_endpoint run_background_tasks_on send_federation sentry soft_file_limit
start_pushers stream_writers suppress_key_server_warning update_user_directory_from_worker
worker_replication_secret worker_replication_secret_path
"""
_BY_HAND = {
    "registration_shared_secret registration_shared_secret_path": (
        "Copy the secret to registration.shared_secret, if scripts create accounts with it."
    ),
    "turn_uris turn_shared_secret turn_shared_secret_path turn_user_lifetime": (
        "Set turn.uris, turn.secret and turn.lifetime, or calls lose their relay."
    ),
    "email": "Set email.user and email.secret, if the mail server needs them.",
    "oidc_config oidc_providers": "Set oidc.client_secret, and give the provider a redirect URI.",
    "tls_certificate_path tls_private_key_path": "Set tls.certificate and tls.key.",
    "federation_custom_ca_list": "Join the files into one, and name it in federation.extra_ca.",
    "ip_range_whitelist ip_range_blacklist federation_ip_range_blacklist": (
        "Cairn calls no private network but those in federation.allow_networks, "
        "push.allow_networks and oidc.allow_networks."
    ),
    "url_preview_ip_range_whitelist url_preview_ip_range_blacklist": (
        "Previews reach no private network but those in media.allow_networks."
    ),
    "matrix_rtc": "Set calls.livekit_service_url.",
    "media_retention": "Set media.max_age and media.cache_age.",
    "max_image_pixels": "Set media.max_pixels.",
    "refreshable_access_token_lifetime": "Set sessions.refresh_after.",
    "enable_metrics": "Point Prometheus at Cairn, as in docs/operations.md.",
}
_RATE_LIMITS = "Cairn has its own rate limits, which limits.rate turns off."


def matching_settings(config: SynapseConfig) -> list[str]:
    """Lines for `cairn.toml`."""
    values = {ours: config.setting(*theirs) for ours, theirs in _SAME.items()}
    if version := values["rooms.default_version"]:
        values["rooms.default_version"] = str(version)
    if largest := values["media.max_size"]:
        values["media.max_size"] = f"{largest}B" if str(largest).isdigit() else f"{largest}iB"
    if values["presence.enabled"] is None:
        values["presence.enabled"] = config.setting("use_presence")
    if values["presence.enabled"] == "untracked":
        values["presence.enabled"] = False
    values |= {name: bool(values[name]) for name in _SWITCHES if values[name] is not None}
    values |= _access_settings(config)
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


def _access_settings(config: SynapseConfig) -> dict[str, object]:
    """None lets in more than Synapse did, so registration that had any check stays closed."""
    values: dict[str, object] = {}
    is_checked = config.registration_checks or config.setting("registration_requires_token")
    if config.allows_registration and not is_checked:
        values["registration.open"] = True
    if config.serves_all_media:
        values["media.unauthenticated"] = True
    if config.setting("serve_server_wellknown"):
        url = urlsplit(str(config.setting("public_baseurl") or f"https://{config.server_name}"))
        has_port = re.search(r":[0-9]+$", url.netloc)
        values["federation.delegate_to"] = url.netloc if has_port else f"{url.netloc}:443"
    if isinstance(notaries := config.setting("trusted_key_servers"), list):
        names = [each.get("server_name") for each in notaries if isinstance(each, dict)]
        # With none, Cairn would believe a room's own servers, which Synapse does not.
        values["federation.notaries"] = [str(each) for each in names if each] or None
    return values


def _line(name: str, value: object) -> str:
    return name + tomli_w.dumps({"x": value}).strip().removeprefix("x")


def _mail_settings(email: dict[str, Any], sender: str) -> dict[str, object]:
    """Without the credentials, which are carried by hand."""
    scheme, port = ("smtps", 465) if email.get("force_tls") else ("smtp", 25)
    host = str(email.get("smtp_host") or "localhost").strip("[]")
    server = f"{f'[{host}]' if ':' in host else host}:{email.get('smtp_port') or port}"
    sender = sender.replace("%(app)s", str(email.get("app_name") or "Matrix")).replace("%%", "%")
    return {
        "email.smtp": f"{scheme}://{server}",
        "email.sender": sender,
        "email.tls": None if email.get("enable_tls", True) else False,
    }


def settings_to_carry(config: SynapseConfig) -> dict[str, str]:
    """By their names, as a value may be a secret: what to do."""
    rates = " ".join(sorted(filter(_is_rate_limit, map(str, config.settings))))
    advice = _BY_HAND | {rates: _RATE_LIMITS}
    if config.settings.get("trusted_key_servers") == []:
        advice["trusted_key_servers"] = "Choose federation.notaries, as in docs/federation.md."
    return {
        ", ".join(given): text
        for names, text in advice.items()
        if (given := [name for name in names.split() if config.setting(name) is not None])
    }


def settings_left_behind(config: SynapseConfig) -> list[str]:
    """Only their names. One that is not known here is listed, as it may matter."""
    handled = {path[0] for path in _SAME.values()}
    for names in (_ALSO_MATCHED, _USED_BY_THE_COPY, _NAMED_AS_LOSSES, _OF_THE_PROCESS, *_BY_HAND):
        handled.update(names.split())
    given = (str(name) for name, value in config.settings.items() if value is not None)
    return sorted(name for name in given if name not in handled and not _is_rate_limit(name))


def _is_rate_limit(name: str) -> bool:
    return name.startswith("rc_")
