"""The directory that `cairn backup` and `cairn restore` are given."""

import os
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


def act_as_owner(backups: Path, home: Path) -> None:
    """Under sudo, become the user who has both directories, and must go on with the backup."""
    owner = home.stat()
    # Backups that root has always taken stay root's.
    found = [path for path in (backups, backups / "points") if os.path.exists(path)]
    is_shared = {path.stat().st_uid for path in found} == {owner.st_uid}
    # A server that runs as root may lie in another user's directory.
    if os.geteuid() == 0 and is_shared and (home / "secrets").stat().st_uid == owner.st_uid != 0:
        os.setgroups([])
        os.setgid(owner.st_gid)
        os.setuid(owner.st_uid)
