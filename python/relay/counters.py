"""Counters that are spread over the job: add to any of them from any process, and then finish."""

import copy
from typing import NamedTuple

import numpy as np

from relay import _arguments, _native
from relay.conveyor import Statistics

# The type that the native half adds each dtype as.
_NATIVE_TYPES = {
    np.dtype(np.int32): "int32",
    np.dtype(np.uint32): "uint32",
    np.dtype(np.int64): "int64",
    np.dtype(np.uint64): "uint64",
    np.dtype(np.float32): "float32",
    np.dtype(np.float64): "float64",
}


class Entries(NamedTuple):
    """values[i] is the counter of keys[i]."""

    keys: np.ndarray
    values: np.ndarray


class Updates:
    """Runs the phases of the counters that are made with it, and keeps those alive.

    Every process makes the same counters in the same order, between phases.
    """

    def __init__(self, job):
        self.job = copy.copy(job)  # It stays with this generation when `job` recovers.
        self._native = _native.Updates(job._native)
        self._local_parts = _arguments.LocalParts()

    def finish(self):
        """Returns once every process's updates have been applied. Raises JobFailed."""
        self._native.finish()

    def progress(self):
        """Passes on and applies what has arrived, for a process that computes for long."""
        self._native.progress()


class _Counters:
    def __init__(self, kind, updates, dtype, is_scratch, options, *extent, buffer_bytes=None):
        self.updates = updates
        self.dtype = np.dtype(dtype)
        if self.dtype not in _NATIVE_TYPES:
            names = ", ".join(map(str, _NATIVE_TYPES))
            raise TypeError(f"counters can't be of dtype {self.dtype}. Use one of {names}")
        native_class = getattr(_native, f"{kind}_{_NATIVE_TYPES[self.dtype]}")
        self._native = native_class(updates._native, _arguments.conveyor_options(**options),
                                    is_scratch, buffer_bytes, *extent)

    def add(self, keys, amounts=1):
        """Adds amounts[i], or one amount, to the counter of each keys[i]. Raises JobFailed.

        A key may come more than once. This may wait for other processes to take their updates.
        """
        keys = _arguments.steady(_as_keys(keys))
        amounts = _arguments.steady(_arguments.amounts(amounts, self.dtype))
        self._native.add(keys, _arguments.one_for_each(amounts, len(keys), "amounts"))

    def owners(self, keys):
        """The rank that holds the counter of each key."""
        return np.asarray(self._native.owners(_as_keys(keys)))

    def statistics(self):
        """Of the conveyor underneath."""
        return Statistics.of(self._native)


class Array(_Counters):
    """`size` counters that start at zero. Rank r of n holds those at r, r + n, r + 2n and so on.

    A State keeps them, unless `is_scratch`. The other options are those of Conveyor.
    """

    # is_scratch: see include/relay/updates/options.hpp and journal/67-what-a-commit-is.md.
    def __init__(self, updates, size, dtype=np.int64, *, is_scratch=False, **options):
        super().__init__("Array", updates, dtype, is_scratch, options, size)
        self.size = size
        updates._local_parts.parts.append(self.local)

    @property
    def local(self):
        """This process's counters themselves. They change only inside its own calls."""
        return np.asarray(self._native.local_values()).view(self.dtype)

    @property
    def local_indices(self):
        """The index in the whole array of each counter of `local`."""
        job = self.updates.job
        return np.arange(job.rank, self.size, job.size)


class HashMap(_Counters):
    """A counter for each 64-bit key that has been added to.

    `buffer_bytes` caps the memory in which counts wait in a phase. The other options are Array's.
    """

    # is_scratch: see include/relay/updates/options.hpp and journal/67-what-a-commit-is.md.
    def __init__(self, updates, dtype=np.int64, *, is_scratch=False, buffer_bytes=None, **options):
        super().__init__("HashMap", updates, dtype, is_scratch, options, buffer_bytes=buffer_bytes)

    def peak_buffer_bytes(self):
        """The most memory that counts have taken in this process while they waited."""
        return self._native.peak_buffer_bytes()

    def reserve(self, keys):
        """Makes room for this process's share of that many distinct keys in the whole job."""
        self._native.reserve(keys)

    def local_entries(self):
        """A copy of this process's Entries, in no particular order. The keys are uint64."""
        keys, values = self._native.local_entries()
        return Entries(np.asarray(keys), np.asarray(values).view(self.dtype))


def _as_keys(keys):
    return np.atleast_1d(_arguments.integers(keys, "keys", widths=(8,)))
