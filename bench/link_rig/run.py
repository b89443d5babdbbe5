#!/usr/bin/env python3
"""What share of a capped link does an all-to-all phase fill, and where does the rest go?

A case is 'LABEL: [NAME=VALUE ...] PROGRAM [ARGUMENTS]'. The cases run in turn. See README.md.
"""
import argparse
import json
import os
import re
import secrets
import shlex
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from typing import Union

from accounts import SHARES, Traffic, account
from network import Links, Network, address
from stalls import Stalls, Troubles

TICK_S = 0.02
OPTIONS: list[tuple[str, Union[int, float], str]] = [
    ("hosts", 32, "at most 250"),
    ("each", 2, "processes a host"),
    ("mbit", 40, "each link, each way"),
    ("mtu", 1500, "bytes"),
    ("queue-kib", 256, "at each port of the router"),
    ("offload-bytes", 20000, "the most that travels, is dropped and is acknowledged as one"),
    ("stall-share", 0.0, "of the time for which each host's processes stand still"),
    ("stall-ms", 50.0, "the mean length of a stall"),
    ("slow-hosts", 0, "so many stand still for the time that their traffic costs"),
    ("packet-us", 80.0, "what a packet costs a slow host, sent or received"),
    ("byte-ns", 14.0, "what a byte does"),
    ("phase-s", 6.0, "sets --items: so long for 16-byte items on the busiest link"),
    ("rounds", 3, "runs of each case"),
    ("limit-s", 60.0, "for one run"),
]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    for name, default, text in OPTIONS:
        parser.add_argument("--" + name, type=type(default), default=default,
                            help=f"{text} ({default})")
    parser.add_argument("--all-cores", action="store_true",
                        help="let each host use all cores, and not one, so that Relay spins")
    parser.add_argument("--hidden-uplink", action="store_true",
                        help="cap each uplink outside its host, with a queue like a port's")
    parser.add_argument("--verbose", action="store_true", help="show what the programs print")
    return parser.parse_args()


def on_host(host: int) -> list[str]:
    return ["nsenter", f"--net=/run/netns/h{host}", "unshare", "--uts",
            "sh", "-c", f'hostname h{host}; exec "$@"', "-"]


def mpirun(words: list[str], options: argparse.Namespace, folder: str) -> list[str]:
    with open(f"{folder}/agent", "w") as agent:
        agent.write('#!/bin/sh\nh=h$((${1##*.} - 1)); shift\n'
                    'exec nsenter --net=/run/netns/$h unshare --uts sh -c "hostname $h; $*"\n')
    os.chmod(agent.name, 0o700)
    settings = dict(plm_rsh_agent=agent.name, plm_rsh_no_tree_spawn="1", routed="direct", pml="ob1",
                    btl="self,vader,tcp", btl_tcp_if_include="eth0", mpi_yield_when_idle="1")
    hosts = ",".join(f"{address(host)}:{options.each}" for host in range(options.hosts))
    return (on_host(0) + ["mpirun", "--allow-run-as-root", "--bind-to", "none", "--host", hosts]
            + [word for setting in settings.items() for word in ("--mca", *setting)] + words)


def launchers(words: list[str], options: argparse.Namespace, folder: str) -> list[list[str]]:
    """One command for each host, or one mpirun for all. `relay` lies beside the program."""
    if "alltoallv" in words[0]:
        return [mpirun(words, options, folder)]
    cores = sorted(os.sched_getaffinity(0))
    relay = os.path.join(os.path.dirname(words[0]), "relay")
    return [([] if options.all_cores else ["taskset", "-c", str(cores[host % len(cores)])])
            + on_host(host)
            + [relay, "run", "--no-pin", "-n", str(options.each), "--nodes", str(options.hosts),
               "--node-rank", str(host), "--rendezvous", f"{address(0)}:7000"] + words
            for host in range(options.hosts)]


def run(case: str, network: Network, options: argparse.Namespace) -> Union[dict[str, float], str]:
    """Returns the accounts of one run, or the end of its output if it did not verify."""
    words = shlex.split(case)
    environment = dict(os.environ, RELAY_SECRET=secrets.token_hex(24),
                       RELAY_JOB_NAME=secrets.token_hex(8))
    while re.match(r"\w+=", words[0]):
        name, value = words.pop(0).split("=", 1)
        environment[name] = value
    traffic, bytes_per_s = Traffic(words, options.hosts, options.each), options.mbit * 1e6 / 8
    if "--items" not in words:
        words += ["--items", str(int(options.phase_s * bytes_per_s / 16 / traffic.crossings))]

    with tempfile.TemporaryDirectory() as folder, open(f"{folder}/log", "a+") as log:
        jobs = [subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log,
                                 stderr=log, start_new_session=True)
                for command in launchers(words + ["--json"], options, folder)]
        stalls = Stalls(options.hosts, Troubles(options.stall_share, options.stall_ms / 1e3,
                                                options.slow_hosts, options.packet_us / 1e6,
                                                options.byte_ns / 1e9))
        stalls.start()
        samples, deadline = [network.sample()], time.time() + options.limit_s
        while any(job.poll() is None for job in jobs) and time.time() < deadline:
            time.sleep(TICK_S * max(1, options.hosts / 32))
            samples.append(network.sample())
        stalls.finish()
        for job in jobs:
            if job.poll() is None:
                os.killpg(job.pid, signal.SIGKILL)
        is_clean = not any([job.wait() for job in jobs])
        log.seek(0)
        output = log.read()
    if options.verbose:
        print(output, end="")
    results = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
    if not (is_clean and results and results[0]["verified"]):
        return output[-600:]
    return account(results[0], samples, traffic, bytes_per_s)


def print_row(label: str, found: dict[str, float]) -> None:
    print(f"{label:16}" + "".join(f"{100 * found[name]:8.1f}" for name in SHARES)
          + f" | {100 * found['steady']:6.1f} {found['item_bytes']:6.2f} {found['drops']:6.0f}"
          + f" {100 * found['busy']:3.0f} {found['seconds']:7.2f} verified", flush=True)


def main() -> int:
    options = parse_options()
    if os.getpid() != 1:
        isolated = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
        os.execvp("unshare", isolated + [sys.executable] + sys.argv)
    network = Network(Links(options.hosts, options.mbit, options.mtu, options.queue_kib,
                            options.offload_bytes, options.hidden_uplink))
    print(f"{options.hosts} x {options.each}, {options.mbit} Mbit/s, MTU {options.mtu}, "
          f"queue {options.queue_kib} KiB\n{'% of the link':16}"
          + "".join(f"{name:>8}" for name in SHARES) + " | steady B/item  drops cpu seconds",
          flush=True)
    shares: dict[str, list[float]] = {}
    failures = 0
    for _ in range(options.rounds):
        for label, case in (case.split(":", 1) for case in options.cases):
            found = run(case, network, options)
            if isinstance(found, str):
                failures += 1
                print(f"{label:16}NOT VERIFIED\n{found}", flush=True)
            else:
                shares.setdefault(label, []).append(found["payload"])
                print_row(label, found)
    for label, runs in shares.items() if options.rounds > 1 else ():
        print(f"{label:16}share of the link {statistics.median(runs):.3f} "
              f"({', '.join(f'{share:.3f}' for share in runs)})")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
