"""Showing what a long command is waiting for."""

import contextlib
from collections.abc import Callable, Iterator

from rich.console import Console
from rich.text import Text


@contextlib.contextmanager
def show_progress() -> Iterator[Callable[[str], None]]:
    """A spinner on a terminal. Elsewhere, a line for each change."""
    console, last = Console(stderr=True), ""

    def update(message: str) -> None:
        nonlocal last
        if message != last and not console.is_terminal:
            console.print(Text(message), soft_wrap=True)
        status.update(Text(last := message))

    with console.status("") as status:
        yield update
