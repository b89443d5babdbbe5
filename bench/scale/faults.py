"""Steps that break a job at peak traffic, and keep what `relay-chaos check` needs.

The job runs for `after` seconds, is struck, and runs for `then` seconds once it works again. A kill
and a pause are signals from here. A split and a destroyed machine are up to the operator, and
witnesses note when they came.
"""

import json
import os
import signal
import tarfile
import time

import echo
from gauges import children_of
from jobs import Job

PAUSE_TIMEOUTS = 3
# All the records of a run then pack into about 15 MB, whatever its size.
MOST_PAIRS = 1 << 19
FEWEST_TARGETS = 48
WITNESSES_OF_A_MACHINE = 4
# A shorter gap between answers is congestion.
SHORTEST_SILENCE_TIMEOUTS = 1 / 3


class FaultRun(Job):
    def __init__(self, step, site, name):
        super().__init__(step, site, name)
        self.records = self.directory / "records"
        self.archive = site.out / f"{name}-{site.index}.tar.xz"
        self.timeout_s = float((os.environ | step.environment).get("RELAY_TIMEOUT_S", 30))
        self.witness = None
        self.is_armed = False
        self.figures = {}

    def prepare(self):
        self.records.mkdir()

    def victim(self):
        at = self.step.settings["at"]
        return self.members[len(self.members) // 2] if at is None else at

    def ranks_of(self, first_machine, last_machine):
        per = self.step.settings["per"]
        first, last = self.nodes_on(first_machine)[0], self.nodes_on(last_machine)[-1]
        return f"{first * per}-{(last + 1) * per - 1}"

    def arguments(self):
        processes = self.node_count() * self.step.settings["per"]
        targets = max(FEWEST_TARGETS, MOST_PAIRS // processes)
        defaults = {"--hot-percent": 0, "--targets": targets if targets < processes else 0,
                    "--seconds": 100_000}
        return [self.records, *(word for flag, value in defaults.items()
                                if flag not in self.step.flags for word in (flag, value))]

    def moments(self, kind):
        """For each process here, when it recorded events of that kind."""
        def moments_in(path):
            lines = path.read_text().split("\n")[:-1]
            return [json.loads(line)["at"] for line in lines if f'"event":"{kind}"' in line]

        return [moments_in(path) for path in sorted(self.records.glob("*.events"))]

    def attend(self):
        working_since = max(self.moments("first_done"), key=len, default=[])
        if not working_since:
            return
        if not self.is_armed and time.time() >= working_since[0] + self.step.settings["after"]:
            self.is_armed = True
            self.strike()
            print(f"ARMED {self.step.kind} at machine {self.victim()}", flush=True)
        recovered_at = self.recovered_at(working_since)
        if recovered_at and time.time() >= recovered_at + self.step.settings["then"]:
            (self.records / "finish").touch()

    def strike(self):
        """For faults that are made from here."""

    def recovered_at(self, working_since):
        return working_since[1] if len(working_since) > 1 else None

    def own_figures(self):
        told, working = self.moments("failed"), self.moments("first_done")
        if any(told):
            self.figures["told_at"] = max(times[0] for times in told if times)
        for failures, starts in zip(told, working):
            if failures and len(starts) > 1:
                regroup_s = starts[1] - failures[0]
                self.figures["regroup_s"] = max(regroup_s, self.figures.get("regroup_s", 0))
        silence = self.witness.longest_silence() if self.witness else None
        if silence and silence[1] - silence[0] > SHORTEST_SILENCE_TIMEOUTS * self.timeout_s:
            self.figures["last_heard_at"], self.figures["heard_again_at"] = silence
        with tarfile.open(self.archive, "w:xz", preset=1) as archive:
            archive.add(self.records, self.site.host(self.site.index))
        return self.figures | {"archive_bytes": self.archive.stat().st_size}

    def conclude(self, record):
        machines = record["machines"]
        record["timeout_s"] = self.timeout_s
        record["faults"] = self.fault_log(machines)
        if "regroup_s" in machines:
            record["regroup_s"] = machines["regroup_s"]["max"]

    def fault_log(self, machines):
        raise NotImplementedError


def log_line(machines, figure, fault, slack_s=0):
    """A fault that came within the spread of a figure. No line if no machine saw it come."""
    if figure not in machines:
        return []
    return [f"{machines[figure]['min']:.3f}..{machines[figure]['max'] + slack_s:.3f} {fault}"]


class Kill(FaultRun):
    def strike(self):
        if self.site.index != self.victim():
            return
        starts = [json.loads(path.read_text().partition("\n")[0])
                  for path in self.records.glob("*.events")]
        process = max(starts, key=lambda start: start["launch_rank"])
        self.figures |= {"killed_at": time.time(), "killed_rank": process["launch_rank"]}
        os.kill(process["pid"], signal.SIGKILL)

    def fault_log(self, machines):
        rank = machines.get("killed_rank", {}).get("max")
        return log_line(machines, "killed_at", f"kill {rank}", slack_s=0.1)


class Pause(FaultRun):
    """Launchers are stopped too, so that only the machine's kernel answers."""

    def signal_all(self, number, figure):
        self.figures[figure] = time.time()
        for launcher in self.launchers:
            for pid in [launcher.pid, *children_of(launcher.pid)]:
                os.kill(pid, number)

    def strike(self):
        if self.site.index == self.victim():
            self.signal_all(signal.SIGSTOP, "stopped_at")
            time.sleep(PAUSE_TIMEOUTS * self.timeout_s)
            self.signal_all(signal.SIGCONT, "continued_at")

    def recovered_at(self, working_since):
        return working_since[0] + self.step.settings["after"] + PAUSE_TIMEOUTS * self.timeout_s

    def fault_log(self, machines):
        ranks = self.ranks_of(self.victim(), self.victim())
        return (log_line(machines, "stopped_at", f"stop {ranks}", slack_s=0.1)
                + log_line(machines, "continued_at", f"continue {ranks}", slack_s=0.1))


class Split(FaultRun):
    """The operator cuts the machines below the victim off from the rest, and later heals that."""

    def strike(self):
        border = self.members.index(self.victim())
        position = self.members.index(self.site.index)
        far_side = self.members[border:] if position < border else self.members[:border]
        self.witness = echo.Witness(self.site.echo_address(far_side[position % len(far_side)]))

    def fault_log(self, machines):
        ranks = self.ranks_of(self.victim(), self.members[-1])
        return (log_line(machines, "last_heard_at", f"cut {ranks}", echo.PROBE_INTERVAL_S)
                + log_line(machines, "heard_again_at", "heal"))


class Destroy(FaultRun):
    """The operator destroys the victim."""

    def strike(self):
        if self.site.index in self.members[:WITNESSES_OF_A_MACHINE]:
            self.witness = echo.Witness(self.site.echo_address(self.victim()))

    def lost_machines(self):
        return [self.victim()]

    def fault_log(self, machines):
        ranks = self.ranks_of(self.victim(), self.victim())
        return log_line(machines, "last_heard_at", f"destroy {ranks}", echo.PROBE_INTERVAL_S)
