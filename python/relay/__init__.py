"""Relay: billions of tiny updates between thousands of processes, as batches of NumPy arrays.

    job = relay.Job.join()
    conveyor = relay.Conveyor(job, np.uint64)
    items, senders = conveyor.exchange(targets=keys % job.size, items=keys)

Start such a script with `relay run -n 4 python SCRIPT`. docs/python.md has the rest.
"""

from relay import _builds  # noqa: F401. It comes first, to see NumPy load.
from relay._native import version as __version__
from relay.collectives import Collectives
from relay.conveyor import Arrivals, Conveyor, Statistics
from relay.counters import Array, Entries, HashMap, Updates
from relay.errors import Error, JobFailed, MisuseError, NotAdmitted, RegroupRefused, StartupError
from relay.gather import Answers, Gather, ListAnswers
from relay.job import Job
from relay.lists import KeyedLists, ListEntries, Lists
from relay.results import ContainerInfo, Results, SavedContainer
from relay.state import Checkpoints, State

__all__ = [
    "Answers", "Gather", "KeyedLists", "ListAnswers", "ListEntries", "Lists",
    "Array", "Arrivals", "Checkpoints", "Conveyor", "Entries", "Error", "HashMap", "Job",
    "JobFailed", "MisuseError", "NotAdmitted", "RegroupRefused", "StartupError", "State",
    "Statistics", "Updates", "__version__",
    "Collectives",
    "ContainerInfo", "Results", "SavedContainer",
]
