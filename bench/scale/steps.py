"""The steps of a series, as written on the command line: KIND[:NAME=VALUE,...]. See README.md."""

import dataclasses
import pathlib

BENCH = ["relay-bench", "--json"]
RAW_TCP = ["yardstick-tcp", "--json"]
CLIENT = ["relay-chaos", "client", "--epochs", "long", "--push-seconds", "100000"]

COMMANDS = {
    "uniform": BENCH,
    "hot": [*BENCH, "--pattern", "hot"],
    "hot-keys": [*BENCH, "--pattern", "hot-keys", "--combine"],
    "empty": [*BENCH, "--items", "0"],
    "start": [*BENCH, "--items", "1000", "--recover"],
    "resume": [*BENCH, "--resume"],
    "phase": ["relay-phase", "--json"],
    "tcp": RAW_TCP,
    "tcp-into-one": [*RAW_TCP, "--pattern", "hot", "--into-one"],
    "kmer": ["relay-kmer", "count"],
    "kill": CLIENT,
    "pause": CLIENT,
    "split": CLIENT,
    "destroy": CLIENT,
}

SETTINGS = {"nodes": None, "launchers": 1, "per": 16, "limit": 120, "memory": 0,
            "genome": 2_000_000, "after": 8, "then": 5, "at": None, "kill": None, "drain": 0,
            "strike": None, "sent": 150_000_000}
STRIKES = ("process", "processes", "resets", "drain", "other", "destroy")


@dataclasses.dataclass
class Step:
    text: str
    kind: str
    settings: dict
    flags: list
    environment: dict
    other_bin: pathlib.Path | None = None

    @property
    def command(self):
        return [*COMMANDS[self.kind], *self.flags]


def parse_count(text):
    """12, 250k or 1.5M."""
    factor = {"k": 10**3, "M": 10**6}.get(text[-1:])
    return round(float(text[:-1]) * factor) if factor else int(text)


def parse_step(text):
    kind, _, options = text.partition(":")
    if kind not in COMMANDS:
        raise ValueError(f"{kind} is no kind of step. These are: {', '.join(COMMANDS)}")
    step = Step(text, kind, dict(SETTINGS), [], {})
    for option in filter(None, options.split(",")):
        name, _, value = option.partition("=")
        if name == "strike":
            if value not in STRIKES:
                raise ValueError(f"{value} is no kind of strike. These are: {', '.join(STRIKES)}")
            step.settings[name] = value
        elif name in SETTINGS and (kind, name) != ("phase", "kill"):
            step.settings[name] = parse_count(value)
        elif name.isupper():
            step.environment[name] = value
        elif name == "bin":
            step.other_bin = pathlib.Path(value)
        elif name in ("items", "updates"):
            step.flags += [f"--{name}", str(parse_count(value))]
        else:
            step.flags += [f"--{name}", value] if value else [f"--{name}"]
    return step
