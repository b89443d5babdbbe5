"""Turns what callers pass into what the native half takes, and refuses what would lose data."""

import datetime
import hashlib
import numbers
import weakref
from collections.abc import Sized

import numpy as np

from relay import _native

_ARRAY_PROTOCOLS = ("__array__", "__array_interface__", "__array_struct__")
_PLAIN = frozenset([bool, int, float, complex, str, bytes])

_holders_of_parts = weakref.WeakValueDictionary()


def duration(seconds):
    return None if seconds is None else datetime.timedelta(seconds=seconds)


# UCX and the label are off by default: see ConveyorOptions in include/relay/base/options.hpp,
# journal/55-ucx.md and journal/58-feedback-and-misuse.md.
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
    """A contiguous array of this dtype. A list is judged by its values, an array by both."""
    values = _unwrapped(values)
    if isinstance(values, np.ndarray):
        converted = values.astype(dtype, order="C", casting="safe", copy=False)
        if values.dtype != dtype:
            _require_same_places(values.dtype, dtype)
            _require_unaltered(values, converted)
        return converted
    _require_arrays_fit(values, dtype)
    _require_fit(np.array(values, _with_objects(dtype)), dtype)
    return np.array(values, dtype)


def _unwrapped(values):
    """An array, if `values` has a dtype of its own, as a memoryview or a column of pandas does."""
    _require_unmasked(values)
    if isinstance(values, (np.ndarray, np.generic, list, tuple, str, bytes)):
        return values
    if not any(hasattr(values, name) for name in _ARRAY_PROTOCOLS):
        try:
            memoryview(values)
        except TypeError:
            return values
    array = np.asarray(values)
    return array.tolist() if array.dtype == object else array


def _require_unmasked(values):
    if isinstance(values, np.ma.MaskedArray) and any(np.ma.getmask(values).tobytes()):
        raise ValueError("masked values can't be sent. Leave them out, or use filled()")
    if isinstance(values, (list, tuple)) and type(np.ma.masked) in set(map(type, values)):
        _require_unmasked(np.ma.masked)


def _require_same_places(given, dtype):
    """NumPy matches fields by their places, whatever their names."""
    for old, new in zip(given.names or (), dtype.names or ()):
        if old != new and (old in dtype.names or new in given.names):
            raise TypeError(f"the field {old!r} of {given} would become {new!r} of {dtype}")
        if given[old].shape != dtype[new].shape:
            raise TypeError(f"the field {old!r} of {given} has another shape in {dtype}")
        _require_same_places(given[old].base, dtype[new].base)


def _require_arrays_fit(values, dtype):
    """Looks at the arrays and records inside a list. To make Python's values of them would hide
    the names and shapes of their fields, their masks, and the unit of their times.
    """
    values = _unwrapped(values)
    if isinstance(values, (np.ndarray, np.void)):
        _require_same_places(values.dtype, dtype)
        _require_same_times(np.asarray(values), dtype)
    elif isinstance(values, tuple) and dtype.names is not None and len(values) == len(dtype):
        for old, new in zip(getattr(values, "_fields", ()), dtype.names):
            if old != new and (old in dtype.names or new in values._fields):
                raise TypeError(f"the field {old!r} of {values} would become {new!r} of {dtype}")
        for part, name in zip(values, dtype.names):
            field = dtype[name]
            if type(part) not in _PLAIN or field.base.names is not None:
                _require_arrays_fit(part, field.base)
            if field.shape and np.array(part, _with_objects(field.base)).shape not in ((), field.shape):
                raise ValueError(f"{part!r} has another shape than the field {name!r} of {dtype}")
    elif isinstance(values, Sized) and not isinstance(values, (str, bytes, numbers.Number)):
        if dtype.names is not None or not _PLAIN.issuperset(map(type, values)):
            for part in values:
                _require_arrays_fit(part, dtype)
    elif _count_of_fields(dtype) > 1:
        raise TypeError(f"{values!r} would fill every field of {dtype}. Give a tuple for each item")


def _count_of_fields(dtype):
    return sum(_count_of_fields(dtype[name].base) for name in dtype.names or ()) or 1


def _require_same_times(given, dtype):
    if given.dtype.names is not None:
        for old, new in zip(given.dtype.names, dtype.names or ()):
            _require_same_times(given[old], dtype[new].base)
    elif given.dtype.kind in "mM":
        if dtype.kind != given.dtype.kind:
            raise TypeError(f"can't cast {given.dtype} to {dtype}")
        _require_unaltered(given, given.astype(dtype))


def _require_unaltered(given, converted):
    """NumPy calls it safe to round a large integer to a float, and to let a time wrap around."""
    if given.dtype.names is not None and converted.dtype.names is not None:
        for old, new in zip(given.dtype.names, converted.dtype.names):
            _require_unaltered(given[old], converted[new])
        return
    if given.dtype.kind in "iu" and converted.dtype.kind in "fc":
        # One that was rounded up beyond the integers can't be converted back.
        is_within = converted.real < np.float64(np.iinfo(given.dtype).max + 1)
        back = np.where(is_within, converted.real, 0).astype(given.dtype)
    elif given.dtype.kind in "mM" and converted.dtype.kind in "mM":
        back = converted.astype(given.dtype)
    else:
        return
    is_altered = back.astype(np.int64) != given.astype(np.int64)
    if is_altered.any():
        raise ValueError(f"{given[is_altered][0]} does not fit in {converted.dtype}")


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
    elif dtype.kind in "fc":
        with np.errstate(all="ignore"):
            converted = exact.astype(dtype)
        # A plain float that is still finite has only been rounded.
        is_float = np.fromiter((type(value) is float for value in exact.flat), bool, exact.size)
        is_suspect = ~(is_float.reshape(exact.shape) & np.isfinite(converted))
        for value, result in zip(exact[is_suspect], converted[is_suspect]):
            if not _is_nearest(value, result):
                raise ValueError(f"{value!r} does not fit in {dtype}")
    elif dtype.kind in "mM":
        for value in exact.flat:
            is_count = isinstance(value, (int, np.integer)) and type(value) is not np.timedelta64
            if is_count and not -2**63 <= int(value) < 2**63:
                raise OverflowError(f"{value} does not fit in {dtype}")
            if value is not None and not is_count:
                given = np.array([value], dtype.kind + "8")
                if _has_lost_digits(value, given):
                    raise ValueError(f"NumPy would alter {value!r}. Give an array of {dtype}")
                _require_unaltered(given, given.astype(dtype))
    elif dtype.kind == "b":
        for value in exact.flat:
            if value not in (0, 1):
                raise ValueError(f"{value!r} does not fit in {dtype}")
    elif dtype.kind == "V":
        for value in exact.flat:
            if memoryview(value).nbytes != dtype.itemsize:
                raise ValueError(f"{value!r} does not have the size of {dtype}")


def _has_lost_digits(time, converted):
    """NumPy ignores the nanoseconds of pandas' times, and lets a text with many digits wrap."""
    if isinstance(time, (str, bytes)) and converted.dtype.kind == "M":
        return np.array([time], "M8[Y]").tobytes() != converted.astype("M8[Y]").tobytes()
    return bool(getattr(time, "nanosecond", 0) or getattr(time, "nanoseconds", 0))


def _is_nearest(value, result):
    """An integer must stay exact. A fraction such as 0.1 is exact in no float, so it may be
    rounded, but not to infinity.
    """
    if isinstance(value, np.ndarray):
        value = value[()]
    if isinstance(value, (numbers.Integral, np.bool_)):
        return np.isfinite(result) and int(result.real) == int(value)
    if not isinstance(value, numbers.Number) or (value.imag and not np.iscomplexobj(result)):
        return False
    return all(
        (abs(old) == np.inf) == (abs(new) == np.inf)
        for old, new in [(value.real, result.real), (value.imag, result.imag)])


def as_array(values):
    """As np.asarray, which would make floats of a list of integers on both sides of 2**63."""
    _require_unmasked(values)
    array = np.asarray(values)
    has_become_floats = array.dtype.kind == "f" and isinstance(values, (list, tuple))
    if has_become_floats and all(isinstance(value, numbers.Integral) for value in values):
        return items(values, np.dtype(np.uint64))
    return array


def amounts(values, dtype):
    """To be added to counters of this dtype. Integers wrap and floats are rounded, as sums are."""
    _require_unmasked(values)
    array = np.asarray(values) if dtype.kind == "f" else as_array(values)
    if dtype.kind == "f" and array.dtype == object:
        if all(isinstance(value, numbers.Number) and not value.imag for value in array.flat):
            exact, array = array, array.astype(np.float64)
            if (exact[np.isinf(array)] != array[np.isinf(array)]).any():
                raise ValueError(f"an amount does not fit in {dtype}")
    if array.dtype.kind not in ("biuf" if dtype.kind == "f" else "biu") and array.size > 0:
        raise TypeError(f"can't add amounts of {array.dtype} to counters of {dtype}")
    if array.dtype.kind != "f" or array.itemsize <= dtype.itemsize:
        return array.astype(dtype, copy=False)
    with np.errstate(over="ignore"):
        converted = array.astype(dtype)
    if (np.isinf(converted) != np.isinf(array)).any():
        raise ValueError(f"an amount does not fit in {dtype}")
    return converted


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


def keep_views(batches):
    """Copies the views of counters in a list or tuple of batches. Returns a function that gives
    the copy for such a view, and anything else as it is. Other iterables are not read ahead."""
    def place(array):
        return array.__array_interface__["data"][0], array.shape, array.strides, array.dtype

    def is_view(array):
        return isinstance(array, np.ndarray) and not array.flags.owndata

    def parts_of(batch):
        is_pair = isinstance(batch, np.ndarray) and batch.shape[:1] == (2,)
        return batch if is_pair or isinstance(batch, (list, tuple)) else ()

    copies = {}
    for batch in batches if isinstance(batches, (list, tuple)) and _holders_of_parts else ():
        for array in parts_of(batch):
            if is_view(array) and place(array) not in copies and (kept := steady(array)) is not array:
                copies[place(array)] = array, kept  # The view keeps its memory from being reused.

    def as_it_was(array):
        return copies.get(place(array), [array])[-1] if copies and is_view(array) else array

    return as_it_was


class LocalParts:
    """Makes the arrays in `parts` known to steady(), for as long as it lives."""

    def __init__(self):
        self.parts = []
        _holders_of_parts[id(self)] = self


def as_bytes(contiguous):
    return contiguous.reshape(-1).view(np.uint8)
