#!/usr/bin/env python3
"""Starts a job on many namespaces, of which a few have dead links, and says who was left out.

It needs root, and RELAY_BIN. Its exit code is 0 if all hosts ran the job.
"""

import argparse
import contextlib
import json
import random
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
TESTS = Path(__file__).resolve().parents[1]
sys.path += [str(TESTS / "support"), str(TESTS / "independent/soak")]

from local import Machines, address  # noqa: E402
from programs import finish, new_job, program, started  # noqa: E402


def cut(machines, bad, share, draw):
    """Each bad host loses that share of its links, and no others."""
    hosts = range(len(machines.names))
    rules = []
    for host in bad:
        others = [other for other in hosts if other != host]
        ports = ", ".join(f"port{end}" for end in draw.sample(others, int(share * len(others))))
        rules += [f"iifname port{host} oifname {{{ports}}} drop",
                  f"oifname port{host} iifname {{{ports}}} drop"]
    machines.filter(rules)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=48)
    parser.add_argument("--bad", type=int, default=3)
    parser.add_argument("--share", type=float, default=0.1, help="of a bad host's links")
    parser.add_argument("--change", type=float, help="seconds until other links of theirs die")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    draw = random.Random(options.seed)
    bad = sorted(draw.sample(range(1, options.hosts), options.bad))
    variables = new_job() | {"RELAY_SECRET": "only for a rehearsal"}

    with Machines(options.hosts) as machines, contextlib.ExitStack() as stack:
        cut(machines, bad, options.share, draw)
        began = time.monotonic()
        launchers = [stack.enter_context(started(
            [*machines.on(host), program("relay"), "run", "-n", 1, "--nodes", options.hosts,
             "--node-rank", host, "--rendezvous", f"{address(0)}:7000",
             "--min-nodes", options.hosts * 3 // 4, program("launcher-roll-call")], variables))
            for host in range(options.hosts)]
        while options.change and launchers[0].poll() is None:
            time.sleep(options.change)
            cut(machines, bad, options.share, draw)
        first = finish(launchers[0])
        seconds = time.monotonic() - began
        codes = [0] + [finish(launcher).returncode for launcher in launchers[1:]]

    print(first.stderr, end="")
    event = json.loads(first.stdout)
    failed = [host for host, code in enumerate(codes) if code != 0]
    print(f"bad {bad}, missing {event['missing']}, failed {failed}, "
          f"generation {event.get('generation')}, {seconds:.1f} s")
    return first.returncode or bool(event["missing"] + failed)


if __name__ == "__main__":
    sys.exit(main())
