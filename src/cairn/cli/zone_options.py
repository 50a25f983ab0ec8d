"""Naming zones on the command line."""

import re
from collections.abc import Iterable

import click

from cairn.cluster.deployment.zones import ACCEPTING

ZONE_LIST = "ZONE=NODE,NODE..."
_NAME = re.compile(r"[A-Za-z0-9._-]{1,63}")

accept_option = click.option(
    ACCEPTING, "accepts_risk", is_flag=True, help="Even if losing one zone could then lose data."
)


def zone_name(text: str) -> str:
    if not _NAME.fullmatch(text):
        raise click.UsageError(
            f"A zone's name has up to 63 letters, digits, dots, dashes and underscores, "
            f"unlike {text!r}."
        )
    return text


def parse_zones(texts: Iterable[str]) -> dict[str, str]:
    """Gives each named node's zone."""
    zones: dict[str, str] = {}
    for text in texts:
        zone, _, listed = text.partition("=")
        if not (names := listed.replace(",", " ").split()):
            raise click.UsageError(f"Give a zone and its nodes, such as east=a,b, not {text!r}.")
        for name in names:
            if zones.setdefault(name, zone_name(zone)) != zone:
                raise click.UsageError(f"{name} cannot be in both {zones[name]} and {zone}.")
    return zones
