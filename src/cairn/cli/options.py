"""Options that several commands share."""

import json
import re
from pathlib import Path
from typing import Any

import click

from cairn.cluster.directory import MAX_SHARDS
from cairn.node.ports import DEFAULT_INTERNAL_PORT

PORT = click.IntRange(1, 65535)
DEFAULT_PORT, DEFAULT_FEDERATION_PORT = 8008, 8448
DEFAULT_ENGINE = "rocksdb"
DEFAULT_SHARDS = 48

directory_option = click.option(
    "--dir",
    "directory",
    type=click.Path(path_type=Path, file_okay=False),
    default="./cairn-data",
    help="The cluster's directory.",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Report as JSON.")
set_option = click.option(
    "--set", "overrides", multiple=True, metavar="KEY=VALUE", help="Override a setting."
)
engine_option = click.option(
    "--engine", type=click.Choice(["rocksdb", "sqlite"]), show_default=DEFAULT_ENGINE
)
budget_option = click.option(
    "--budget",
    metavar="SIZE",
    show_default="half of the free disk",
    help="The most disk that all nodes may use together, such as 600GB.",
)
shards_option = click.option(
    "--shards",
    type=click.IntRange(1, MAX_SHARDS),
    show_default=str(DEFAULT_SHARDS),
    help="The number of shards, which can never change.",
)
standby_option = click.option(
    "--standby", is_flag=True, help="Create an empty cluster that waits to be moved into."
)
port_option = click.option(
    "--port", type=PORT, default=DEFAULT_PORT, help="Plain HTTP, on loopback."
)
federation_port_option = click.option(
    "--federation-port", type=PORT, default=DEFAULT_FEDERATION_PORT, help="Every API, over TLS."
)
internal_port_option = click.option(
    "--internal-port",
    type=click.IntRange(1, 65400),
    default=DEFAULT_INTERNAL_PORT,
    help="The first of the 100 ports that nodes may use among themselves.",
)


def print_json(report: Any) -> None:
    click.echo(json.dumps(report, indent=2))


def name_and_host(text: str) -> tuple[str, str]:
    """Read `[NAME=]HOST`. The default name is a host name's first label, or a whole address."""
    name, _, host = text.rpartition("=")
    host = host.strip("[]")
    is_address = ":" in host or host.replace(".", "").isdigit()
    return name or (re.sub("[.:]", "-", host) if is_address else host.partition(".")[0]), host
