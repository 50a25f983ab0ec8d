"""The schema's check tells safe changes of a stored type from those that lose or misread data."""

from typing import Literal

import msgspec
import pytest

from tests.schema.shapes import can_read, shape_of


def array(*fields, **options):
    return msgspec.defstruct("Row", fields, array_like=True, **options)


def named(*fields):
    return msgspec.defstruct("Row", fields)


A, B = ("a", int), ("b", int)


@pytest.mark.parametrize(
    ("old", "stored", "new"),
    [
        (array(A), [1], array(A, ("b", int, 0))),
        (array(A), [1], array(("renamed", int))),
        (array(A), [1], array(("a", int | None, None))),
        (named(A, B), {"a": 1, "b": 2}, named(B, A, ("c", str, ""))),
        (dict[str, list[array(A)]], {"k": [[1]]}, dict[str, list[array(A, ("b", int, 0))]]),
        (Literal["x"], "x", Literal["x", "y"]),
    ],
)
def test_a_safe_change_passes(old, stored, new):
    assert can_read(shape_of(new), shape_of(old))
    for kind in (old, new):
        msgspec.convert(stored, kind)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (array(A), array(A, B)),
        (array(A, B), array(B, A)),
        (array(A, B), array(A)),
        (array(A, ("b", int, 0)), array(A, ("inserted", int, 0), ("b", int, 0))),
        (array(("a", int, 0)), array(("a", int, 1))),
        (array(("a", int, 0)), array(A)),
        (array(A), array(("a", str))),
        (array(A), named(A)),
        (array(A, tag=1), array(A, tag=2)),
        (named(A), named(("renamed", int, 0))),
        (list[int | None], list[int]),
        (tuple[int], tuple[int, int]),
        (Literal["x", "y"], Literal["x"]),
    ],
)
def test_an_unsafe_change_fails(old, new):
    assert not can_read(shape_of(new), shape_of(old))
