"""Counters that outlive a loss: commit them after a phase, and restore them after a regroup."""

import contextlib
import functools
import hashlib
import json
import math
import numbers
import operator
import os
import weakref
from typing import Any, Callable, Iterator, Optional, Sequence, Union

import numpy as np

from relay import _arguments, _native
from relay._containers import Container
from relay._slice_rules import require_no_outer_assignment
from relay.errors import JobFailed, MisuseError
from relay.job import is_lack, is_own_trouble

# The only key of a JSON object that stands for a tuple, or for a dict with other keys than strings.
_TUPLE = "\0tuple"
_PAIRS = "\0pairs"
# NumPy's two come back as a float and a str. Other subclasses, such as enums, would lose more.
_NUMBERS = (bool, int, float, np.float64)
_TEXTS = (str, np.str_)


class Checkpoints:
    """Holds the commits. Make it outside the function that Job.run_with_recovery() retries.

    `copies` is on how many other nodes a commit is held: by default RELAY_COPIES, or else 2.
    Commits are also written to a `directory`, which all processes must share. A new job goes on
    from them only with `resume`: True, the least number of phases that must be there, or "any",
    which may also start afresh and needs a name. By default RELAY_RESUME counts, or else False.

    A `name`, such as a sample's, says whose commits these are. A job with several must name them
    all. `subfolder` keeps commits from before there was a name: ".", or "checkpoints-2" for the
    second. With `may_start_afresh`, a commit that is gone is no error, and the phases start again.
    A resumable phase commits its finished slices every `commit_interval` seconds: by default
    RELAY_COMMIT_INTERVAL_S, or else as often as pays. A host with notice waits `notice_wait`
    seconds for a commit: by default RELAY_NOTICE_WAIT_S, or else 15. The other options are those of
    Conveyor.
    """

    # directory and may_start_afresh are off by default: see include/relay/state/checkpoints.hpp,
    # and journal/68-when-a-commit-counts.md. For resume, see
    # journal/1700-going-on-only-when-told.md.
    def __init__(self, *, copies=None, directory=None, may_start_afresh=False, name="",
                 resume=None, subfolder="", commit_interval=None, notice_wait=None, **options):
        path = b"" if directory is None else os.fsencode(directory)
        # Its States that are in a body of phases().
        self._in_body: weakref.WeakSet = weakref.WeakSet()
        self._native = _native.Checkpoints(copies, path, may_start_afresh, os.fsencode(name),
                                           _as_resume(resume), os.fsencode(subfolder),
                                           _arguments.duration(commit_interval),
                                           _arguments.duration(notice_wait),
                                           _arguments.conveyor_options(**options))

    def set_weight(self, weight: int) -> None:
        """From the next restore on, this process's share of the hash maps' keys is in proportion to
        this. It is 100 until then, and may be 1 to 10,000.
        """
        self._native.set_weight(weight)


def _as_resume(resume: Union[None, bool, int, str]) -> Any:
    if resume is None:
        return None
    if resume is False:
        return _native.Resume.never()
    if resume == "any":
        return _native.Resume.any()
    if isinstance(resume, numbers.Integral) and 1 <= resume < 2**64:
        return _native.Resume.at_least(int(resume))
    raise ValueError('resume must be True, False, a number of phases from 1 on, or "any", not '
                     f"{resume!r}")


class State:
    """Keeps the counters of `updates` that are not scratch, and the dict `values`.

    `values` starts as a copy of the keywords given here, and must be equal in all processes. It
    may hold numbers, strings, None, and plain lists, tuples and dicts; all else raises TypeError. A
    restore refills it, and the lists and dicts in it, in place. Every process makes the same calls,
    and each may raise JobFailed.
    """

    def __init__(self, checkpoints, updates, /, **values):
        # A copy, since a retry must start from the same values. They are watched for changes.
        self._keywords = {name: (value, _unordered(value, f"values[{name!r}]"))
                          for name, value in values.items()}
        # Sorted, so that all processes see one order before the restore, and make counters alike.
        self.values = {name: _decode(text) for name, (_, text) in sorted(self._keywords.items())}
        self._native = _native.State(checkpoints._native, updates._native)
        self._job = updates.job
        self._updates = updates._native
        self._was_restored = False
        self._generation = updates.job.generation
        self._in_body = checkpoints._in_body

    @property
    def phase(self):
        """The number of the phase that comes next, which is how many have been committed."""
        return self._native.phase()

    def restore(self):
        """Brings all back as of the last commit, if there is one. Make the counters first."""
        self._report_a_left_body()
        saved = _decode(self._native.restore(*self._encoded_values()))
        self.values = _refill(self.values, saved)
        self._was_restored = True

    def keep_new_containers(self) -> None:
        """Keeps the containers that have been made since the restore too, and fills those that the
        last commit has. Every attempt must make the same ones in the same order.
        """
        self._report_a_left_body()
        self._native.keep_new_containers(*self._encoded_values())

    def commit(self):
        """Finishes the phase, and saves all."""
        self._report_a_left_body()
        self._native.commit(*self._encoded_values())

    def run_resumable(self, containers: Union[Container, Sequence[Container]], slices: int,
                      make: Callable[..., object], *, phase: Optional[int] = None,
                      rounds: Optional[int] = None) -> None:
        """Restores if need be. Then runs that `phase` and commits it, unless it is committed.
        After a loss, it makes only the unfinished slices.

        For each slice, one process calls make(slice, add). That calls add(keys, amounts=1), which
        updates the container or appends to its lists, and uses the job in no other way. For a list
        of containers, make gets one such function for each. An exception from it aborts the job,
        but Ctrl-C, sys.exit() and MemoryError lose only this process. After a failure, add raises
        JobFailed. A make that assigns to a global or nonlocal name is refused.

        With `rounds` in place of `phase`, it runs the phases that are left below that number, which
        counts those of earlier calls too. It then calls make(round, slice, add).
        """
        if (phase is None) == (rounds is None):
            raise MisuseError("run_resumable must say which phase it is, or a retry could run it "
                              "twice. Give phase=number for one phase, or rounds=end for all that "
                              "are left below end")
        if phase is not None and operator.index(phase) < 0:
            raise ValueError(f"there is no phase {phase}. The first is 0")
        require_no_outer_assignment(make)
        if operator.index(slices) < 0:
            raise ValueError(f"a phase can't have {slices} slices")
        fed = [containers] if isinstance(containers, Container) else list(containers)
        if any(container.updates._native is not self._updates for container in fed):
            raise MisuseError("run_resumable: a container belongs to another Updates")
        if phase is not None:
            self._restore_if_need_be()
            self._run_slices(fed, phase, slices, make)
        elif rounds is not None:
            for current in self._phases_left(rounds, is_resumable=True):
                self._run_slices(fed, current, slices, functools.partial(make, current))

    def _run_slices(self, fed: list[Container], phase: int, slices: int,
                    make: Callable[..., object]) -> None:
        self._report_a_left_body()
        only = fed[0]._native.resumable_phase() if len(fed) == 1 else None
        feed = self._native.start_resumable(only, phase, slices, *self._encoded_values())
        number, own_error = None, None
        try:
            while (number := self._next_slice(feed)) is not None:
                _make_slice(feed, fed, make, number)
                number = None
        except BaseException as error:
            if number is not None and _should_abort(error):
                own_error = ascii(error)
            if is_own_trouble(error):
                self._job._native.note_own_trouble(is_lack(error))
            feed.give_up(ascii(error), is_own_trouble(error))
            # The others should hear why before this process ends. Ctrl-C does not wait for that.
            if isinstance(error, Exception) and not is_own_trouble(error):
                with contextlib.suppress(JobFailed, MisuseError):
                    feed.next_request()
            raise
        finally:
            self._native.stop_making()
            # After a loss, the phase may have ended before it could hear of the error.
            if own_error and (job := self._job).failure:
                job.abort(f"rank {job.rank} (on {job.host_of(job.rank)}): {own_error}")

    def _next_slice(self, feed: Any) -> Optional[int]:
        """None once the phase has ended. Meanwhile, the phase reads and replaces the values."""
        while True:
            new_values, number, wants_values = feed.next_request()
            if new_values is not None:
                self.values = _refill(self.values, _decode(new_values))
            if not wants_values:
                return number
            feed.give_values(*self._encoded_values())

    def phases(self, end):
        """Restores if need be. Then yields each phase that is left below `end`, and commits it.

        `end` counts the phases of earlier loops too, so it must be above theirs.

        The loop's body must not call commit(), run_resumable() or phases(). It lasts until the next
        turn, or until this generator is closed, as by a break out of `for ... in state.phases()`.
        """
        for current in self._phases_left(end, is_resumable=False):
            self._in_body.add(self)
            try:
                yield current
            finally:
                self._in_body.discard(self)
            self._native.end_body(*self._encoded_values())

    def _restore_if_need_be(self) -> None:
        if not self._was_restored:
            self.restore()

    def _phases_left(self, end: int, is_resumable: bool) -> Iterator[int]:
        self._report_a_left_body()
        self._restore_if_need_be()
        # A float is as good an end as in any comparison.
        whole_end = math.ceil(min(max(end, 0), 2**64 - 1))
        given, digest = self._encoded_values()
        kept = self._native.begin_loop(given, digest, whole_end, is_resumable)
        if kept != given:
            self.values = _refill(self.values, _decode(kept))
        while (current := self.phase) < end:
            # It also tells the job that phases are left. A resumable round leaves it at once.
            self._native.begin_body()
            yield current
        self._native.note_the_end(whole_end)

    def _report_a_left_body(self) -> None:
        """Not as it is left: that may be by an exception that ends the script, and any native call
        would then fail the job for the epochs that were dropped.
        """
        # A generator of an attempt that has failed may still be open.
        if not any(state._generation == self._generation for state in self._in_body):
            self._native.leave_body()

    def _encoded_values(self):
        for name, (value, text) in self._keywords.items():
            now = _unordered(value, name)
            if now == text:
                continue
            kept = _unordered(self.values.get(name), name)
            if kept == text and not self._was_restored:
                self.values[name] = _refill(self.values[name], _decode(now))
            elif kept != now:
                raise MisuseError(f"what was given to State as {name} has changed, but only its "
                                  f"copy is kept. Change values[{name!r}] instead")
            self._keywords[name] = (value, now)
        text = _encode(self.values, "values", paths={})
        return text, hashlib.sha256(_sorted(text).encode()).hexdigest()


def _should_abort(error: BaseException) -> bool:
    """Not if it is this process's own trouble, or has only followed from the job's failure."""
    if not isinstance(error, Exception) or isinstance(error, JobFailed) or is_own_trouble(error):
        return False
    return error.__context__ is None or _should_abort(error.__context__)


def _make_slice(feed: Any, fed: list[Container], make: Callable[..., object], number: int) -> None:
    is_open = True

    def add(container: Container, target: Any, keys: Any, amounts: Any = 1) -> None:
        if not is_open:
            raise MisuseError("run_resumable: this add belongs to a call of make that has returned")
        keys = container._as_keys(keys)
        amounts = container._as_values(amounts)
        feed.add(target, keys, _arguments.one_for_each(amounts, len(keys), "amounts"))

    try:
        made = make(number, *(functools.partial(add, container, container._native.resumable_phase())
                              for container in fed))
    finally:
        is_open = False
    if made is not None:
        raise MisuseError("run_resumable: make must pass its updates to add, and return None")
    feed.end_slice()


def _encode(value, path, paths=None):
    return json.dumps(_for_json(value, path, paths))


def _unordered(value, path):
    return _sorted(_encode(value, path))


def _sorted(text):
    """One text for all values that differ only in the order of their dicts."""
    def sort_pairs(members):
        if _PAIRS in members:
            members[_PAIRS].sort(key=lambda pair: json.dumps(pair[0]))
        return members

    return json.dumps(json.loads(text, object_hook=sort_pairs), sort_keys=True)


def _decode(text):
    return json.loads(text, object_hook=_from_json)


def _for_json(value, path, paths):
    """JSON would make a string of any key, a list of a tuple, and a plain dict of a Counter. It
    would also make two lists of one, which is refused if there are `paths` to record them in.
    """
    if paths is not None and type(value) in (list, dict):
        if id(value) in paths:
            raise TypeError(f"a State can't keep {path}, since it is the same "
                            f"{type(value).__name__} as {paths[id(value)]}, and would come back "
                            "as another. Keep it in one place, or copy it")
        paths[id(value)] = path
    if type(value) in (list, tuple):
        parts = [_for_json(part, f"{path}[{index}]", paths) for index, part in enumerate(value)]
        return parts if type(value) is list else {_TUPLE: parts}
    if type(value) is dict:
        pairs = [[_for_json(key, f"a key of {path}", paths),
                  _for_json(part, f"{path}[{key!r}]", paths)]
                 for key, part in value.items()]
        if all(isinstance(key, str) and key not in (_TUPLE, _PAIRS) for key in value):
            return dict(pairs)
        return {_PAIRS: pairs}
    is_text = type(value) in _TEXTS and (value.isascii() or json.loads(json.dumps(value)) == value)
    if is_text or value is None or type(value) in _NUMBERS:
        return value
    raise TypeError(f"a State can't keep {path}, since this {type(value).__name__} would not come "
                    "back as it is. Use numbers, strings, and plain lists, tuples and dicts")


def _from_json(members):
    if _TUPLE in members:
        return tuple(members[_TUPLE])
    return dict(members[_PAIRS]) if _PAIRS in members else members


def _refill(current, saved):
    """Returns what equals `saved`, in the lists and dicts of `current`: the program may have names
    for those.
    """
    if type(current) is not type(saved) or type(saved) not in (dict, list, tuple):
        return saved
    if type(saved) is tuple:
        return tuple(_refill(list(current), list(saved)))
    if type(saved) is list:
        front = [_refill(old, new) for old, new in zip(current, saved)]
        current[:] = front + saved[len(front):]
    else:
        parts = {key: _refill(current.get(key), new) for key, new in saved.items()}
        current.clear()
        current.update(parts)
    return current
