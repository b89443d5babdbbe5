"""A conveyor carries items of one NumPy dtype from any process to any process, in bulk."""

import copy
import inspect
from typing import NamedTuple

import numpy as np

from relay import _arguments, _native
from relay.errors import JobFailed, MisuseError
from relay.job import is_lack, is_own_trouble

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

    def copy(self) -> "_Batch":
        # One rank for all items stays one number.
        distinct = self.targets[:1] if self.targets.strides == (0,) else self.targets
        return _Batch(np.broadcast_to(distinct.copy(), self.targets.shape), self.item_bytes.copy())


def _layout_of(dtype: np.dtype) -> tuple[object, ...]:
    """The same for equal dtypes, however they were spelled."""
    base = dtype.base
    fields = sorted((field[1], _arguments.without_subclasses(name), _layout_of(field[0]))
                    for name, field in (base.fields or {}).items() if name in (base.names or ()))
    return base.str, dtype.shape, fields


def _room_for(count, dtype):
    return Arrivals(np.empty(count, dtype), np.empty(count, np.int32))


def _slice(arrivals, start, stop=None):
    return Arrivals(arrivals.items[start:stop], arrivals.senders[start:stop])


class _Collection:
    """All the arrivals of an epoch, which are pulled straight into the arrays that are returned."""

    def __init__(self, dtype, expected):
        self.count = 0
        self._dtype = dtype
        # Pages that are never written cost nothing.
        self._room = _room_for(expected + expected // 8 + 16, dtype)

    def free_room(self):
        if self.count == len(self._room.senders):
            self._move_to(2 * self.count)
        return _slice(self._room, self.count)

    def arrivals(self):
        # A slice keeps all of the room alive.
        if self.count < len(self._room.senders) // 2:
            self._move_to(self.count)
        return _slice(self._room, 0, self.count)

    def _move_to(self, size):
        room = _room_for(size, self._dtype)
        for old, new in zip(self._room, room):
            _arguments.as_bytes(new[:self.count])[:] = _arguments.as_bytes(old[:self.count])
        self._room = room


class _Stream:
    """An epoch's arrivals. The end of the `with` block shows that the program has stopped reading,
    whatever still refers to the stream.
    """

    def __init__(self, epoch, give_up):
        self._epoch = epoch
        self._give_up = give_up
        self._is_entered = False
        self._refusal = None

    def __enter__(self):
        if self._is_entered:
            raise MisuseError("a stream has one epoch, and so one block. Call conveyor.stream() "
                              "again for the next")
        self._is_entered = True
        return self

    def __exit__(self, _kind, cause, _traceback):
        if inspect.getgeneratorstate(self._epoch) != inspect.GEN_CLOSED:
            self._give_up(cause or GeneratorExit())
            self._refusal = MisuseError("this stream can't go on, since its block was left early")
            self._epoch.close()

    def __iter__(self):
        return self

    def __next__(self):
        if not self._is_entered:
            raise MisuseError("read a stream inside a block: `with conveyor.stream(batches) as "
                              "arrivals:`, and in it `for items, senders in arrivals:`")
        if self._refusal is not None:
            raise copy.copy(self._refusal)
        try:
            return next(self._epoch)
        except StopIteration:
            raise
        except BaseException as cause:
            self._refuse_after(cause)
            raise

    def _refuse_after(self, cause):
        """A generator that has raised would just end, as if its epoch were done."""
        if isinstance(cause, JobFailed):
            self._refusal = JobFailed(*cause.args)  # Without the traceback, which holds the stream.
        elif self._refusal is None and not self._epoch.gi_running:  # If it is, in another thread.
            self._refusal = MisuseError(f"this stream can't go on, since it has raised {cause!r}")


class Conveyor:
    """Every process makes its conveyors in the same order, with the same dtype and options.

    The options are memory_bytes, hops, max_nap (in seconds), packing, fabric and label, as in C++.
    A label may be a string. The processes compare their dtypes too, unless it is a number: that is
    the whole label, as a process in C or C++ has it.
    """

    def __init__(self, job, dtype, **options):
        self.job = copy.copy(job)  # It stays with this generation when `job` recovers.
        self.dtype = np.dtype(dtype)
        if self.dtype.hasobject or self.dtype.itemsize == 0:
            raise TypeError(f"items travel as bytes, so they can't be of dtype {self.dtype}. "
                            "Use one of a fixed size, without Python objects")
        self._batch_items = max(1, _BATCH_BYTES // self.dtype.itemsize)
        self._stood_still = False
        if isinstance(label := options.get("label", ""), str):
            options["label"] = ascii((str(label), _layout_of(self.dtype)))
        self._native = _native.Conveyor(job._native, self.dtype.itemsize,
                                        _arguments.conveyor_options(**options))

    def exchange(self, targets, items):
        """Runs a whole epoch that sends items[i] to targets[i], and returns all the Arrivals."""
        batch = self._batch(targets, items)
        collection = _Collection(self.dtype, expected=len(batch.targets))
        caller = _native.CallerKind.awaits_the_end
        for part in self._run_epoch([batch], collection.free_room, caller):
            collection.count += len(part.senders)
        return collection.arrivals()

    def stream(self, batches):
        """Runs a whole epoch that sends each (targets, items) of `batches`, and yields Arrivals.

            with conveyor.stream(batches) as arrivals:
                for items, senders in arrivals: ...

        A batch is fetched and copied when the one before has been accepted. Its arrays may then be
        reused. They must not be views of counters, which may have changed by that time. Once the
        loop ends, every process has dealt with all its arrivals. Leaving the block before that
        fails the job. Raises JobFailed.
        """
        batches = (self._batch(_arguments.unshared(targets), _arguments.unshared(items)).copy()
                   for targets, items in batches)
        epoch = self._run_epoch(batches, lambda: _room_for(self._batch_items, self.dtype),
                                _native.CallerKind.awaits_items)
        return _Stream(epoch, self._give_up)

    # until_quiet: see Ending in include/relay/base/outcome.hpp, and journal/04-endgame.md.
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
        room = _room_for(self._batch_items if max_items is None else max_items, self.dtype)
        count = self._native.pull(_arguments.as_bytes(room.items), room.senders)
        return _slice(room, 0, count)

    def advance(self, no_more_pushes):
        """Moves items along, and returns True until the epoch is done. Raises JobFailed."""
        return self._native.advance(bool(no_more_pushes))

    def statistics(self):
        return Statistics.of(self._native)

    def _run_epoch(self, batches, next_room, caller):
        _keep_freed_batches()
        self.begin()
        try:
            for batch in batches:
                next_item = 0
                while next_item < len(batch.targets):
                    progress = yield from self._drive(batch, next_item, next_room(), caller)
                    next_item = progress.next
            closing = self._batch(0, np.empty(0, self.dtype))
            while (yield from self._drive(closing, 0, next_room(), caller)).is_working:
                pass
        except BaseException as cause:
            # The others would wait for ever. If the job has failed already, this changes nothing.
            self._give_up(cause)
            raise

    def _give_up(self, cause):
        has_raised = not isinstance(cause, GeneratorExit)
        how = f"raised {cause!r}" if has_raised else "left its loop early"
        if is_own_trouble(cause):
            self.job._native.note_own_trouble(is_lack(cause))
        self.job._native.give_up(f"gave up an epoch: it {how}", has_raised)

    def _drive(self, batch, next_item, room, caller):
        # The look is dear, and only a wait of many calls can be taken for a deadlock.
        if self._stood_still and _native.may_be_entered_otherwise():
            caller = _native.CallerKind.has_other_threads
        progress = self._native.drive(*batch, next_item, _arguments.as_bytes(room.items),
                                      room.senders, caller)
        has_moved = progress.next > next_item or progress.pulled > 0
        self._stood_still = progress.is_working and not has_moved
        if progress.pulled > 0:
            yield _slice(room, 0, progress.pulled)
        return progress

    def _batch(self, targets, items):
        items = _arguments.items(items, self.dtype.base)
        if items.ndim == 0 or (items.shape[1:] != self.dtype.shape and len(items) > 0):
            raise ValueError(f"an array of shape {items.shape} is not a row of {self.dtype} items")
        targets = _arguments.integers(targets, "targets", widths=(4, 8))
        return _Batch(_arguments.one_for_each(targets, len(items), "targets"),
                      _arguments.as_bytes(items))
