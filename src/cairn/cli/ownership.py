"""Leaving what a command makes under sudo to the user whose directory it is."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from cairn.cluster.deployment.home import Home
from cairn.storage.files import LOST_AND_FOUND


@contextmanager
def leaving_to_owner(home: Path) -> Iterator[None]:
    """Even if the command fails, as that user may be the one to repeat it."""
    owner = home.stat() if _is_meant_for_another(home) else None
    kept = {(folder, name) for folder, name, _ in _files_of_root(home)} if owner else set()
    try:
        yield
    finally:
        for folder, name, descriptor in _files_of_root(home) if owner else ():
            if owner and (folder, name) not in kept:
                with suppress(OSError):  # On a network disk, root may be nobody.
                    ids = owner.st_uid, owner.st_gid
                    os.chown(name, *ids, dir_fd=descriptor, follow_symlinks=False)


def _is_meant_for_another(home: Path) -> bool:
    """A server that runs as root may lie in another user's directory, and has root's secrets."""
    if os.geteuid() != 0 or not home.is_dir() or not (found := home.stat()).st_uid:
        return False
    if (secrets := home / "secrets").exists():
        return secrets.stat().st_uid == found.st_uid
    others = {path.name for path in home.glob("[!.]*")} - {LOST_AND_FOUND}
    return not found.st_mode & 0o077 or others <= {Home(home).settings_file.name}


def _files_of_root(home: Path) -> Iterator[tuple[str, str, int]]:
    """Each with its folder's path and descriptor. It follows no link of the owner's."""
    for folder, folders, files, descriptor in os.fwalk(home.resolve()):
        for name in (*folders, *files):
            with suppress(FileNotFoundError):
                found = os.stat(name, dir_fd=descriptor, follow_symlinks=False)
                if found.st_uid == 0 and (name in folders or found.st_nlink == 1):
                    yield folder, name, descriptor
