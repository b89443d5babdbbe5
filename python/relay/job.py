"""A job: the processes that were started together, and this process's place among them."""

import atexit
import errno
import functools
import sys

from relay import _builds, _native
from relay._arguments import duration
from relay.errors import JobFailed, NotAdmitted, Shortage

_LACKS = (errno.ENOMEM, errno.EMFILE, errno.ENFILE, errno.EAGAIN)


def is_lack(error: object) -> bool:
    """Whether this process was refused memory, a descriptor or a thread."""
    if isinstance(error, OSError):
        return error.errno in _LACKS
    if isinstance(error, RuntimeError):
        return error.args == ("can't start new thread",)
    return isinstance(error, (MemoryError, Shortage))


def is_own_trouble(error: object) -> bool:
    """Whether it ends one process, and says nothing against the program that the others run."""
    return is_lack(error) or isinstance(error, (KeyboardInterrupt, SystemExit))


class Job:
    """Made by join() and regroup(). The process leaves in good order when the script ends."""

    def __init__(self, native):
        self._native = native

    # pause_limit is off by default: see JobOptions in include/relay/base/options.hpp, and
    # journal/bugs/43-pause-limit-expels-healthy.md. So is may_run_alone: see there, and
    # journal/1740-a-job-of-one-is-asked-for.md.
    @classmethod
    def join(cls, *, timeout=None, pause_limit=None, listen_address=None, interface=None,
             port_range=None, may_run_alone=False):
        """Waits until every process has joined. Raises StartupError if the job does not form.

        Without a launcher it raises MisuseError, unless `may_run_alone` or RELAY_LAUNCHER=none asks
        for a job of one. Times are in seconds, and `port_range` is (first, last). An option left
        out is read from the environment.
        """
        options = _native.JobOptions()
        options.timeout = duration(timeout)
        options.pause_limit = duration(pause_limit)
        options.listen_address = listen_address
        options.interface = interface
        options.port_range = None if port_range is None else _native.PortRange(*port_range)
        options.may_run_alone = may_run_alone
        _builds.note_the_script()
        _leave_when_the_script_ends()
        return cls(_native.Job.join(options))

    @property
    def rank(self):
        return self._native.rank()

    @property
    def size(self):
        return self._native.size()

    @property
    def node_count(self):
        return self._native.node_count()

    @property
    def generation(self):
        """0 for the job as launched, and one more after each regroup."""
        return self._native.generation()

    @property
    def failure(self):
        """A JobFailed once the survivors have settled that this job has failed, or else None."""
        try:
            self._native.check()
        except JobFailed as failure:
            return failure.with_traceback(None)
        return None

    def node_of(self, rank):
        return self._native.node_of(rank)

    def host_of(self, rank):
        return self._native.host_of(rank)

    def launch_rank(self, rank):
        """The rank that a process was launched with, which no regroup changes."""
        return self._native.launch_rank(rank)

    def missing_ranks(self):
        """The launch ranks that this generation lacks: at first, those that it started without."""
        return self._native.missing_ranks()

    def previous_rank(self, rank):
        """The rank that a process had in the generation before, or None for a newcomer."""
        return self._native.previous_rank(rank)

    def rank_of_previous(self, previous):
        """What became of a rank of the generation before, or None if it was lost."""
        return self._native.rank_of_previous(previous)

    def abort(self, message):
        """Fails the job in every process, with this message.

        It waits for no other process, unless another thread is regrouping.
        """
        self._native.abort(message)

    # Both are off by default, here and below: see RegroupOptions in include/relay/base/options.hpp,
    # and for allow_minority journal/bugs/62-minority-evicts.md.
    def regroup(self, *, replacement_wait=None, allow_minority=False):
        """Returns a new job of the survivors, who must all call this or leave.

        Conveyors and counters stay with the old job. Raises RegroupRefused on a minority side.
        """
        return Job(self._native.regroup(_regroup_options(replacement_wait, allow_minority)))

    def run_with_recovery(self, phase, *, max_regroups=None,
                          replacement_wait=None, allow_minority=False):
        """Returns phase(self), which must make its own conveyors and counters.

        If that raises JobFailed for a reason that a retry can cure, this object becomes the job of
        the survivors and the phase runs again. Raises JobFailed, saying why, for any other reason,
        after `max_regroups` regroups without progress, or if a regroup is refused.
        """
        options = _regroup_options(replacement_wait, allow_minority)
        first_try_in = self.generation
        outer_limit = self._native.set_max_regroups(max_regroups, _site_of(phase))
        has_raised = True
        try:
            while True:
                try:
                    result = phase(self)
                    self._native.note_done(outer_limit is None, first_try_in)
                    has_raised = False
                    return result
                except JobFailed:
                    self._native = self._native.recover(options, max_regroups)
        except BaseException as error:
            if is_own_trouble(error):
                self._native.note_own_trouble(is_lack(error))
            raise
        finally:
            self._native.restore_max_regroups(outer_limit, has_raised)

    def leave(self):
        """Leaves. An epoch that the others are in, or begin later, names this process lost.

        To call this instead of regroup() is the only way to drop out without being in a list.
        It first hands over the commits of any Checkpoints, and raises Error if none can take them.
        """
        self._native.leave()

    def __repr__(self):
        return f"<relay.Job: rank {self.rank} of {self.size}, generation {self.generation}>"


def _site_of(phase: object) -> str:
    """Where the program has called run_with_recovery(), and where it has defined that phase."""
    caller = sys._getframe(1).f_back
    defined_at = getattr(getattr(phase, "__code__", None), "co_firstlineno", 0)
    return ascii((caller and (caller.f_code.co_name, caller.f_lineno), defined_at))


def _regroup_options(replacement_wait, allow_minority):
    options = _native.RegroupOptions()
    options.replacement_wait = duration(replacement_wait)
    options.allow_minority = allow_minority
    return options


@functools.cache
def _leave_when_the_script_ends():
    atexit.register(_native.leave_all, for_a_lack=False)
    report = sys.excepthook

    # Python waits for a script's other threads before it exits, perhaps for ever.
    def report_and_leave(*exception):
        try:
            if isinstance(exception[1], NotAdmitted):  # The usual end of a spare.
                print(f"relay: {exception[1]}", file=sys.stderr)
            else:
                report(*exception)
        finally:
            is_interactive = hasattr(sys, "ps1") or sys.flags.inspect
            if not is_interactive:
                _native.leave_all(for_a_lack=is_lack(exception[1]))

    sys.excepthook = report_and_leave
