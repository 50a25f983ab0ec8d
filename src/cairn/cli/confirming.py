"""Asking before history is destroyed, if there is a person to ask."""

import sys
from collections.abc import Callable

import click

yes_option = click.option("--yes", "-y", is_flag=True, help="Do not ask, even at a terminal.")


def confirm_loss(yes: bool, describe: Callable[[], str | None]) -> None:
    """`describe` says what would go, or None if nothing would. A script is never asked."""
    if not yes and sys.stdin.isatty() and sys.stdout.isatty() and (loss := describe()):
        click.confirm(f"{loss}\nThis cannot be undone. Go on?", abort=True, err=True)
