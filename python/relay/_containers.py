"""What arrays, hash maps and lists have in common."""

from typing import Any, Optional

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from relay import _arguments, _layout, _native  # type: ignore[attr-defined]
from relay.conveyor import Statistics
from relay.errors import MisuseError


def view(elements: Any, dtype: DTypeLike) -> np.ndarray:
    """An array of the native half's, without a copy."""
    return np.asarray(elements).view(dtype)


def exact_values(values: ArrayLike, dtype: np.dtype) -> np.ndarray:
    """As amounts, except that an integer neither wraps around nor is rounded."""
    if dtype.kind == "f":
        return _arguments.floats(values, dtype)
    array = _arguments.as_array(values)
    if array.size > 0:
        if array.dtype.kind not in "biu":
            raise TypeError(f"can't put values of {array.dtype} in a container of {dtype}")
        if not np.can_cast(array.dtype, dtype):
            _arguments.items([int(array.min()), int(array.max())], dtype)
    return _arguments.amounts(array, dtype)


class Container:
    """`size` is an array's, and None for a hash map. `options` are `name` and Conveyor's."""

    HAS_LISTS = False

    def __init__(self, updates: Any, dtype: DTypeLike, operation: _layout.Operation,
                 options: dict[str, Any], *, is_scratch: bool, size: Optional[int] = None,
                 buffer_bytes: Optional[int] = None, key_bits: int = 64,
                 key_dtype: Optional[DTypeLike] = None, is_erasable: bool = False) -> None:
        self.updates = updates
        self.dtype = np.dtype(dtype)
        self.operation = operation
        self.size = size
        self.key_bits = key_bits
        self.key_dtype = None if key_dtype is None else np.dtype(key_dtype)
        self._key = _type_of_keys(key_bits, self.key_dtype)
        # Only integers have the narrowest keys.
        key_bytes = max(self._key.itemsize, 8 if key_dtype is None else 16)
        self._widths = _layout.widths_for(key_bytes, self.dtype, is_keyed=size is None,
                                          has_lists=self.HAS_LISTS)
        fields = [] if self.HAS_LISTS else _layout.checked_fields(self.dtype, operation)
        verbs = [field.operation for field in fields] or ["append"]
        # One word, if it is the same for all fields.
        self._verb = verbs[0] if len(set(verbs)) == 1 else ",".join(verbs)
        has_numbers = self.dtype in _layout.NUMBERS and key_bytes <= 16
        # A map of numbers that does not add carries the flag of an erasure with each update.
        if self._verb == "or" and self.dtype.itemsize == 8 and not is_erasable:
            has_numbers = False
        if has_numbers:
            self._widths, fields = _layout.Widths(key_bytes, self.dtype.itemsize), []
        if self.HAS_LISTS:
            is_erasable = is_erasable and self._widths.key <= 16 and self._widths.value <= 8
        elif is_erasable and not has_numbers:
            raise ValueError("is_erasable needs keys of up to 16 bytes, and values that are "
                             "numbers of 32 or 64 bits. Any map has erase_local()")
        self.is_erasable = is_erasable
        name = options.pop("name", "")
        self._native = _native.Container(
            updates._native, _arguments.conveyor_options(**options), is_scratch, buffer_bytes,
            self.dtype.kind, self._widths.value, size, self._widths.key, self._verb, is_erasable,
            "" if has_numbers and key_dtype is None else self._description(), fields, name)

    def owners(self, keys: ArrayLike) -> np.ndarray:
        """The rank that holds each key."""
        return view(self._native.owners(self._as_keys(keys)), np.int32)

    def statistics(self) -> Statistics:
        """Of the conveyor underneath."""
        return Statistics.of(self._native)

    def peak_buffer_bytes(self) -> int:
        """The most memory that counts or appends have taken in this process while they waited."""
        return self._native.peak_buffer_bytes()

    def _description(self) -> str:
        value = _layout.description_of(self.dtype, self._widths.value)
        value = f"list<{value}>" if self.HAS_LISTS else value
        if self.size is not None:
            return f"an array of {self.size} {value}"
        return f"a map from {_layout.description_of(self._key, self._widths.key)} to {value}"

    def _send(self, keys: ArrayLike, values: np.ndarray, what: str) -> None:
        column = self._keys_to_send(keys)
        values = _arguments.one_for_each(_arguments.steady(values), len(column), what)
        self._native.update(column, values)

    def _keys_to_send(self, keys: ArrayLike) -> np.ndarray:
        """All are checked before any is sent, so that none of a bad batch counts."""
        column = _arguments.steady(self._as_keys(keys))
        if self.size is not None and len(column) > 0:
            indices = column.view(np.uint64)
            if int(indices.max()) >= self.size:
                raise MisuseError(f"rank {self.updates.job.rank} used index "
                                  f"{column[indices.argmax()]} of an array of {self.size}")
        return column

    def _as_values(self, values: ArrayLike) -> np.ndarray:
        number = self.dtype.base
        if number.kind in "iuf":
            convert = _arguments.amounts if self._verb == "add" else exact_values
            array = convert(values, number)
        else:
            array = _arguments.items(values, number)
        return array if self.dtype in _layout.NUMBERS else _layout.as_rows(array, self.dtype)

    def _as_keys(self, keys: ArrayLike) -> np.ndarray:
        if self.key_dtype is not None:
            return _bytes_keys(keys, self.key_dtype)
        words = _arguments.integers(keys, "keys", widths=(8,))
        if self.key_bits == 64:
            if words.ndim > 1:
                raise ValueError("give the keys as an array of one dimension. For rows of two "
                                 "integers, make a map with key_bits=128")
            return np.atleast_1d(words)
        if words.shape[1:] != self._key.shape and words.shape != (0,):
            raise ValueError(f"give {self.key_bits}-bit keys as an array of shape "
                             f"(n, {self.key_bits // 64}), not {words.shape}")
        return np.ascontiguousarray(words).reshape(-1).view(f"V{self._key.itemsize}")

    def _keys_of(self, table: Any) -> np.ndarray:
        return _compact(table.keys, self._key, self._widths.key)

    def _values_of(self, table: Any) -> np.ndarray:
        return _compact(table.values, self.dtype, self._widths.value)


def _compact(elements: Any, dtype: np.dtype, width: int) -> np.ndarray:
    return np.ascontiguousarray(_layout.unpadded(np.asarray(elements), dtype, width))


def _type_of_keys(key_bits: int, key_dtype: Optional[np.dtype]) -> np.dtype:
    if key_bits not in (64, 128, 256):
        raise ValueError(f"key_bits must be 64, 128 or 256, not {key_bits!r}")
    if key_dtype is None:
        return np.dtype("u8" if key_bits == 64 else f"({key_bits // 64},)u8")
    if key_bits != 64:
        raise ValueError("give key_bits or key_dtype, and not both")
    is_bytes = key_dtype.kind in "SV" and not key_dtype.names and not key_dtype.subdtype
    if not is_bytes or not 1 <= key_dtype.itemsize <= 32:
        raise TypeError(f"key_dtype must be 1 to 32 bytes, such as 'S20' or 'V32', not {key_dtype}")
    return key_dtype


def _bytes_keys(keys: ArrayLike, dtype: np.dtype) -> np.ndarray:
    """Shorter texts stay as they are, since the native half fills them up."""
    array = np.atleast_1d(_arguments.as_array(keys))
    if array.ndim > 1:
        raise ValueError("give the keys as an array of one dimension")
    if array.size == 0:
        return np.empty(0, f"V{dtype.itemsize}")
    if array.dtype.kind == "U" and dtype.kind == "S":
        array = np.char.encode(array, "utf-8")
    if array.dtype != dtype and (array.dtype.kind, dtype.kind) != ("S", "S"):
        raise TypeError(f"keys must be of {dtype}, not {array.dtype}")
    if array.itemsize > dtype.itemsize:
        shortened = array.astype(dtype)
        if (shortened != array).any():
            raise ValueError(f"the key {array[shortened != array][0]!r} does not fit in {dtype}")
        array = shortened
    return array.view(f"V{array.itemsize}")


class Keyed(Container):
    """The calls that only a hash map has."""

    def reserve(self, keys: int) -> None:
        """Makes room for this process's share of that many distinct keys in the whole job."""
        self._native.reserve(keys)

    def erase(self, keys: ArrayLike) -> None:
        """Has each key's owner erase it, in order with this process's updates. Raises JobFailed."""
        if not self.is_erasable:
            raise TypeError("erase() needs a map that was made with is_erasable=True, or lists "
                            "with keys of up to 16 bytes and elements of up to 8. Any map has "
                            "erase_local() for this process's own keys")
        self._native.erase(self._keys_to_send(keys))

    def erase_local(self, keys: ArrayLike) -> int:
        """Erases those of the keys that this process has, at once, and returns how many."""
        return self._native.erase_local(self._as_keys(keys))

    def clear_local(self) -> None:
        """Erases all of this process's entries, and frees their memory."""
        self._native.clear_local()
