"""Steps that all processes take together. Each is an epoch, and raises JobFailed as one does."""

import ast
import functools
from typing import Any

import numpy as np

from relay import _arguments, _native
from relay.errors import MisuseError
from relay.job import Job

_WIDEST = {"b": np.int64, "i": np.int64, "u": np.uint64, "f": np.float64}
_LOW_HALF = 2**32 - 1


class Collectives:
    """Every process makes the same calls in the same order.

    A value is a number or an array, and comes back as a Python number or a new array.
    """

    def __init__(self, job: Job, **options: Any) -> None:
        """Makes a conveyor, and takes the options of one."""
        self._native = _native.Collectives(job._native, _arguments.conveyor_options(**options))

    def barrier(self) -> None:
        """Returns once every process has called it."""
        self._native.barrier()

    def broadcast(self, value: Any, root: int = 0) -> Any:
        """The root's value, which may also be a string or None. The others may give None."""
        return _decode(self._native.broadcast(_encode(value), root))

    def all_gather(self, value: Any) -> list[Any]:
        """Every process's value, by rank. They may be what broadcast() takes, and may differ."""
        return [_decode(encoded) for encoded in self._native.all_gather(_encode(value))]

    def all_reduce(self, value: Any, operation: str = "add") -> Any:
        """Combines all values by "add", "min" or "max", element by element.

        A sum of integers is exact, or raises OverflowError if no array of 64 bits holds it. Only
        one of NumPy's uint64 wraps around.
        """
        if operation not in ("add", "min", "max"):
            raise ValueError(f'give "add", "min" or "max" as the operation, not {operation!r}')
        return self._reduce(value, operation)

    def prefix_sum(self, value: Any) -> Any:
        """The sum over the lower ranks, as all_reduce() makes it. It is zero in rank 0."""
        return self._reduce(value, "prefix_sum")

    def _reduce(self, value: Any, operation: str) -> Any:
        given = _arguments.as_array(value)
        if given.dtype.kind not in _WIDEST or given.dtype.itemsize > 8:
            raise TypeError(f"give integers or floats of at most 64 bits, not {given.dtype}")
        array = given.astype(_WIDEST[given.dtype.kind])
        is_float = array.dtype.kind == "f"
        sign = _native.Sign.either if is_float else _sign_of(value, array)
        if not is_float and operation not in ("min", "max"):
            wraps = hasattr(value, "dtype") and given.dtype.kind == "u" and given.itemsize == 8
            return self._add_integers(array, sign, wraps, operation)
        result, sign = self._native.reduce(array.tobytes(), is_float, sign, str(array.shape),
                                           operation)
        return _value_of(result, array.dtype if is_float else _dtype_of(sign), array.shape)

    def _add_integers(self, array: np.ndarray, own_sign: Any, wraps: bool, operation: str) -> Any:
        def combine(numbers: Any, what: str, how: str) -> tuple[np.ndarray, Any]:
            result, sign = self._native.reduce(np.array(numbers, np.int64).tobytes(), False,
                                               own_sign, what, how)
            return np.frombuffer(result, np.int64), sign

        # Each half has 32 bits to spare.
        flat = array.ravel()
        halves = np.concatenate([flat & _LOW_HALF, flat >> 32]).astype(np.int64)
        sums, sign = combine(np.append(halves, int(wraps)), str(array.shape), operation)
        low, high = np.split(sums[:-1], 2)
        low, high = low & _LOW_HALF, high + (low >> 32)
        facts = [sums[-1], ((high < -2**31) | (high >= 2**31)).any(), (high >> 32).any()]
        if operation == "prefix_sum":
            # Those were of the lower ranks only, and all must decide alike.
            of_all, sign = combine([wraps, *facts[1:]], "ranges", "max")
            facts = list(of_all)
        any_wraps, passes_signed, passes_unsigned = facts
        dtype = _dtype_of(sign)
        if not any_wraps:
            if not array.shape:
                return (int(high[0]) << 32) + int(low[0])
            if passes_signed and sign == _native.Sign.either:
                dtype = np.dtype(np.uint64)
            if passes_unsigned if dtype.kind == "u" else passes_signed:
                raise OverflowError(f"a sum does not fit in {dtype}. Give floats, or an array of "
                                    "uint64 if it may wrap around")
        return _value_of((high << 32 | low).tobytes(), dtype, array.shape)


def _dtype_of(sign: Any) -> np.dtype:
    if sign == _native.Sign.both:
        raise MisuseError("some processes gave signed integers and others unsigned ones, and "
                          "no dtype holds both. Give the same dtype in every process")
    return np.dtype(np.uint64 if sign == _native.Sign.is_unsigned else np.int64)


def _sign_of(value: Any, integers: np.ndarray) -> Any:
    """Python's own integers have no dtype, so small ones take that of the other processes."""
    if integers.dtype.kind == "u":
        return _native.Sign.is_unsigned
    is_signed = hasattr(value, "dtype") or (integers < 0).any()
    return _native.Sign.is_signed if is_signed else _native.Sign.either


def _encode(value: Any) -> bytes:
    if value is None:
        return b""
    array = _arguments.as_array(value)
    if array.dtype.hasobject:
        raise TypeError(f"NumPy can't hold this {type(value).__name__}. Give a number of at most "
                        "64 bits, a string or an array, such as np.frombuffer(data, np.uint8)")
    description = _arguments.without_subclasses(np.lib.format.dtype_to_descr(array.dtype))
    header = repr((description, array.shape))
    return header.encode() + b"\n" + array.tobytes()


def _decode(encoded: bytes) -> Any:
    header, _, contents = encoded.partition(b"\n")
    return _value_of(contents, *_layout_of(header)) if header else None


@functools.lru_cache
def _layout_of(header: bytes) -> tuple[np.dtype, tuple[int, ...]]:
    description, shape = ast.literal_eval(header.decode())
    return np.lib.format.descr_to_dtype(description), shape


def _value_of(contents: bytes, dtype: np.dtype, shape: tuple[int, ...]) -> Any:
    array = np.frombuffer(contents, dtype).reshape(shape)
    if shape:
        return array.copy()
    # A time that Python's own types can't hold would become a bare number, or None.
    is_altered = dtype.kind in "mM" and isinstance(array.item(), (int, type(None)))
    return array[()] if is_altered else array.item()
