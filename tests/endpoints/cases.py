"""One request to time, and the way to make it ready."""

import json
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

FEDERATION = "/_matrix/federation"


@dataclass(frozen=True)
class Case:
    """`path` may name the world's values, and any that `prepare(world)` returns.

    `prepare` is not timed. It may also return `by`, who asks in place of Ada, and `body`.
    A `body` that is a function is given the world and the values.
    `grows` names what the request's job grows with, if anything.
    `check` is given the world and the parsed answer.
    """

    method: str
    path: str
    body: Any = None
    prepare: Callable | None = None
    grows: str = ""
    note: str = ""
    check: Callable | None = None
    status: int = 200

    @property
    def label(self):
        path = self.path.partition("?")[0].removeprefix("/_matrix/").removeprefix("client/")
        path = path.removeprefix("v3/").replace("coop.kettleworth.compaction", "…")
        return f"`{self.method} {path}`" + (f", {self.note}" if self.note else "")

    async def ready(self, world):
        """Returns the request, not yet awaited."""
        method, path, body, by = await self.parts(world)
        if path.startswith(FEDERATION):
            return world.link.request(method, path.removeprefix(FEDERATION), body)
        return world.raw(by, method, path, body)

    async def parts(self, world):
        """The method, the path, the body and who asks. A client's body is in bytes."""
        values = world.values()
        if self.prepare:
            values.update(await self.prepare(world) or {})
        body = values.get("body", self.body)
        body = body(world, values) if callable(body) else body
        path = self.path.format_map({k: quote(str(v), safe="") for k, v in values.items()})
        if not (path.startswith(FEDERATION) or isinstance(body, bytes)):
            body = b"" if body is None else json.dumps(body).encode()
        return self.method, path, body, values.get("by", world.ada)


def cases_under(prefix):
    """Makes a case from a line such as `GET rooms/{room}/state`."""

    def case(line, *arguments, **options):
        method, path = line.split()
        return Case(method, prefix + path, *arguments, **options)

    return case
