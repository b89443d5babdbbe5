"""Turns what callers pass into what the native half takes, and refuses what would lose data."""

import datetime
import hashlib
import numbers
import weakref

import numpy as np

from relay import _native

_holders_of_parts = weakref.WeakValueDictionary()


def duration(seconds):
    return None if seconds is None else datetime.timedelta(seconds=seconds)


def conveyor_options(*, memory_bytes=None, hops=None, max_nap=None, packing=None, fabric=None,
                     label=0):
    options = _native.ConveyorOptions()
    if isinstance(label, str):
        label = int.from_bytes(hashlib.sha256(label.encode()).digest()[:8], "little")
    options.label = label
    options.memory_bytes = memory_bytes
    options.hops = hops
    options.max_nap = duration(max_nap)
    options.packing = packing
    if fabric is not None:
        fabrics = _native.Fabric.__members__
        if fabric not in fabrics:
            raise ValueError(f"there is no fabric {fabric!r}. Use one of {', '.join(fabrics)}")
        options.fabric = fabrics[fabric]
    return options


def items(values, dtype):
    """A contiguous array of this dtype. A list is judged by its values, an array by its dtype."""
    if isinstance(values, np.ndarray):
        return values.astype(dtype, order="C", casting="safe", copy=False)
    _require_fit(np.array(values, _with_objects(dtype)), dtype)
    return np.array(values, dtype)


def _with_objects(dtype):
    """The same fields and shapes, but holding Python's own values."""
    if dtype.base.names is None:
        return np.dtype((object, dtype.shape))
    fields = [(name, _with_objects(dtype.base[name])) for name in dtype.base.names]
    return np.dtype((fields, dtype.shape))


def _require_fit(exact, dtype):
    """NumPy would drop fractions and the ends of texts, and before version 2 also the high bits."""
    if dtype.names is not None:
        for name in dtype.names:
            _require_fit(exact[name], dtype[name].base)
    elif dtype.kind in "SU":
        for value in exact.flat:
            if np.array(value, dtype.kind).itemsize > dtype.itemsize:
                raise ValueError(f"{value!r} does not fit in {dtype}")
    elif dtype.kind in "iu":
        limits = np.iinfo(dtype)
        for value in exact.flat:
            if not isinstance(value, numbers.Integral):
                raise TypeError(f"can't cast {value!r} to {dtype}")
            if not limits.min <= value <= limits.max:
                raise OverflowError(f"{value} does not fit in {dtype}")


def as_array(values):
    """As np.asarray, which would make floats of a list of integers on both sides of 2**63."""
    array = np.asarray(values)
    has_become_floats = array.dtype.kind == "f" and isinstance(values, (list, tuple))
    if has_become_floats and all(isinstance(value, numbers.Integral) for value in values):
        return items(values, np.dtype(np.uint64))
    return array


def integers(values, what, widths):
    """An array of integers of one of these widths in bytes, copied only if it is of another."""
    array = as_array(values)
    if array.dtype.kind not in "iu" and array.size > 0:
        raise TypeError(f"{what} must be integers, not {array.dtype}")
    is_usable = array.dtype.kind in "iu" and array.dtype.isnative and array.itemsize in widths
    return array if is_usable else array.astype(np.int64)


def one_for_each(values, count, what):
    """`count` values: those given, or a single one repeated without a copy."""
    if values.ndim == 0:
        return np.broadcast_to(values, (count,))
    if values.shape != (count,):
        raise ValueError(f"give {count} {what} or a single one, not an array of {values.shape}")
    return values


def steady(array):
    """The array, or a copy if it is a view of counters: those may change while a call reads it."""
    if array.flags.owndata:
        return array
    holders = [reference() for reference in _holders_of_parts.valuerefs()]
    parts = [part for holder in holders if holder is not None for part in holder.parts]
    return array.copy() if any(np.may_share_memory(array, part) for part in parts) else array


class LocalParts:
    """Makes the arrays in `parts` known to steady(), for as long as it lives."""

    def __init__(self):
        self.parts = []
        _holders_of_parts[id(self)] = self


def as_bytes(contiguous):
    return contiguous.reshape(-1).view(np.uint8)
