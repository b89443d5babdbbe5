"""The exceptions that Relay raises."""


class Error(Exception):
    """The base of all. Raised itself when the system refuses something, such as a port."""

    def __str__(self):
        return self.args[0]


class Shortage(Error):
    """This process lacks memory, a descriptor or a thread. Catch it as Error."""


class JobFailed(Error):
    """The job has failed, and some items may never arrive. See Job.run_with_recovery().

    `lost` has the ranks that were lost, in ascending order, as ranks of the job that failed.
    `reason` is "lost", "aborted", "misuse", "excluded", "overflow", "regrouping" or "broken_link".
    """

    def __init__(self, message, reason, lost):
        super().__init__(message, reason, lost)
        self.reason = reason
        self.lost = list(lost)


class MisuseError(Error):
    """The caller broke a rule of the interface, or gave an option that can't be met."""


class StartupError(Error):
    """The job never formed. `missing` has the launch ranks that are known not to have joined."""

    def __init__(self, message, missing):
        super().__init__(message, missing)
        self.missing = list(missing)


class NotAdmitted(StartupError):
    """In a spare or a replacement: the job ended without admitting this process."""


class RegroupRefused(Error):
    """This process is on a minority side, or the others have named it lost."""
