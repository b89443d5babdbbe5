"""Counters that outlive a loss: commit them after a phase, and restore them after a regroup."""

import json
import os

from relay import _arguments, _native

# The only key of a JSON object that stands for a tuple, or for a dict with other keys than strings.
_TUPLE = "\0tuple"
_PAIRS = "\0pairs"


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

    `values` starts as a copy of the keywords given here, and must be equal in all processes. It
    may hold numbers, strings, None, and plain lists, tuples and dicts; all else raises TypeError. A
    restore refills it, and the lists and dicts in it, in place. Every process makes the same calls,
    and each may raise JobFailed.
    """

    def __init__(self, checkpoints, updates, /, **values):
        self.values = _decode(_encode(values))
        self._native = _native.State(checkpoints._native, updates._native)
        self._was_restored = False

    @property
    def phase(self):
        """The number of the phase that comes next, which is how many have been committed."""
        return self._native.phase()

    def restore(self):
        """Brings all back as of the last commit, if there is one. Make the counters first."""
        saved = _decode(self._native.restore(_encode(self.values)))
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
    return json.dumps(_for_json(values, "values"), sort_keys=True)


def _decode(text):
    return json.loads(text, object_hook=_from_json)


def _for_json(value, path):
    """JSON would make a string of any key, a list of a tuple, and a plain dict of a Counter."""
    if type(value) in (list, tuple):
        parts = [_for_json(part, f"{path}[{index}]") for index, part in enumerate(value)]
        return parts if type(value) is list else {_TUPLE: parts}
    if type(value) is dict:
        pairs = [[_for_json(key, f"a key of {path}"), _for_json(part, f"{path}[{key!r}]")]
                 for key, part in value.items()]
        if all(isinstance(key, str) and key not in (_TUPLE, _PAIRS) for key in value):
            return dict(pairs)
        return {_PAIRS: sorted(pairs, key=lambda pair: json.dumps(pair[0]))}
    is_text = isinstance(value, str) and (value.isascii() or json.loads(json.dumps(value)) == value)
    if is_text or value is None or isinstance(value, (int, float)):
        return value
    raise TypeError(f"a State can't keep {path}, since this {type(value).__name__} would not come "
                    "back as it is. Use numbers, strings, and plain lists, tuples and dicts")


def _from_json(members):
    if _TUPLE in members:
        return tuple(members[_TUPLE])
    return dict(members[_PAIRS]) if _PAIRS in members else members


def _refill(current, saved, refilled):
    """Returns what equals `saved`, in the lists and dicts of `current`: the program may have names
    for those. One that is there twice can take only one content.
    """
    if type(current) is not type(saved) or type(saved) not in (dict, list, tuple):
        return saved
    if type(saved) is tuple:
        return tuple(_refill(list(current), list(saved), refilled))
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
