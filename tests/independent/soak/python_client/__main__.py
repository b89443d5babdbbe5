"""The soak's client for the Python package. It does what ../client/main.cpp does."""

import argparse
import os
import pathlib
import sys

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1]))

import clock


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--record", required=True, help="the file to append to")
    parser.add_argument("--seed", type=int, default=0, help="the same in every process")
    parser.add_argument("--per-host", type=int, required=True, help="processes on each host")
    parser.add_argument("--until", type=float, required=True, help="the Unix time at which to end")
    parser.add_argument("--plant", action="store_true", help="mishandle items in the first rounds")
    return parser.parse_args()


def main():
    options = parse_options()
    launch_rank = os.environ.get("RELAY_RANK", 0)
    with open(options.record, "a") as record:
        record.write(f"{clock.now():.4f} {os.getpid()} started {launch_rank}\n")
    # NumPy takes seconds to load on a crowded core, and host.py ends a launcher whose processes
    # are slow to report.
    import life
    return life.run(options)


if __name__ == "__main__":
    sys.exit(main())
