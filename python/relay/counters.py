"""Counters that are spread over the job: add to any of them from any process, and then finish."""

import copy
import operator
from typing import NamedTuple, NoReturn

import numpy as np

from relay import _arguments, _layout, _native
from relay._containers import Container, Keyed
from relay.errors import MisuseError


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

    def serve(self) -> None:
        """Passes on and applies what has arrived, for a process that computes for long.

        Between phases it only shows life to a pause limit. Raises JobFailed if a phase has failed.
        """
        self._native.serve()

    def begin_and_serve(self) -> None:
        """As serve(), but first begins a phase if none is open, as an update would."""
        self._native.begin_and_serve()

    def progress(self) -> NoReturn:
        """Only says what to write instead."""
        raise MisuseError("progress() is now two calls. Write serve(), which does nothing between "
                          "phases, so that your part keeps the last phase's results. Write "
                          "begin_and_serve() where a process must get updates before it has made "
                          "one")


class _Counters(Container):
    def add(self, keys, amounts=1):
        """Adds amounts[i], or one amount, to the counter of each keys[i]. Raises JobFailed.

        A key may come more than once. This may wait for other processes to take their updates.
        """
        if self._verb != "add":
            raise TypeError(f"this container's operation is {self.operation}. Call update()")
        self._send(keys, self._as_values(amounts), "amounts")

    def update(self, keys, values):
        """As add(), for whichever operation the container has."""
        self._send(keys, self._as_values(values), "values")


class Array(_Counters):
    """`size` counters. Rank r of n holds those at r, r + n, r + 2n and so on.

    `operation` is "add", "min", "max", "or" or "assign". For records it may be a dict with one for
    each field. A value starts at zero, or for "min" and "max" as the number that every other beats.
    A State keeps them, unless `is_scratch`, and its commits record their `name`. The other options
    are those of Conveyor.
    """

    # is_scratch: see include/relay/updates/options.hpp and journal/67-what-a-commit-is.md.
    def __init__(self, updates, size, dtype=np.int64, *, operation="add", is_scratch=False,
                 **options):
        super().__init__(updates, dtype, operation, options, is_scratch=is_scratch,
                         size=operator.index(size))
        updates._local_parts.parts.append(self.local)

    @property
    def local(self):
        """This process's counters themselves. They change only inside its own calls."""
        return _layout.unpadded(np.asarray(self._native.local_values()), self.dtype,
                                self._widths.value)

    @property
    def local_indices(self):
        """The index in the whole array of each counter of `local`."""
        job = self.updates.job
        return np.arange(job.rank, self.size, job.size)


class HashMap(_Counters, Keyed):
    """A counter for each key that has been updated.

    With `key_bits=128`, a key is a row of two 64-bit integers, and with 256 of four. With a
    `key_dtype` such as "S20" it is bytes. `is_erasable` allows erase().
    `buffer_bytes` caps the memory in which counts wait in a phase. The other options are Array's.
    """

    # is_scratch: see include/relay/updates/options.hpp and journal/67-what-a-commit-is.md.
    # is_erasable: see Erasable in include/relay/updates/operations.hpp.
    def __init__(self, updates, dtype=np.int64, *, operation="add", key_bits=64, is_erasable=False,
                 is_scratch=False, buffer_bytes=None, key_dtype=None, **options):
        super().__init__(updates, dtype, operation, options, is_scratch=is_scratch,
                         buffer_bytes=buffer_bytes, key_bits=key_bits, key_dtype=key_dtype,
                         is_erasable=is_erasable)

    def local_entries(self):
        """A copy of this process's Entries, in no particular order. Integer keys are uint64."""
        table = self._native.local_entries()
        return Entries(self._keys_of(table), self._values_of(table))
