"""Making many admin calls side by side, with a progress bar."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import quote

from rich.console import Console
from rich.progress import track

from cairn.cli.connect import AdminClient

ADMIN = "/_cairn/admin/v1"
AT_ONCE = 16
LONG_CALL_S = 6 * 3600.0


def room_path(room_id: str, action: str) -> str:
    return f"{ADMIN}/rooms/{quote(room_id, safe='')}/{action}"


def post_all(client: AdminClient, label: str, paths: Sequence[str], body: Any = None) -> list[Any]:
    console, pool = Console(stderr=True), ThreadPoolExecutor(AT_ONCE)
    try:
        replies = pool.map(lambda path: client.persist("POST", path, body, LONG_CALL_S), paths)
        is_quiet = not console.is_terminal
        return list(track(replies, label, len(paths), console=console, disable=is_quiet))
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
