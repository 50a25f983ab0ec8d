"""A type's encoded shape as one line of Python syntax, and whether one shape can read another.

Classes are written out without their names, which are not encoded. `array(...)` is a struct that is
encoded by position, and `map(...)` one that is encoded by name. `opt(T)` marks a field that may be
missing, and `opt(T, x)` also gives its default.
"""

import ast

from msgspec import NODEFAULT
from msgspec import inspect as types

_LISTS = (types.ListType, types.SetType, types.FrozenSetType, types.VarTupleType)
_STRUCTS = (types.StructType, types.NamedTupleType, types.DataclassType, types.TypedDictType)


def shape_of(annotation):
    return _shape(types.type_info(annotation), ())


def _shape(kind, enclosing):
    if isinstance(kind, types.Metadata):
        return _shape(kind.type, enclosing)
    if isinstance(kind, types.UnionType):
        return " | ".join(sorted(_shape(each, enclosing) for each in kind.types))
    if isinstance(kind, _LISTS):
        return f"list({_shape(kind.item_type, enclosing)})"
    if isinstance(kind, types.TupleType):
        return f"tuple({', '.join(_shape(each, enclosing) for each in kind.item_types)})"
    if isinstance(kind, types.DictType):
        return f"dict({_shape(kind.key_type, enclosing)}, {_shape(kind.value_type, enclosing)})"
    if isinstance(kind, types.EnumType):
        return " | ".join(sorted(repr(member.value) for member in kind.cls))
    if isinstance(kind, types.LiteralType):
        return " | ".join(sorted(map(repr, kind.values)))
    if isinstance(kind, _STRUCTS):
        return "recursive" if kind.cls in enclosing else _struct(kind, (*enclosing, kind.cls))
    return type(kind).__name__.removesuffix("Type").lower()


def _struct(kind, enclosing):
    parts = [] if getattr(kind, "tag", None) is None else [repr(kind.tag)]
    for field in kind.fields:
        shape = _shape(field.type, enclosing)
        if not field.required:
            default = getattr(field.default, "value", field.default)
            is_plain = default is not NODEFAULT and type(default) in (bool, int, str, bytes)
            shape = f"opt({shape}, {default!r})" if is_plain else f"opt({shape})"
        parts.append(f"{field.encode_name.replace('.', '_')}={shape}")
    is_array = getattr(kind, "array_like", isinstance(kind, types.NamedTupleType))
    return f"{'array' if is_array else 'map'}({', '.join(parts)})"


def can_read(new, old):
    """Whether all that was written in the shape `old` decodes, and means the same, as `new`."""
    return new == old or _reads(*(ast.parse(each, mode="eval").body for each in (new, old)))


def _reads(new, old):
    if isinstance(old, ast.BinOp):
        return _reads(new, old.left) and _reads(new, old.right)
    if isinstance(new, ast.BinOp):
        return _reads(new.left, old) or _reads(new.right, old)
    if _kind(new) == "opt" != _kind(old):
        return _reads(new.args[0], old)
    if _kind(new) is None or _kind(new) != _kind(old):
        return ast.dump(new) == ast.dump(old)
    if len(new.args) != len(old.args) or not all(map(_reads, new.args, old.args)):
        return False
    fields, old_fields = ({each.arg: each.value for each in call.keywords} for call in (new, old))
    if _kind(new) == "array":
        pairs = list(zip(fields, old_fields, strict=False))
        moved = any(name != was and (name in old_fields or was in fields) for name, was in pairs)
        if moved or len(fields) < len(old_fields):
            return False
        old_fields = {name: old_fields[was] for name, was in pairs}
    return old_fields.keys() <= fields.keys() and all(
        _reads(field, old_fields[name]) if name in old_fields else _kind(field) == "opt"
        for name, field in fields.items()
    )


def _kind(shape):
    return shape.func.id if isinstance(shape, ast.Call) else None
