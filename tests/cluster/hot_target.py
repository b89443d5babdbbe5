"""Drives the load of client/hot_target_load.cpp, which tests measure and disturb from outside.

Each process tells its "pid". At the order "start" it makes its conveyor, tells its memory "bound",
and pushes at a hot target that lags. At "jam" nobody pulls any more, and at "stop" the epoch ends.
While the order "compute" stands, nobody calls Relay.
"""

import contextlib
import pathlib
import tempfile
import time

import programs


class Load:
    def __init__(self, launcher, processes, meeting):
        self.launcher = launcher
        self.processes = processes
        self.meeting = meeting

    def order(self, order):
        (self.meeting / order).touch()

    def withdraw(self, order):
        (self.meeting / order).unlink(missing_ok=True)

    def hear(self, fact):
        """Waits until every process has told this fact, and returns the values by rank."""
        paths = [self.meeting / f"{rank}.{fact}" for rank in range(self.processes)]
        while not all(path.exists() and path.read_text().endswith("\n") for path in paths):
            if self.launcher.poll() is not None:
                raise AssertionError(programs.finish(self.launcher).stderr)
            time.sleep(0.02)
        return [int(path.read_text()) for path in paths]

    def finish(self):
        self.order("stop")
        return programs.finish(self.launcher)


@contextlib.contextmanager
def started(processes, nodes, variables, orders=()):
    """The processes find `orders` already given."""
    command = [*programs.launcher(processes, nodes), programs.program("cluster-client"),
               "Memory.HotTargetFallsBehind"]
    with tempfile.TemporaryDirectory() as folder:
        meeting = pathlib.Path(folder)
        for order in orders:
            (meeting / order).touch()
        with programs.started(command, variables | {"MEETING_DIR": folder}) as launcher:
            yield Load(launcher, processes, meeting)
