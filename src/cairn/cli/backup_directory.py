"""The directory that `cairn backup` and `cairn restore` are given."""

import re
from pathlib import Path

import click

_ADDRESS = re.compile(r"[a-z][\w+.@-]*:|[\d.]+:/", re.IGNORECASE)
"""As in s3://bucket, user@host:path and remote:path."""


def local_directory(
    context: click.Context, parameter: click.Parameter, text: str | None
) -> Path | None:
    """Taken for a path, an address would put the backup on the disk that it should outlive."""
    if text is None:
        return None
    if _ADDRESS.match(text):
        raise click.BadParameter(
            f"{text} is an address, and backups are kept only in directories. Mount that storage, "
            f"or copy a directory to and from it. For a directory of that name, write ./{text}"
        )
    click.Path(file_okay=False).convert(text, parameter, context)
    return Path(text)
