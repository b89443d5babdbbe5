"""How a container holds keys and values whose dtypes the native half does not know.

They are filled up with zeros to the nearest widths that it was compiled for. Commits hold them so.
"""

import urllib.parse
from typing import Iterator, Mapping, NamedTuple, Optional, Union

import numpy as np

# One for all fields, or one for each by its name.
Operation = Union[str, Mapping[str, "Operation"]]

NUMBERS = [np.dtype(name) for name in ("int32", "uint32", "int64", "uint64", "float32", "float64")]
OPERATIONS = ("add", "min", "max", "or", "assign")


class Widths(NamedTuple):
    """In bytes."""

    key: int
    value: int


class Field(NamedTuple):
    """One number of a record, or bytes that are only assigned. `kind` is NumPy's letter."""

    offset: int
    size: int
    kind: str
    operation: str


# As in python/native/. The first that is wide enough is taken, so a change would alter commits.
_ARRAYS = [Widths(8, 8), Widths(8, 32), Widths(8, 64)]
_MAPS = [Widths(8, 8), Widths(8, 16), Widths(8, 24), Widths(8, 32), Widths(8, 64),
         Widths(16, 8), Widths(16, 32), Widths(24, 8), Widths(32, 8), Widths(32, 32),
         Widths(32, 64)]
_LISTS = [Widths(8, 4), Widths(8, 8), Widths(8, 32)]
_KEYED_LISTS = [Widths(8, 4), Widths(8, 8), Widths(8, 16), Widths(8, 32), Widths(16, 4),
                Widths(16, 8), Widths(32, 8), Widths(32, 32)]


def widths_for(key_bytes: int, dtype: np.dtype, *, is_keyed: bool, has_lists: bool) -> Widths:
    if dtype.hasobject or dtype.itemsize == 0:
        raise TypeError(f"a container can't be of dtype {dtype}. It needs one of a fixed size that "
                        "holds no Python objects")
    choices = [[_ARRAYS, _MAPS], [_LISTS, _KEYED_LISTS]][has_lists][is_keyed]
    for widths in choices:
        if widths.key >= key_bytes and widths.value >= dtype.itemsize:
            return widths
    raise TypeError(f"a container can't be of dtype {dtype}: it takes {dtype.itemsize} bytes, and "
                    f"{choices[-1].value} is the most. Spread its fields over several containers")


def fields_of(dtype: np.dtype, operation: Operation, offset: int = 0,
              name: str = "a value") -> Iterator[Field]:
    if dtype.subdtype:
        for place in range(0, dtype.itemsize, max(dtype.base.itemsize, 1)):
            yield from fields_of(dtype.base, operation, offset + place, name)
    elif dtype.names and dtype.fields:
        if not isinstance(operation, str) and set(operation) != set(dtype.names):
            raise ValueError(f"give an operation for each of the fields {list(dtype.names)}, and "
                             f"not for {list(operation)}")
        for part in dtype.names:
            own = operation if isinstance(operation, str) else operation[part]
            yield from fields_of(dtype[part], own, offset + dtype.fields[part][1],
                                 f"field {part!r}")
    else:
        allowed = _operations_of(dtype)
        if not isinstance(operation, str) or operation not in allowed:
            kind = TypeError if operation in OPERATIONS else ValueError
            raise kind(f"there is no operation {operation!r} for {name} of {dtype}. Use one of "
                       f"{', '.join(allowed)}")
        yield Field(offset, dtype.itemsize, dtype.kind, operation)


def checked_fields(dtype: np.dtype, operation: Operation) -> list[Field]:
    if not isinstance(operation, (str, Mapping)):
        raise ValueError(f"there is no operation {operation!r}. Use one of "
                         f"{', '.join(OPERATIONS)}, or a dict with one of those for each field")
    fields = sorted(fields_of(dtype, operation))
    if any(one.offset + one.size > other.offset for one, other in zip(fields, fields[1:])):
        raise TypeError(f"a container can't be of dtype {dtype}, since its fields overlap")
    return fields


def _operations_of(dtype: np.dtype) -> tuple[str, ...]:
    if dtype.isnative and dtype.kind in "iu":
        return OPERATIONS
    if dtype in NUMBERS:
        return ("add", "min", "max", "assign")
    return ("min", "max", "or", "assign") if dtype.kind == "b" else ("assign",)


def description_of(dtype: np.dtype, width: Optional[int] = None) -> str:
    """As a commit records a type of C++: see include/relay/updates/detail/description.hpp.

    One that is padded to `width` is a struct. If it has no fields, its one field has no name.
    """
    width = dtype.itemsize if width is None else width
    if dtype.names and dtype.fields:
        parts = [(name, *dtype.fields[name][:2]) for name in dtype.names]
    elif width > dtype.itemsize:
        parts = [("", dtype, 0)]
    elif dtype.subdtype:
        return description_of(dtype.base) + "".join(f"[{size}]" for size in reversed(dtype.shape))
    elif dtype.kind == "S":
        return f"char[{width}]"
    elif dtype.kind == "b" or dtype in NUMBERS or (dtype.isnative and dtype.kind in "iu"):
        return dtype.name
    else:
        return f"{urllib.parse.quote(dtype.str)}{{{8 * width} bits}}"
    texts = [f"{urllib.parse.quote(name)}: {description_of(part)} "
             f"@{8 * offset}+{8 * part.itemsize}; "
             for name, part, offset in sorted(parts, key=lambda part: part[2])]
    return f"{{{''.join(texts)}{8 * width} bits}}"


def unpadded(rows: np.ndarray, dtype: np.dtype, width: int) -> np.ndarray:
    """A view of bytes in rows of that width."""
    if width == dtype.itemsize and not dtype.subdtype:
        return rows.view(dtype)
    return rows.view(np.dtype({"names": ["item"], "formats": [dtype], "itemsize": width}))["item"]


def as_rows(items: np.ndarray, dtype: np.dtype) -> np.ndarray:
    """Each item of `dtype` as one element of plain bytes, which any buffer can hold."""
    if not dtype.subdtype:
        return items.view(f"V{dtype.itemsize}")
    shape = items.shape[:max(items.ndim - dtype.ndim, 0)]
    if items.shape != shape + dtype.shape and items.shape != (0,):
        raise ValueError(f"give each value as an array of shape {dtype.shape}, but these have "
                         f"the shape {items.shape}")
    rows = np.ascontiguousarray(items).reshape(-1).view(f"V{dtype.itemsize}")
    return rows.reshape(shape if items.size else (0,))
