"""Wire codecs derived from a function's type annotations."""

import inspect
from collections import namedtuple
from collections.abc import Callable
from functools import cached_property
from typing import Any, Generic, TypeVar, get_type_hints

import msgspec
from msgspec import Raw

from cairn.net.rpc.connection import pack

R = TypeVar("R")

CALLS: dict[str, "Signature[Any]"] = {}


class Signature(Generic[R]):
    """Encodes the result of a function, and its arguments after the first.

    Calls are sent and stored under `name`, so the function itself may be moved or renamed.
    """

    def __init__(self, name: str, function: Callable[..., Any]) -> None:
        if name in CALLS:
            raise ValueError(f"Two calls are named {name}")
        CALLS[name] = self
        self.name = name
        self.function = function
        self._signature = inspect.signature(function)
        self._count = len(self._signature.parameters) - 1

    def encode_arguments(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Raw:
        if len(args) != self._count:
            bound = self._signature.bind(None, *args, **kwargs)
            bound.apply_defaults()
            args = bound.args[1:]
        return pack(args)

    @cached_property
    def parameter_types(self) -> list[Any]:
        hints = get_type_hints(self.function)
        return [hints[name] for name in self._signature.parameters]

    @cached_property
    def decode_arguments(self) -> Callable[[Raw | bytes], tuple[Any, ...]]:
        """Missing last arguments take their defaults, so that a stored call may gain some."""
        types = dict(list(zip(self._signature.parameters, self.parameter_types, strict=True))[1:])
        arguments = namedtuple("arguments", types, defaults=self.function.__defaults__)  # type: ignore[misc]
        arguments.__annotations__ = types
        return msgspec.msgpack.Decoder(arguments).decode

    @cached_property
    def decode_result(self) -> Callable[[Raw | bytes], R]:
        return msgspec.msgpack.Decoder(get_type_hints(self.function)["return"]).decode
