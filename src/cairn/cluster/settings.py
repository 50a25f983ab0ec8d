"""Typed access to the settings file. Each package declares the sections that it reads."""

from collections.abc import Mapping
from typing import Any, ClassVar, TypeVar, cast

import msgspec

from cairn.cluster.quantities import parse_age, parse_seconds, parse_size


class Size(int):
    """A number of bytes, written as `600GB` or `1.5 GiB`."""


class Seconds(float):
    """A duration, written as `24h` or `90 days`."""


class Age(Seconds):
    """A duration after which something is deleted. Neither `30` nor `6m` is accepted."""


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One table of the settings file. Every field has a safe default."""

    table: ClassVar[str]


SectionT = TypeVar("SectionT", bound=Section)


class Settings:
    def __init__(self, tables: Mapping[str, Any]) -> None:
        self.tables = tables
        self._sections: dict[type[Section], Section] = {}

    def of(self, section: type[SectionT]) -> SectionT:
        """Raises `msgspec.ValidationError`, naming the key, if the table is wrong."""
        if section not in self._sections:
            table = self.tables.get(section.table, {})
            self._sections[section] = msgspec.convert(
                table, section, strict=False, dec_hook=_parse_quantity
            )
        return cast(SectionT, self._sections[section])


def _parse_quantity(kind: type, value: object) -> Size | Seconds:
    if kind is Size:
        return Size(parse_size(str(value)))
    if kind is Age:
        return Age(parse_age(str(value)))
    if kind is Seconds:
        return Seconds(parse_seconds(str(value)))
    raise NotImplementedError(kind)
