"""Counters that outlive a loss: commit them after a phase, and restore them after a regroup."""

import json
import os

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

    `values` starts as the keywords given here. It is kept as JSON, and must be equal in all
    processes. Every process makes the same calls, and each may raise JobFailed.
    """

    def __init__(self, checkpoints, updates, /, **values):
        self.values = values
        self._native = _native.State(checkpoints._native, updates._native)
        self._was_restored = False

    @property
    def phase(self):
        """The number of the phase that comes next, which is how many have been committed."""
        return self._native.phase()

    def restore(self):
        """Brings all back as of the last commit, if there is one. Make the counters first."""
        self.values = json.loads(self._native.restore(self._encoded_values()))
        self._was_restored = True

    def commit(self):
        """Finishes the phase, and saves all."""
        self._native.commit(self._encoded_values())

    def phases(self, end):
        """Restores if need be. Then yields each phase that is left below `end`, and commits it."""
        if not self._was_restored:
            self.restore()
        while (current := self.phase) < end:
            yield current
            if self.phase == current:
                self.commit()

    def _encoded_values(self):
        return json.dumps(self.values, sort_keys=True)
