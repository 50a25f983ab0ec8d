"""The option that limits how fast a move or a backup copies."""

import click

from cairn.cluster.quantities import parse_size


def _parse_rate(context: click.Context, parameter: click.Parameter, text: str) -> int:
    try:
        if (rate := parse_size(text.removesuffix("/s"))) > 0:
            return rate
    except ValueError:
        pass
    raise click.BadParameter(f"A rate is a size such as 100MB, which {text!r} is not.")


rate_option = click.option(
    "--rate", default="100MB", callback=_parse_rate, help="The most bytes to copy each second."
)
