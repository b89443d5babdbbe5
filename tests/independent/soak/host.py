#!/usr/bin/env python3
"""One host's part in a soak. Start it on every host, with the same arguments but the index.

It keeps one `relay run` going, kills and pauses its own processes, and records all that. After the
host has lost power, the same command takes up the same soak.
"""

import argparse
import contextlib
import os
import pathlib
import random
import select
import shlex
import shutil
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True

import clock

TICK_S = 0.05
# Waits are counted in ticks, which stand still while this host is frozen.
RELAUNCH_TICKS = 20
SHORT_HANDED_TICKS = 60
DEFAULT_BIN = pathlib.Path(__file__).resolve().parent / "../../../build/bin"


class Host:
    def __init__(self, options):
        self.options = options
        options.folder.mkdir(parents=True, exist_ok=True)
        self.path = options.folder / f"host{options.index}.record"
        self.record = open(self.path, "ab", buffering=0)
        self.news = open(self.path, "rb")
        first_line = self.news.readline()
        self.news.seek(0, os.SEEK_END)
        self.began = float(first_line.split()[0]) if first_line else clock.now()
        self.is_back = bool(first_line)
        self.until = self.began + options.seconds
        self.random = random.Random(f"{options.seed} {options.index} {self.news.tell()}")
        self.unread = b""
        self.launcher = None
        self.handles = {}  # By pid. Unlike a pid, a pidfd never comes to mean another process.
        self.resumptions = {}  # By pid.
        self.note(0, "soak", options.hosts, options.per_host, options.timeout, self.until)

    def note(self, pid, *words):
        self.record.write(f"{clock.now():.4f} {pid} {' '.join(map(str, words))}\n".encode())

    def run(self):
        """Returns whether the job ended by itself."""
        while clock.now() < self.until:
            self.launch()
            ended = self.watch()
            self.end_launcher()
            if not ended:
                return False
            for _ in range(RELAUNCH_TICKS):
                time.sleep(TICK_S * (clock.now() < self.until))
        return True

    def launch(self):
        options = self.options
        client = shlex.split(options.client) or [options.bin / "soak-client"]
        command = [options.bin / "relay", "run", "-n", options.per_host, "--nodes", options.hosts,
                   "--node-rank", options.index, "--no-pin", "--restart", "--max-restarts", 10**6,
                   "--rendezvous", f"{options.pattern.format(0)}:{options.port}",
                   "--timeout", options.timeout, *shlex.split(options.launcher_flags),
                   *client, "--record", self.path, "--seed", options.seed,
                   "--per-host", options.per_host, "--until", self.until]
        # It forgets the name, so that the soak goes on with a new job if the whole job is lost.
        join_folder = options.folder / f"host{options.index}.join"
        shutil.rmtree(join_folder, ignore_errors=True)
        # The first host's first start would otherwise wait for word of a running job.
        rejoins = options.index != 0 or self.is_back or self.launcher is not None
        environment = {"RELAY_SECRET": f"the secret of soak {options.seed}",
                       "RELAY_JOB_NAME": f"soak {options.seed}", "RELAY_REJOIN": str(int(rejoins)),
                       "RELAY_COMMANDS_DIFFER": "1", **os.environ,
                       "RELAY_JOIN_DIR": str(join_folder)}
        self.note(0, "launched")
        with open(self.path.with_suffix(".log"), "a") as log:
            self.launcher = subprocess.Popen(list(map(str, command)), env=environment,
                                             stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def watch(self):
        """Returns once the launcher is of no more use, or False if the job is overdue."""
        next_fault = self.draw_next_fault()
        ticks_short_handed = 0
        while self.launcher.poll() is None:
            time.sleep(TICK_S)
            crew = set(self.handles)
            self.follow_processes()
            now = clock.now()
            self.resume([pid for pid, due in self.resumptions.items() if due < now])
            if next_fault < now:
                self.strike()
                next_fault = self.draw_next_fault()
            stays_short = crew == set(self.handles) and len(crew) < self.options.per_host
            ticks_short_handed = ticks_short_handed + 1 if stays_short else 0
            # Those that were cast out are not replaced, and a waiting replacement keeps the
            # launcher alive. One without processes is looking for the job: futile after the end.
            is_useless = bool(self.handles) if now < self.until else not self.handles
            if ticks_short_handed > SHORT_HANDED_TICKS and is_useless:
                break
            if now > self.until + self.options.grace:
                for pid in self.handles:
                    self.note(pid, "overdue")
                return False
        return True

    def follow_processes(self):
        *lines, self.unread = (self.unread + self.news.read()).split(b"\n")
        for line in lines:
            _, pid, kind = line.split(maxsplit=3)[:3]
            if kind == b"started":
                self.adopt(int(pid))
        for pid, handle in list(self.handles.items()):
            if select.select([handle], [], [], 0)[0]:
                os.close(self.handles.pop(pid))
                self.note(pid, "gone")

    def adopt(self, pid):
        try:
            self.handles[pid] = os.pidfd_open(pid)
        except ProcessLookupError:
            self.note(pid, "gone")

    def end_launcher(self):
        self.follow_processes()
        if self.launcher.poll() is None:
            self.kill_launcher()
        self.note(0, "ended", self.launcher.wait())

    def draw_next_fault(self):
        """None falls in the first or the last tenth, so that the job can form and can end."""
        gap_s = self.random.expovariate(1 / (self.options.fault_gap * self.options.hosts))
        calm_s = self.options.seconds / 10
        due = max(clock.now(), self.began + calm_s) + gap_s
        return due if due < self.until - calm_s else float("inf")

    def strike(self):
        if not (pids := sorted(self.handles)):
            return
        count = self.random.choice((1, 1, 1, self.random.randint(1, len(pids)), len(pids)))
        victims = self.random.sample(pids, count)
        draw = self.random.random()
        if draw < 0.05:
            self.kill_launcher()
        elif draw < 0.6:
            self.send(signal.SIGKILL, "killed", victims)
        else:
            self.send(signal.SIGSTOP, "paused", victims)
            length_s = self.options.timeout * self.random.choice((0.02, 0.1, 0.3, 1.2, 2))
            self.resumptions.update(dict.fromkeys(victims, clock.now() + length_s))

    def kill_launcher(self):
        self.note(0, "killed")
        self.launcher.kill()
        self.launcher.wait()

    def resume(self, pids):
        self.send(signal.SIGCONT, "resumed", pids)
        for pid in pids:
            del self.resumptions[pid]

    def send(self, number, kind, pids):
        for pid in filter(self.handles.__contains__, pids):
            self.note(pid, kind)
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self.handles[pid], number)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index", type=int, help="of this host, from 0")
    parser.add_argument("hosts", type=int)
    parser.add_argument("pattern", help="the hosts' names, with {} for the index")
    parser.add_argument("per_host", type=int, help="processes on each host")
    parser.add_argument("seconds", type=float)
    parser.add_argument("folder", type=pathlib.Path, help="for the record; a new one for each soak")
    parser.add_argument("seed", type=int)
    parser.add_argument("--timeout", type=float, default=10, help="Relay's, in seconds (10)")
    parser.add_argument("--fault-gap", type=float, default=20,
                        help="mean seconds between kills or pauses in the whole job (20)")
    parser.add_argument("--grace", type=float, default=120,
                        help="seconds after the end at which the job counts as hung (120)")
    parser.add_argument("--port", type=int, default=7000, help="of the rendezvous (7000)")
    parser.add_argument("--launcher-flags", default="", help="more flags for `relay run`")
    parser.add_argument("--client", default="", help="a command to run in place of soak-client")
    parser.add_argument("--bin", type=pathlib.Path, default=DEFAULT_BIN,
                        help="the folder of relay and soak-client")
    return parser.parse_args()


if __name__ == "__main__":
    sys.exit(0 if Host(parse_options()).run() else 1)
