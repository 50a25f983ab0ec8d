"""The `[push]` table of the settings file."""

from typing import ClassVar

from cairn.cluster.settings import Section
from cairn.net.networks import parse_networks


class PushSettings(Section, frozen=True):
    table: ClassVar[str] = "push"

    allow_networks: list[str] | str = ""
    """Private networks in which push gateways may be. Any member can have them sent a request."""

    def __post_init__(self) -> None:
        parse_networks(self.allow_networks)
