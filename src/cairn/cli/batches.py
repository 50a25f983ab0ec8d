"""Making many admin calls side by side, with a progress bar."""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import chain
from multiprocessing.pool import ThreadPool
from typing import Any
from urllib.parse import quote

from rich.console import Console
from rich.progress import Progress

from cairn.cli.connect import AdminClient

ADMIN = "/_cairn/admin/v1"
AT_ONCE = 16
ROOMS_A_CALL = 200
LONG_CALL_S = 6 * 3600.0


def room_path(room_id: str, action: str) -> str:
    return f"{ADMIN}/rooms/{quote(room_id, safe='')}/{action}"


def post_all(client: AdminClient, label: str, paths: Sequence[str], body: Any = None) -> list[Any]:
    calls = [partial(_post, client, path, body) for path in paths]
    return _side_by_side(label, len(paths), calls)


def post_rooms(
    client: AdminClient, label: str, path: str, groups: Sequence[list[str]], body: dict[str, Any]
) -> list[Any]:
    """For a call that takes `rooms`, and answers for the first of them or for more."""
    calls = [partial(_post_rooms, client, path, rooms, body) for rooms in groups]
    return _side_by_side(label, sum(map(len, groups)), calls)


def _post(client: AdminClient, path: str, body: Any) -> Iterator[Any]:
    yield client.persist("POST", path, body, LONG_CALL_S)


def _post_rooms(
    client: AdminClient, path: str, rooms: list[str], body: dict[str, Any]
) -> Iterator[Any]:
    while rooms:
        asked = body | {"rooms": rooms[:ROOMS_A_CALL]}
        results = client.persist("POST", path, asked, LONG_CALL_S)["rooms"]
        yield from results
        rooms = rooms[len(results) :]


def _side_by_side(
    label: str, total: int, calls: Sequence[Callable[[], Iterator[Any]]]
) -> list[Any]:
    """Nothing waits for this pool's threads, so an interrupted command hangs up at once."""
    console = Console(stderr=True)
    with (
        Progress(console=console, disable=not console.is_terminal) as bar,
        ThreadPool(AT_ONCE) as pool,
    ):
        task = bar.add_task(label, total=total)

        def results_of(call: Callable[[], Iterator[Any]]) -> list[Any]:
            results = []
            for result in call():
                results.append(result)
                bar.advance(task)
            return results

        return list(chain.from_iterable(pool.imap(results_of, calls)))
