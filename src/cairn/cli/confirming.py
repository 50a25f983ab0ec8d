"""Asking before history is destroyed."""

import sys
from collections.abc import Callable

import click

yes_option = click.option(
    "--yes", "-y", is_flag=True, help="Accept any loss of history, without a question."
)


def confirm_loss(yes: bool, describe: Callable[[], str | None]) -> None:
    """For a command whose purpose is the loss, so a script is never asked.

    `describe` says what would go, or None if nothing would.
    """
    if not yes and _has_terminal() and (loss := describe()):
        click.confirm(f"{loss}\nThis cannot be undone. Go on?", abort=True, err=True)


def confirm_side_effect(yes: bool, describe: Callable[[], str | None], remedy: str) -> None:
    """For a command that is run for another purpose. A script is refused."""
    if yes or not (loss := describe()):
        return
    if not _has_terminal():
        raise click.ClickException(f"{loss} {remedy}, or accept the loss with --yes.")
    confirm_loss(yes, lambda: loss)


def _has_terminal() -> bool:
    return sys.stdin.isatty() and sys.stdout.isatty()
