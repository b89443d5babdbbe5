"""One run: the steps that scenarios are made of, and what they expect of the job."""

import collections
import re
import signal
import time

import checker
import promises
import record
from job import Mode

# "About 0.3 s" and "at most max_nap" are given this much room for the scheduler.
SLACK_S = 0.7
# Losses "within about 0.3 s of each other make one list".
ONE_LIST_S = 0.2
# For what the job itself, the allocator and the client take as they go.
MEMORY_SLACK_BYTES = 256 * 1024


class Trial:
    def __init__(self, job, random):
        self.job, self.random = job, random
        self.verdicts = []
        self.findings = []
        self.tested = set(promises.EVERY_RUN)
        self.steps = []
        self.calm_promise = "P4"
        self.last_view = None

    def step(self, text):
        """Notes a fault, and returns when it was."""
        self.steps.append(f"{time.monotonic():.3f} {text}")
        return time.monotonic()

    def require(self, promise, holds, text):
        self.tested.add(promise)
        if not holds:
            self.findings.append((promise, text))

    def expect_only_delay(self, promise):
        self.calm_promise = promise
        self.tested.add(promise)

    def start(self):
        self.job.start()
        self.last_view = self.job.running()
        return self.last_view

    def load(self, view, modes=(Mode.mixed, Mode.brief, Mode.flood)):
        """Lets the job run for a moment under one of the modes."""
        mode = self.random.choice(modes)
        if mode == Mode.flood:
            self.job.flood(view)
        else:
            self.job.set_mode(mode)
        time.sleep(self.random.uniform(0.05, 0.6))

    def pick(self, ranks, most):
        """At least one rank. The lowest is a favourite, because it must not be special."""
        picked = self.random.sample(ranks, self.random.randint(1, max(1, min(most, len(ranks)))))
        if ranks[0] not in picked and self.random.random() < 0.3:
            picked[0] = ranks[0]
        return sorted(picked)

    def send(self, number, view, ranks):
        self.job.send(number, [view.pids[rank] for rank in ranks])
        return self.step(f"{number.name} to ranks {ranks} of generation {view.generation}")

    def crash(self, view, ranks):
        """Returns when they had all died, and whether that was as good as at once."""
        began = time.monotonic()
        self.send(signal.SIGKILL, view, ranks)
        died = self.job.await_deaths([view.pids[rank] for rank in ranks])
        return died, len(ranks) == 1 or died - began < ONE_LIST_S

    def told(self, view, ranks, lost, reasons=("lost",), promise="P4", exact=True):
        """Waits for these ranks to fail. Unless exact, any part of `lost` will do as a list."""
        pids = [view.pids[rank] for rank in ranks]
        self.tested.add(promise)
        self.verdicts.append(checker.Verdict(promise, view.generation, pids, reasons,
                                             set(lost) if exact else set(), set(lost), exact))
        return self.job.hear("failed", pids, generation=view.generation)

    def in_time(self, promise, failures, since, limit_s):
        took = max(failure["ns"] for failure in failures) / 1e9 - since
        self.require(promise, took <= limit_s, f"told after {took:.2f} s; the limit is {limit_s} s")

    def regrouped(self, view, survivors, newcomers=False, at_once=True):
        """Unless the losses came at once, the later ones may fail a generation in between."""
        self.job.set_mode(Mode.mixed)
        self.last_view = self.job.running(after=view)
        if not at_once:
            self.allow_losses(self.last_view.pids,
                              range(view.generation + 1, self.last_view.generation))
        expected = [view.pids[rank] for rank in survivors]
        kept = [pid for pid in self.last_view.pids if pid in view.pids or not newcomers]
        self.require("regroup", kept == expected, f"{kept} carried on, not {expected}")
        return self.last_view

    def allow_losses(self, side, generations, may_be_excluded=False):
        """These generations may fail, but `side` may name only others, unless it is excluded."""
        reasons = ("lost", "excluded") if may_be_excluded else ("lost",)
        self.tested.add("P4")
        for generation in generations:
            members = [member for member in self.job.events("member", generation=generation)
                       if member["pid"] in side]
            size = max((len(member["launch_ranks"]) for member in members), default=0)
            own = {member["rank"] for member in members}
            self.verdicts.append(checker.Verdict(
                "P4", generation, [member["pid"] for member in members], reasons, set(),
                set(range(size)) - own, one_list=False, may_exclude=own))

    def running_without(self, pids):
        def attempt():
            view = self.job.running()
            return not set(pids) & set(view.pids) and view
        self.last_view = self.job.wait(f"a generation without {sorted(pids)}", attempt)
        return self.last_view

    def refused(self, view, ranks):
        self.tested.add("regroup")
        self.job.hear("refused", [view.pids[rank] for rank in ranks])

    def check_memory(self, view):
        """For a job whose buffers are full. Shared memory is summed over each host."""
        job, shape = self.job, self.job.shape
        for event in job.events("flooding"):
            self.require("P9", event["bound"] <= shape.memory_bytes, f"bound {event['bound']}")
        used, allowed = collections.Counter(), collections.Counter()
        for member in job.events("member", generation=view.generation):
            host = job.hosts[member["pid"]]
            with open(f"/proc/{member['pid']}/smaps_rollup") as file:
                used[host] += memory_bytes(file.read()) - memory_bytes(member["memory"])
            allowed[host] += shape.conveyors * shape.memory_bytes + MEMORY_SLACK_BYTES
        for host in used:
            total = used[host] + job.network.socket_bytes(host)
            self.require("P9", total <= allowed[host],
                         f"host {host} uses {total} bytes of {allowed[host]}")

    def check_naps(self, pids):
        longest = max(ledger.longest_advance_ns / 1e9
                      for ledgers in record.read_epochs(self.job.folder).values()
                      for pid, ledger in ledgers.items() if pid in pids)
        self.require("nap time", longest <= self.job.shape.max_nap_s + SLACK_S,
                     f"one advance took {longest:.2f} s")

    def finish(self):
        """Runs on a little without faults, then ends the job in good order."""
        self.job.set_mode(Mode.mixed)
        time.sleep(0.3)
        self.job.set_mode(Mode.stop)
        self.await_end()

    def await_end(self):
        job = self.job
        job.wait("the launchers to exit",
                 lambda: all(launcher.poll() is not None for launcher in job.launchers))
        carried_on = self.last_view.pids if self.last_view else []
        left = {event["pid"] for event in job.events("left")}
        self.require("P7", left >= set(carried_on), f"{set(carried_on) - left} did not finish")
        for host in {job.hosts[pid] for pid in carried_on}:
            code = job.launchers[host].returncode
            self.require("launcher", code == 0, f"the launcher of host {host} exited with {code}")


def memory_bytes(rollup):
    return 1024 * sum(map(int, re.findall(r"Pss_(?:Anon|Shmem): +(\d+)", rollup)))
