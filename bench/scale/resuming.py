"""The step `resume`: relay-bench --resume, with or without a loss in the middle of its phase."""

import os
import signal
import subprocess
import time

import echo
from gauges import children_of
from jobs import Job


class Resume(Job):
    """The first machine sees the phase begin and end, so it strikes and witnesses."""

    def __init__(self, step, site, name):
        super().__init__(step, site, name)
        self.began_at = None
        self.witness = None
        self.drain = None
        self.figures = {}

    def prepare(self):
        if self.step.settings["kill"] is not None and self.site.uniform_s is None:
            raise ValueError("kill=PERCENT needs a `uniform` step before it")

    def lost_machines(self):
        at = self.step.settings["at"]
        return [] if at is None else [at]

    def attend(self):
        if self.site.index != self.members[0]:
            return
        log, now = self.log.read_text(errors="replace"), time.time()
        if self.began_at is None and ", seed " in log:
            self.began_at = now
            for victim in self.lost_machines():
                self.witness = echo.Witness(self.site.echo_address(victim))
                print(f"ARMED resume at machine {victim}", flush=True)
        if "Regrouping" in log:
            self.figures.setdefault("told_at", now)
        percent = self.step.settings["kill"]
        if percent is None or self.began_at is None or "killed_at" in self.figures:
            return
        if now >= self.began_at + self.site.uniform_s * percent / 100:
            self.strike()
            self.figures["killed_at"] = now

    def strike(self) -> None:
        launcher, leavers = self.launchers[-1].pid, self.step.settings["drain"]
        if not leavers:
            os.kill(max(children_of(launcher)), signal.SIGKILL)
            return
        nodes = [self.node_count() * place // (leavers + 1) for place in range(1, leavers + 1)]
        ranks = [f"--rank={node * self.step.settings['per']}" for node in nodes]
        command = [self.site.bin / "relay", "drain", f"--pid={launcher}", *ranks,
                   f"--wait={self.step.settings['limit']}"]
        self.drain = subprocess.Popen(command, env=self.environment())

    def own_figures(self):
        if self.drain:
            self.figures["drain_exit_code"] = self.drain.wait()
        if self.witness:
            self.figures["last_heard_at"] = self.witness.longest_silence()[0]
        return self.figures

    def conclude(self, record):
        super().conclude(record)
        struck_at = self.figures.get("killed_at") or self.figures.get("last_heard_at")
        if struck_at and "told_at" in self.figures:
            record["struck_after_s"] = struck_at - record["result"]["first_push_unix_time"]
            record["unnoticed_s"] = self.figures["told_at"] - struck_at
