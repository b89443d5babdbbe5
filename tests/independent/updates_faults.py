"""The scenarios of the conveyor again, with a client that uses every container of updates."""

import time
from signal import SIGCONT, SIGSTOP

import network_faults
import process_faults
from job import Mode

# A gather's and a ByteMailbox's items may be larger than those that the shape was drawn for.
LEAST_MEMORY_BYTES = 1 << 20


def long_pause(trial):
    """With handlers at work, whose overflow memory must not run out."""
    trial.job.shape.timeout_s = 3
    trial.expect_only_delay("P5")
    view = trial.start()
    trial.load(view, [Mode.mixed, Mode.flood])
    paused = trial.pick(view.ranks, 2)
    trial.send(SIGSTOP, view, paused)
    time.sleep(3 * trial.job.shape.timeout_s)
    trial.send(SIGCONT, view, paused)


def with_updates(scenario):
    def play(trial):
        shape = trial.job.shape
        shape.uses_updates = True
        shape.memory_bytes = max(shape.memory_bytes, LEAST_MEMORY_BYTES)
        trial.tested.add("updates")
        trial.tested.discard("P8")
        scenario(trial)
    play.__name__ = f"updates_{scenario.__name__}"
    return play


SCENARIOS = tuple(map(with_updates, (
    process_faults.crashes, process_faults.crash_at_done, process_faults.pause_at_done_then_crash,
    process_faults.crash_during_pause, process_faults.storm, process_faults.stutter,
    process_faults.pause_limit, long_pause, network_faults.partition,
    network_faults.partition_during_pause, network_faults.dead_link, network_faults.short_cuts,
    network_faults.damaged_frame)))
