"""Steps that all processes take together. Each is an epoch, and raises JobFailed as one does."""

import ast
import functools
from typing import Any

import numpy as np

from relay import _arguments, _native
from relay.errors import MisuseError
from relay.job import Job

_WIDEST = {"b": np.int64, "i": np.int64, "u": np.uint64, "f": np.float64}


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
        """Combines all values by "add", "min" or "max", element by element, in 64 bits."""
        if operation not in ("add", "min", "max"):
            raise ValueError(f'give "add", "min" or "max" as the operation, not {operation!r}')
        return self._reduce(value, operation)

    def prefix_sum(self, value: Any) -> Any:
        """The sum over the lower ranks, in 64 bits. It is zero in rank 0."""
        return self._reduce(value, "prefix_sum")

    def _reduce(self, value: Any, operation: str) -> Any:
        array = _arguments.as_array(value)
        if array.dtype.kind not in _WIDEST or array.dtype.itemsize > 8:
            raise TypeError(f"give integers or floats of at most 64 bits, not {array.dtype}")
        dtype = np.dtype(_WIDEST[array.dtype.kind])
        is_float = dtype.kind == "f"
        sign = _native.Sign.either if is_float else _sign_of(value, array)
        result, sign = self._native.reduce(array.astype(dtype).tobytes(), is_float, sign,
                                           str(array.shape), operation)
        if operation == "prefix_sum" and not is_float:
            # That was the sign of the lower ranks only.
            _, sign = self._native.reduce(b"", False, _sign_of(value, array), "signs", "add")
        if sign == _native.Sign.both:
            raise MisuseError("some processes gave signed integers and others unsigned ones, and "
                              "no dtype holds both. Give the same dtype in every process")
        if sign == _native.Sign.is_unsigned:
            dtype = np.dtype(np.uint64)
        return _value_of(result, dtype, array.shape)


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
