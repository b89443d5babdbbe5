"""Runs a case's contenders in turn, and keeps every run as one line of JSON."""

import json
import secrets
import shlex
import subprocess
import sys

KEPT_FIELDS = ("seconds", "updates", "updates_per_s", "seconds_per_epoch", "processes", "nodes",
               "hops", "wire_bytes", "max_bytes_per_process", "wait_p99_s", "node_bytes_per_s",
               "seconds_per_round")


class Refused(Exception):
    """A run whose figures must not count."""


def execute(command, timeout_s):
    """Returns the program's line of JSON, if it ended well and verified its result."""
    with subprocess.Popen(command, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as process:
        try:
            stdout, stderr = process.communicate(timeout=timeout_s)
        except subprocess.TimeoutExpired:
            # A launcher passes this signal on. Killing it could leave its processes running.
            process.terminate()
            raise Refused(f"still running after {timeout_s} s") from None
    if process.returncode != 0:
        raise Refused(f"exit status {process.returncode}: {stderr.strip()[-300:]}")
    lines = [line for line in stdout.splitlines() if line.startswith("{")]
    if not lines:
        raise Refused("printed no JSON")
    figures = json.loads(lines[-1])
    if figures.get("verified") is not True:
        raise Refused("not verified")
    return figures


def measure(command, timeout_s):
    try:
        figures = execute(command, timeout_s)
    except (Refused, OSError, json.JSONDecodeError) as error:
        print(f"\nrefused: {shlex.join(command)}\n  {error}", file=sys.stderr)
        return {"verified": False, "refused": str(error)}
    return {"verified": True, **{name: figures[name] for name in KEPT_FIELDS if name in figures}}


def run_round(case, commands, turn, path, timeout_s):
    """All get the same fresh seed, which also marks the round. They take turns at going first."""
    seed = secrets.randbits(48)
    names = list(commands)
    first = turn % len(names)
    for name in names[first:] + names[:first]:
        run = measure([*commands[name], "--seed", str(seed)], timeout_s)
        with path.open("a") as file:
            record = {"case": case.name, "contender": name, "seed": seed, **run}
            print(json.dumps(record, separators=(",", ":")), file=file)


def load(path):
    return [json.loads(line) for line in path.read_text().splitlines()]
