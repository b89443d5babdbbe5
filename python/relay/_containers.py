"""What arrays, hash maps and lists have in common."""

from typing import Any, Optional

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from relay import _arguments, _native  # type: ignore[attr-defined]
from relay.conveyor import Statistics

_DTYPES = [np.dtype(name) for name in ("int32", "uint32", "int64", "uint64", "float32", "float64")]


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
    """`size` is an array's, and None for a hash map. `options` are those of Conveyor."""

    OPERATIONS: tuple[str, ...] = ()

    def __init__(self, updates: Any, dtype: DTypeLike, operation: str, options: dict[str, Any], *,
                 is_scratch: bool, size: Optional[int] = None, buffer_bytes: Optional[int] = None,
                 key_bits: int = 64, is_erasable: bool = False) -> None:
        self.updates = updates
        self.dtype = np.dtype(dtype)
        self.operation = operation
        self.size = size
        self.key_bits = key_bits
        self.is_erasable = is_erasable
        if self.dtype not in _DTYPES:
            names = ", ".join(map(str, _DTYPES))
            raise TypeError(f"a container can't be of dtype {self.dtype}. Use one of {names}")
        if operation not in self.OPERATIONS:
            names = ", ".join(self.OPERATIONS)
            raise ValueError(f"there is no operation {operation!r}. Use one of {names}")
        if key_bits not in (64, 128):
            raise ValueError(f"key_bits must be 64 or 128, not {key_bits!r}")
        self._native = _native.Container(
            updates._native, _arguments.conveyor_options(**options), is_scratch, buffer_bytes,
            self.dtype.kind, self.dtype.itemsize, size, key_bits == 128, operation, is_erasable)

    def owners(self, keys: ArrayLike) -> np.ndarray:
        """The rank that holds each key."""
        return view(self._native.owners(self._as_keys(keys)), np.int32)

    def statistics(self) -> Statistics:
        """Of the conveyor underneath."""
        return Statistics.of(self._native)

    def peak_buffer_bytes(self) -> int:
        """The most memory that counts or appends have taken in this process while they waited."""
        return self._native.peak_buffer_bytes()

    def _send(self, keys: ArrayLike, values: np.ndarray, what: str) -> None:
        column = _arguments.steady(self._as_keys(keys))
        values = _arguments.one_for_each(_arguments.steady(values), len(column), what)
        self._native.update(column, values)

    def _as_values(self, values: ArrayLike) -> np.ndarray:
        return exact_values(values, self.dtype)

    def _as_keys(self, keys: ArrayLike) -> np.ndarray:
        words = _arguments.integers(keys, "keys", widths=(8,))
        if self.key_bits == 64:
            if words.ndim > 1:
                raise ValueError("give the keys as an array of one dimension. For rows of two "
                                 "integers, make a map with key_bits=128")
            return np.atleast_1d(words)
        if words.shape[1:] != (2,) and words.shape != (0,):
            raise ValueError(f"give 128-bit keys as an array of shape (n, 2), not {words.shape}")
        return np.ascontiguousarray(words).reshape(-1).view("V16")

    def _keys_of(self, table: Any) -> np.ndarray:
        words = view(table.keys, np.uint64)
        return words if self.key_bits == 64 else words.reshape(-1, 2)


class Keyed(Container):
    """The calls that only a hash map has."""

    def reserve(self, keys: int) -> None:
        """Makes room for this process's share of that many distinct keys in the whole job."""
        self._native.reserve(keys)

    def erase(self, keys: ArrayLike) -> None:
        """Has each key's owner erase it, in order with this process's updates. Raises JobFailed."""
        if not self.is_erasable:
            raise TypeError("erase() needs a map that was made with is_erasable=True. Any map has "
                            "erase_local() for this process's own keys")
        self._native.erase(_arguments.steady(self._as_keys(keys)))

    def erase_local(self, keys: ArrayLike) -> int:
        """Erases those of the keys that this process has, at once, and returns how many."""
        return self._native.erase_local(self._as_keys(keys))

    def clear_local(self) -> None:
        """Erases all of this process's entries, and frees their memory."""
        self._native.clear_local()
