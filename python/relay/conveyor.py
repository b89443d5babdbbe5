"""A conveyor carries items of one NumPy dtype from any process to any process, in bulk."""

import copy
from typing import NamedTuple

import numpy as np

from relay import _arguments, _native

# With its senders, such a batch fits in a core's own cache.
_BATCH_BYTES = 512 * 1024


def _keep_freed_batches():
    """Stops glibc from returning each batch's memory to the kernel, to be faulted in again.

    It keeps up to twice the largest block that has been freed. This one is never touched.
    """
    np.empty(16 * _BATCH_BYTES, np.uint8)


class Arrivals(NamedTuple):
    """items[i] came from rank senders[i]. Those of one sender are in the order pushed."""

    items: np.ndarray
    senders: np.ndarray


class Statistics(NamedTuple):
    """What this process's end of a conveyor has done, over all its epochs."""

    epochs_done: int
    pushed: int
    refused: int
    pulled: int
    forwarded: int
    frames_sent: int
    wire_bytes: int
    naps: int
    hops: int
    neighbours: int
    memory_bound_bytes: int

    @classmethod
    def of(cls, native):
        statistics = native.statistics()
        return cls(*(getattr(statistics, field) for field in cls._fields))


class _Batch(NamedTuple):
    targets: np.ndarray
    item_bytes: np.ndarray


class Conveyor:
    """Every process makes its conveyors in the same order, with the same dtype and options.

    The options are memory_bytes, hops, max_nap (in seconds), packing and fabric, as in C++.
    """

    def __init__(self, job, dtype, **options):
        self.job = copy.copy(job)  # It stays with this generation when `job` recovers.
        self.dtype = np.dtype(dtype)
        if self.dtype.hasobject or self.dtype.itemsize == 0:
            raise TypeError(f"items travel as bytes, so they can't be of dtype {self.dtype}. "
                            "Use one of a fixed size, without Python objects")
        self._batch_items = max(1, _BATCH_BYTES // self.dtype.itemsize)
        self._native = _native.Conveyor(job._native, self.dtype.itemsize,
                                        _arguments.conveyor_options(**options))

    def exchange(self, targets, items):
        """Runs a whole epoch that sends items[i] to targets[i], and returns all the Arrivals."""
        parts = [self._room_for(0)]
        # Copies, because a small part would keep all of its room alive.
        parts += (Arrivals(part.items.copy(), part.senders.copy())
                  for part in self._run_epoch([self._batch(targets, items)]))
        return Arrivals(np.concatenate([part.items for part in parts], dtype=self.dtype.base),
                        np.concatenate([part.senders for part in parts]))

    def stream(self, batches):
        """Runs a whole epoch that sends each (targets, items) of `batches`, and yields Arrivals.

        A batch is fetched when the one before has been accepted, so its arrays may be reused.
        Once the loop over this ends, every process has dealt with all its arrivals. Leaving the
        loop early fails the job. Raises JobFailed.
        """
        return self._run_epoch(self._batch(targets, items) for targets, items in batches)

    def begin(self, *, until_quiet=False):
        """Starts an epoch for a loop of your own. With until_quiet, a pull may cause pushes."""
        self._native.begin(until_quiet)

    def push(self, targets, items):
        """Pushes items until one is refused, and returns how many were accepted. Never waits.

        `targets` is a rank for each item, or one rank for all.
        """
        return self._native.push(*self._batch(targets, items))

    def pull(self, max_items=None):
        """The Arrivals so far, which may be none. Never waits."""
        room = self._room_for(self._batch_items if max_items is None else max_items)
        count = self._native.pull(_arguments.as_bytes(room.items), room.senders)
        return Arrivals(room.items[:count], room.senders[:count])

    def advance(self, no_more_pushes):
        """Moves items along, and returns True until the epoch is done. Raises JobFailed."""
        return self._native.advance(bool(no_more_pushes))

    def statistics(self):
        return Statistics.of(self._native)

    def _run_epoch(self, batches):
        _keep_freed_batches()
        self.begin()
        try:
            for batch in batches:
                next_item = 0
                while next_item < len(batch.targets):
                    progress = yield from self._drive(batch, next_item)
                    next_item = progress.next
            closing = self._batch(0, self._room_for(0).items)
            while (yield from self._drive(closing, 0)).is_working:
                pass
        except BaseException as cause:
            # The others would wait for ever. If the job has failed already, this changes nothing.
            self.job._native.give_up_at_next_call(self._describe_giving_up(cause))
            raise

    def _describe_giving_up(self, cause):
        how = "left its loop early" if isinstance(cause, GeneratorExit) else f"raised {cause!r}"
        rank = self.job.rank
        return f"rank {rank} (on {self.job.host_of(rank)}) gave up an epoch: it {how}"

    def _drive(self, batch, next_item):
        room = self._room_for(self._batch_items)
        progress = self._native.drive(*batch, next_item, _arguments.as_bytes(room.items),
                                      room.senders)
        if progress.pulled > 0:
            yield Arrivals(room.items[:progress.pulled], room.senders[:progress.pulled])
        return progress

    def _room_for(self, count):
        return Arrivals(np.empty(count, self.dtype), np.empty(count, np.int32))

    def _batch(self, targets, items):
        items = _arguments.items(items, self.dtype.base)
        if items.ndim == 0 or (items.shape[1:] != self.dtype.shape and len(items) > 0):
            raise ValueError(f"an array of shape {items.shape} is not a row of {self.dtype} items")
        targets = _arguments.integers(targets, "targets", widths=(4, 8))
        return _Batch(_arguments.one_for_each(targets, len(items), "targets"),
                      _arguments.as_bytes(items))
