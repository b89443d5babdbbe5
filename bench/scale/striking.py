"""The step `phase`, with or without a fault once one machine has sent a given part of its items."""

import contextlib
import ctypes
import os
import signal
import socket
import subprocess
import time
from typing import Any

import sockets
from gauges import LEAST_DATA_BYTES, children_of
from jobs import Job

RESET_INTERVAL_S = 5
PIDFD_GETFD = 438


def reset_a_link_of(pid: int) -> bool:
    """The kernel resets a connection that is connected anew, to no address."""
    connections = sockets.connections_by_inode()
    libc = ctypes.CDLL(None, use_errno=True)
    for entry in os.scandir(f"/proc/{pid}/fd"):
        with contextlib.suppress(OSError):
            connection = connections.get(os.stat(entry).st_ino)
            if connection is None or connection.moved_bytes < LEAST_DATA_BYTES:
                continue
            process = os.pidfd_open(pid)
            copy = libc.syscall(PIDFD_GETFD, process, int(entry.name), 0)
            os.close(process)
            with socket.socket(fileno=copy):
                return bool(libc.connect(copy, bytes(16), 16) == 0)
    return False


class Phase(Job):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.figures: dict[str, float] = {}
        self.drain: subprocess.Popen[bytes] | None = None

    def victim(self) -> int:
        at = self.step.settings["at"]
        return int(self.members[len(self.members) // 2] if at is None else at)

    def lost_machines(self) -> list[int]:
        return [self.victim()] if self.step.settings["strike"] == "destroy" else []

    def attend(self) -> None:
        kind, sent = self.step.settings["strike"], self.gauges.sent
        if not kind or self.site.index != self.victim():
            return
        if sent[-1][1] - sent[0][1] < self.step.settings["sent"]:
            return
        now, launcher = time.time(), self.launchers[-1].pid
        if "struck_at" not in self.figures:
            self.figures["struck_at"] = now
            print(f"ARMED {kind} at machine {self.victim()}", flush=True)
            self.strike(kind, launcher)
        resets = int(self.figures.get("resets", 0))
        if kind == "resets" and now >= self.figures["struck_at"] + resets * RESET_INTERVAL_S:
            with contextlib.suppress(OSError):
                pids = children_of(launcher)
                self.figures["resets"] = resets + any(map(reset_a_link_of, pids[resets % 2:]))

    def strike(self, kind: str, launcher: int) -> None:
        if kind in ("process", "processes"):
            for pid in children_of(launcher)[-1 if kind == "process" else 0:]:
                os.kill(pid, signal.SIGKILL)
        elif kind == "drain":
            first_rank = self.nodes_on(self.victim())[-1] * self.step.settings["per"]
            relay = (self.step.other_bin or self.site.bin) / "relay"
            command = [relay, "drain", f"--pid={launcher}", f"--rank={first_rank}",
                       f"--wait={self.step.settings['limit']}"]
            self.drain = subprocess.Popen(command, env=self.environment())

    def own_figures(self) -> dict[str, float]:
        if self.drain:
            self.figures["drain_exit_code"] = self.drain.wait()
        return self.figures
