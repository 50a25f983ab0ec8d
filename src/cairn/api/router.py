"""Finding the handler of a request, in one dictionary look-up for each segment of its path."""

from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from urllib.parse import unquote_to_bytes

from cairn.api.http import Reply
from cairn.monitoring.activity import kind_of
from cairn.protocol.errors import MatrixError, invalid_param

Endpoint = Callable[..., Awaitable[Reply]]

_CURRENT, _LEGACY = "/v3/", "/r0/"
_ALIASED = ("/_matrix/client/v3/", "/_matrix/media/v3/")


@dataclass(frozen=True, slots=True)
class Route:
    template: str
    endpoint: Endpoint
    parameters: tuple[tuple[str, int], ...]
    """Each parameter's name, and the index of its segment."""
    kind: str
    """What its requests are counted under."""


@dataclass(slots=True)
class _Branch:
    literals: dict[str, "_Branch"] = field(default_factory=dict)
    wildcard: "_Branch | None" = None
    routes: dict[str, Route] = field(default_factory=dict)


class Router:
    """A literal segment beats a parameter. Only the last parameter of a path may be empty."""

    def __init__(self, routes: Iterable[tuple[str, str, Endpoint]]) -> None:
        self._root = _Branch()
        self._methods: set[str] = set()
        self._plain: dict[tuple[str, str], Route] = {}
        """The routes without parameters, which need no search."""
        routes = list(routes)
        for method, template, endpoint in routes:
            route = _route(template, endpoint)
            if self._leaf(template).routes.setdefault(method, route).endpoint is not endpoint:
                raise ValueError(f"{method} {template} has two handlers")
            self._methods.add(method)
            if not route.parameters and not template.endswith("/"):
                self._plain[method, template] = route
        for method, template, endpoint in routes:
            if template.startswith(_ALIASED):
                leaf = self._leaf(template.replace(_CURRENT, _LEGACY, 1))
                leaf.routes.setdefault(method, _route(template, endpoint))

    def find(self, method: str, path: str) -> tuple[Route, dict[str, str]]:
        if route := self._plain.get((method, path)):
            return route, {}
        segments = path.split("/")
        route = self._match("GET" if method == "HEAD" else method, segments)
        if route is None:
            is_known = any(self._match(other, segments) for other in self._methods)
            reason = f"This server does not support that feature ({method} {path[:200]})."
            raise MatrixError(405 if is_known else 404, "M_UNRECOGNIZED", reason)
        arguments = {}
        try:
            for name, index in route.parameters:
                text = segments[index]
                arguments[name] = unquote_to_bytes(text).decode() if "%" in text else text
            return route, arguments
        except UnicodeDecodeError:
            raise invalid_param("The path is not UTF-8") from None

    def _match(self, method: str, segments: list[str]) -> Route | None:
        if not segments[-1] and (route := self._walk(method, segments[:-1])):
            return route
        return self._walk(method, segments)

    def _walk(self, method: str, segments: list[str]) -> Route | None:
        count = len(segments)
        untried = [(self._root, 0)]
        while untried:
            branch, start = untried.pop()
            for index in range(start, count):
                segment = segments[index]
                literal = branch.literals.get(segment)
                wildcard = branch.wildcard if segment or index == count - 1 else None
                if literal and wildcard:
                    untried.append((wildcard, index + 1))
                if not (following := literal or wildcard):
                    break
                branch = following
            else:
                if route := branch.routes.get(method):
                    return route
        return None

    def _leaf(self, template: str) -> _Branch:
        branch = self._root
        for segment in template.split("/"):
            if segment.startswith("{"):
                branch.wildcard = branch.wildcard or _Branch()
                branch = branch.wildcard
            else:
                branch = branch.literals.setdefault(segment, _Branch())
        return branch


def _route(template: str, endpoint: Endpoint) -> Route:
    segments = enumerate(template.split("/"))
    parameters = [(text.strip("{}"), index) for index, text in segments if text.startswith("{")]
    return Route(template, endpoint, tuple(parameters), kind_of(template))
