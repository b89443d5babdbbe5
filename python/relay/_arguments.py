"""Turns what callers pass into what the native half takes, and refuses what would lose data."""

import datetime
import hashlib
import numbers
import weakref
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from relay import _native

_NUMBER_KINDS = "biufc"
_NUMBER_TYPES = (int, float, complex, np.bool_, np.number)
_INTEGER_TYPES = (numbers.Integral, np.bool_)
_LISTS = (list, tuple, range)
_TAKEN_AS_THEY_ARE = (numbers.Number, str, bytes, np.generic, range)
_ARRAY_PROTOCOLS = ("__array__", "__array_interface__", "__array_struct__")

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
    """A contiguous array of this dtype. Only plain numbers are ever converted to it."""
    values = _plain(values)
    if isinstance(values, _LISTS):
        return _from_list(values, dtype)
    array = np.asarray(values)
    if array.dtype == dtype:
        return np.asarray(array, order="C")
    if array.dtype.kind not in _NUMBER_KINDS or dtype.kind not in _NUMBER_KINDS:
        raise _not_one_array(f"items of {array.dtype}", dtype)
    converted = array.astype(dtype, order="C", casting="safe")
    if array.dtype.kind in "iu" and dtype.kind in "fc":
        _require_unrounded(array, converted)
    return converted


def _not_one_array(what, dtype):
    return TypeError(f"can't cast {what} to {dtype}. Give the items as one array of that very "
                     "dtype, such as np.array(items, conveyor.dtype.base)")


def _plain(values: Any) -> Any:
    """The same in lists and NumPy's own arrays, which are all that the checks here look into."""
    if isinstance(values, _TAKEN_AS_THEY_ARE):
        return values
    if _is_array(values):
        array = np.asanyarray(values)
        if isinstance(array, np.ma.MaskedArray) and any(np.ma.getmask(array).tobytes()):
            raise ValueError("masked values can't be sent. Leave them out, or use filled()")
        return np.asarray(array)
    if isinstance(values, (list, tuple)):
        is_flat = all(issubclass(kind, _TAKEN_AS_THEY_ARE) for kind in set(map(type, values)))
        return values if is_flat else [_plain(part) for part in values]
    if hasattr(values, "__getitem__"):
        raise TypeError(f"this {type(values).__name__} can't be sent. Give an array, a list, a "
                        "tuple or a range, such as list(values)")
    return values


def _is_array(values: Any) -> bool:
    """Whether NumPy takes it whole, with a dtype of its own, and not member by member."""
    if type(values) in _LISTS:
        return False
    if any(hasattr(values, protocol) for protocol in _ARRAY_PROTOCOLS):
        return True
    try:
        memoryview(values).release()
    except TypeError:
        return False
    return True


def _require_unrounded(integers, converted):
    """NumPy calls it safe to round a large integer to a float."""
    # One that was rounded up beyond the integers can't be converted back.
    is_within = converted.real < np.float64(np.iinfo(integers.dtype).max + 1)
    is_altered = np.where(is_within, converted.real, 0).astype(integers.dtype) != integers
    if is_altered.any():
        raise ValueError(f"{integers[is_altered][0]} does not fit in {converted.dtype}")


def _from_list(values, dtype):
    """NumPy would drop fractions, and before version 2 also the high bits."""
    for kind in set(map(type, values)):
        is_number = issubclass(kind, _NUMBER_TYPES) and kind is not np.timedelta64
        if not is_number or dtype.kind not in _NUMBER_KINDS:
            raise _not_one_array(f"a list of {kind.__name__}", dtype)
    if dtype.kind in "iu":
        limits = np.iinfo(dtype)
        for value in values:
            if not isinstance(value, numbers.Integral):
                raise TypeError(f"can't cast {value!r} to {dtype}")
            if not limits.min <= int(value) <= limits.max:
                raise OverflowError(f"{value} does not fit in {dtype}")
        return np.array(values, dtype)
    with np.errstate(all="ignore"):
        converted = np.array(values, object).astype(dtype)
    for value, result in zip(values, converted):
        if not (value == result if dtype.kind == "b" else _is_nearest(value, result)):
            raise ValueError(f"{value!r} does not fit in {dtype}")
    return converted


def _is_nearest(value, result):
    """An integer must stay exact. A fraction such as 0.1 is exact in no float, so it may be
    rounded, but not to infinity.
    """
    if isinstance(value, _INTEGER_TYPES):
        return np.isfinite(result) and int(result.real) == int(value)
    if value.imag and not np.iscomplexobj(result):
        return False
    return all(
        (abs(old) == np.inf) == (abs(new) == np.inf)
        for old, new in [(value.real, result.real), (value.imag, result.imag)])


def as_array(values):
    """As np.asarray, which would alter some members of a list to give them all one dtype."""
    values = _plain(values)
    array = np.asarray(values)
    is_kept = hasattr(values, "dtype") and not isinstance(values, (bytes, str))
    if is_kept or array.dtype.kind not in "fcSUmMV" or array.size == 0:
        return array
    if array.dtype.kind in "mMV":
        _require_same_parts(values, array)
        return array
    members = _members_of(values)
    if all(issubclass(kind, _INTEGER_TYPES) for kind in set(map(type, members))):
        members = list(map(int, members))
        dtype = np.dtype(np.int64 if min(members) < 0 else np.uint64)
        return items(members, dtype).reshape(array.shape)
    if array.dtype.kind in "fc":
        _require_unrounded_members(members, array)
        return array
    for member, text in zip(members, array.ravel().tolist()):
        if member != text:
            raise TypeError(f"NumPy would make {text!r} of the {type(member).__name__} {member!r}. "
                            "Give texts of one type, and bytes as np.frombuffer(data, np.uint8)")
    return array


def _converts_back(converted: np.ndarray, given: np.ndarray) -> bool:
    # Field by field, since NumPy casts no record to one with a time that has no unit.
    if given.dtype.names:
        return all(_converts_back(converted[name], given[name]) for name in given.dtype.names)
    return np.array_equal(converted.astype(given.dtype), given,
                          equal_nan=given.dtype.kind in "fcmM")


def _require_same_parts(values: Any, converted: np.ndarray) -> None:
    """NumPy gives times the finest of their units, also in records, and a far one wraps round."""
    for index, part in enumerate(values):
        given = as_array(part)
        if given.dtype == converted.dtype:
            continue
        is_alike = given.dtype.kind == converted.dtype.kind
        if not is_alike or not _converts_back(converted[index, ...], given):
            raise ValueError(f"{part!r} does not fit in {converted.dtype}")


def _members_of(values: ArrayLike) -> list[Any]:
    """At every depth, each as it was given."""
    members = np.array(values, object).ravel().tolist()
    if np.ndarray in set(map(type, members)):
        return [member.item() if type(member) is np.ndarray else member for member in members]
    return members


def _require_unrounded_members(members: list[Any], converted: np.ndarray) -> None:
    results = converted.ravel().real
    for index in np.flatnonzero(np.abs(results) >= 2.0**np.finfo(results.dtype).nmant):
        member = members[index]
        if isinstance(member, _INTEGER_TYPES) and not _is_nearest(member, results[index]):
            raise ValueError(f"{member} does not fit in {converted.dtype}")


def floats(values: ArrayLike, dtype: np.dtype) -> np.ndarray:
    """As amounts for such a dtype, except that an integer must stay exact."""
    values = _plain(values)
    converted = amounts(values, dtype)
    array = np.asarray(values) if hasattr(values, "dtype") else None
    if array is None or array.dtype == object:
        _require_unrounded_members(_members_of(values), converted)
    elif array.dtype.kind in "iu":
        _require_unrounded(array, converted)
    return converted


def amounts(values, dtype):
    """To be added to counters of this dtype. Integers wrap and floats are rounded, as sums are."""
    values = _plain(values)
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
        advice = ". For texts, make a map with key_dtype" if array.dtype.kind in "SU" else ""
        raise TypeError(f"{what} must be integers, not {array.dtype}{advice}")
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
    return array.copy() if _is_view_of_counters(array) else array


def unshared(values):
    """For a stream, whose loop may add to counters long before it fetches this batch."""
    if not isinstance(values, _LISTS) and _is_view_of_counters(np.asarray(values)):
        raise ValueError("a stream can't send a view of counters, since they may change meanwhile. "
                         "Take counters.local.copy() before the stream, and send that")
    return values


def _is_view_of_counters(array):
    if array.flags.owndata:
        return False
    holders = [reference() for reference in _holders_of_parts.valuerefs()]
    parts = [part for holder in holders if holder is not None for part in holder.parts]
    return any(np.may_share_memory(array, part) for part in parts)


class LocalParts:
    """Makes the arrays in `parts` known as counters, for as long as it lives."""

    def __init__(self):
        self.parts = []
        _holders_of_parts[id(self)] = self


def without_subclasses(description: Any) -> Any:
    """For the repr() of fields' names: that of an np.str_ is not a str's, since NumPy 2."""
    if type(description) in (list, tuple):
        return type(description)(map(without_subclasses, description))
    return str.__str__(description) if isinstance(description, str) else description


def as_bytes(contiguous):
    return contiguous.reshape(-1).view(np.uint8)
