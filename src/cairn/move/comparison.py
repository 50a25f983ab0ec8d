"""How a new cluster's settings and certificates differ from the old one's, and what that harms.

A move carries data. Settings and certificates belong to each machine, and are easily forgotten.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from cairn.cluster.budget.agreed import Declaration, in_force
from cairn.cluster.deployment.profiles import Certificate, NodeProfile
from cairn.cluster.settings import Settings
from cairn.federation.settings import FederationSettings
from cairn.protocol.identifiers import split_server_name
from cairn.services.budget.declaring import declaration_of

_OF_THE_MACHINE = ("http.", "processes.", "tls.", "up.")
_NOTARIES = "federation.notaries"
_NEEDED = {
    "federation.delegate_to": "other servers will not find this one",
    "federation.old_keys": "other servers cannot check events signed with those keys",
    "federation.allow_networks": "servers on those networks cannot be reached",
    "federation.extra_ca": "servers with that authority's certificates cannot be reached",
    "federation.hosts": "those servers may not be found",
    _NOTARIES: "rooms with members of vanished servers cannot be joined",
    "client.base_url": "clients will not find this server",
    "oidc.issuer": "single sign-on and OAuth 2.0 sessions will stop",
    "oidc.allow_networks": "the identity provider may not be reached",
    "email.smtp": "members cannot reset their passwords",
}
"""What follows if the old cluster has the setting and the new one lacks it."""


@dataclass(frozen=True, slots=True)
class Comparison:
    hazards: list[str]
    """What would break federation or lose history. A cutover is refused over these."""
    differences: list[str]


def merged(profiles: Sequence[NodeProfile]) -> NodeProfile:
    """The first, with whatever it lacks and another has."""
    tables: dict[str, dict[str, Any]] = {}
    for profile in profiles:
        for name, values in profile.settings.items():
            table = tables.setdefault(name, {})
            table |= {key: table.get(key) or value for key, value in values.items()}
    certificates = [each.certificate for each in profiles if each.certificate]
    return NodeProfile(tables, min(certificates, key=lambda c: c.is_self_signed, default=None))


def compare(
    server_name: str,
    old: NodeProfile,
    new: dict[str, NodeProfile | None],
    now_ms: int,
    declared: Iterable[Declaration] = (),
) -> Comparison:
    """`new` has None for a node that is down, and left no record of its settings.

    `declared` is what the old nodes have said, including those that are down.
    """
    kept = in_force([declaration_of(Settings(old.settings)), *declared])
    hazards: dict[str, list[str]] = {}
    changed: set[str] = set()
    for node, profile in new.items():
        if profile is None:
            continue
        found = [
            *_certificate_hazards(server_name, old, profile, now_ms),
            *_setting_hazards(old, profile, kept),
        ]
        for hazard in found:
            hazards.setdefault(hazard, []).append(node)
        before, after = _flat(old), _flat(profile)
        changed |= {name for name in before | after if before.get(name) != after.get(name)}
    others = sorted(
        name
        for name in changed
        if not name.startswith(_OF_THE_MACHINE) and not any(name in each for each in hazards)
    )
    differences = [f"{node} is down, and was not compared." for node in new if new[node] is None]
    if others:
        differences.append(f"These settings differ on the new cluster: {', '.join(others)}.")
    return Comparison(
        [f"On the new {', '.join(nodes)}: {hazard}" for hazard, nodes in hazards.items()],
        differences,
    )


def _certificate_hazards(
    server_name: str, old: NodeProfile, new: NodeProfile, now_ms: int
) -> Iterator[str]:
    """If the old certificate is self-signed, a proxy must be answering for the server."""
    before, after = old.certificate, new.certificate
    if before is None or before.is_self_signed:
        return
    fix = "so other servers will refuse it. Set tls.certificate and tls.key, and restart."
    if after is None or after.is_self_signed:
        yield f"the certificate is self-signed, {fix}"
    elif after.expires_ms < now_ms:
        yield f"the certificate has expired, {fix}"
    elif not any(map(after.covers, names := _names_in_use(server_name, before, new))):
        yield f"the certificate is not for {' or '.join(names)}, {fix}"


def _names_in_use(server_name: str, old: Certificate, new: NodeProfile) -> list[str]:
    """Where some other web server delegates, all that is known is that the old names worked."""
    delegate = Settings(new.settings).of(FederationSettings).delegate_to
    host, _ = split_server_name(delegate or server_name)
    return [host] if delegate or old.covers(host) else old.names


def _setting_hazards(old: NodeProfile, new: NodeProfile, kept: Declaration) -> Iterator[str]:
    before, after = _flat(old), _flat(new)
    for name, harm in _NEEDED.items():
        if before.get(name) and not after.get(name):
            lack = "is empty" if name in after else "is not set"
            yield f"{name} {lack}, so {harm}. Copy it from the old cairn.toml, and restart."
    if before.get(_NOTARIES) == [] and after.get(_NOTARIES) is None:  # An empty list is a choice.
        harm = "the default applies, which may trust a notary"
        yield f"{_NOTARIES} is not set, so {harm}. Copy it from the old cairn.toml, and restart."
    becomes = declaration_of(Settings(new.settings))
    for name in "history.min_age", "history.anchor_min_age":
        if becomes[name] < kept[name]:
            yield f"{name} is lower, so history may be compacted. Copy it, and restart."
    if becomes["media.max_age"] < kept["media.max_age"]:
        yield "media.max_age is shorter, so uploads will be deleted. Copy it, and restart."


def _flat(profile: NodeProfile) -> dict[str, Any]:
    tables = profile.settings.items()
    return {f"{table}.{key}": value for table, values in tables for key, value in values.items()}
