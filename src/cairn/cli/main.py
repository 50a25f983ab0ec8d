"""The `cairn` command. Each module of `commands` gives the subcommand of its name as `command`."""

import gc
import importlib
import itertools
import pkgutil
import re
from typing import Any

import click

from cairn.cli import commands
from cairn.native.stamp import is_built


class _Commands(click.Group):
    """Imports only the command that is run."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(module.name for module in pkgutil.iter_modules(commands.__path__))

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self.list_commands(ctx):
            return None
        # Modules last as long as the process, so collecting them, now or at exit, is wasted time.
        gc.disable()
        command: click.Command = importlib.import_module(f"{commands.__name__}.{cmd_name}").command
        gc.freeze()
        gc.enable()
        return command

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        """Empty text, as from a script's unset variable, must not stand for the default."""
        for before, given in itertools.pairwise(["cairn", *args]):
            if not given or re.fullmatch("--[^=]+=", given):
                raise click.UsageError(f"The value after {given or before} is empty.", ctx)
        return super().parse_args(ctx, args)

    def invoke(self, ctx: click.Context) -> Any:
        if not is_built():
            raise click.ClickException(
                "Cairn's compiled modules are missing or out of date. "
                "Run scripts/install in the checkout, or install Cairn again."
            )
        # Only now, since a checkout that lacks its build may lack new libraries too.
        from cairn.cluster.deployment.home import SetupError
        from cairn.runtime.errors import Unavailable
        from cairn.storage.errors import UnknownFormat

        try:
            return super().invoke(ctx)
        except (SetupError, UnknownFormat, PermissionError) as error:
            raise click.ClickException(str(error)) from error
        except Unavailable as error:
            raise click.ClickException(
                f"The cluster did not answer ({error}). See cairn status."
            ) from error


@click.group(cls=_Commands, context_settings={"show_default": True, "max_content_width": 100})
@click.version_option(package_name="cairn-homeserver")
def main() -> None:
    """A Matrix homeserver that runs as a cluster and keeps to a disk budget."""
