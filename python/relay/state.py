"""Counters that outlive a loss: commit them after a phase, and restore them after a regroup."""

import json
import os
import reprlib

from relay import _arguments, _native


class Checkpoints:
    """Holds the commits. Make it outside the function that Job.run_with_recovery() retries.

    `copies` is on how many other nodes a commit is held. With a `directory`, which all processes
    must share, a new job goes on from the last commit. With `may_start_afresh`, a commit that is
    gone is no error, and the phases start again. The other options are those of Conveyor.
    """

    def __init__(self, *, copies=1, directory=None, may_start_afresh=False, **options):
        path = b"" if directory is None else os.fsencode(directory)
        self._native = _native.Checkpoints(copies, path, may_start_afresh,
                                           _arguments.conveyor_options(**options))


class State:
    """Keeps the counters of `updates` that are not scratch, and the dict `values`.

    `values` starts as a copy of the keywords given here, and must be equal in all processes. It is
    kept as JSON, and what would come back as something else raises TypeError. A restore refills it,
    and the lists and dicts in it, in place. Every process makes the same calls, and each may raise
    JobFailed.
    """

    def __init__(self, checkpoints, updates, /, **values):
        self.values = json.loads(_encode(values))
        self._native = _native.State(checkpoints._native, updates._native)
        self._was_restored = False

    @property
    def phase(self):
        """The number of the phase that comes next, which is how many have been committed."""
        return self._native.phase()

    def restore(self):
        """Brings all back as of the last commit, if there is one. Make the counters first."""
        saved = json.loads(self._native.restore(_encode(self.values)))
        self.values = _refill(self.values, saved, refilled={})
        self._was_restored = True

    def commit(self):
        """Finishes the phase, and saves all."""
        self._native.commit(_encode(self.values))

    def phases(self, end):
        """Restores if need be. Then yields each phase that is left below `end`, and commits it."""
        if not self._was_restored:
            self.restore()
        while (current := self.phase) < end:
            yield current
            if self.phase == current:
                self.commit()


def _encode(values):
    text = json.dumps(values, sort_keys=True)
    _require_same(values, json.loads(text), "values")
    return text


def _require_same(value, decoded, path):
    """JSON makes a string of any key, a list of a tuple, and a plain dict of a Counter."""
    if type(value) is dict and value.keys() == decoded.keys():
        parts = value.items()
    elif type(value) is list:
        parts = enumerate(value)
    elif isinstance(decoded, (dict, list)) or (value != decoded and value == value):  # Not NaN.
        raise TypeError(f"a State can't keep {path}, since {reprlib.repr(value)} would come back "
                        f"as {reprlib.repr(decoded)}. Use plain lists, and plain dicts whose keys "
                        "are strings")
    else:
        return
    for key, part in parts:
        _require_same(part, decoded[key], f"{path}[{key!r}]")


def _refill(current, saved, refilled):
    """Returns what equals `saved`, in the lists and dicts of `current`: the program may have names
    for those. One that is there twice can take only one content.
    """
    if type(current) is not type(saved) or type(saved) not in (dict, list):
        return saved
    if id(current) in refilled:
        return current if current == saved else saved
    refilled[id(current)] = current
    if type(saved) is list:
        front = [_refill(old, new, refilled) for old, new in zip(current, saved)]
        current[:] = front + saved[len(front):]
    else:
        parts = {key: _refill(current.get(key), new, refilled) for key, new in saved.items()}
        current.clear()
        current.update(parts)
    return current
