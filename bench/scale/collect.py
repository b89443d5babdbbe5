#!/usr/bin/env python3
"""Checks the records of run.py that have no verdict yet, and adds them to a file of runs.

Gather every machine's output folder under one folder first. Exits with 1 if a check fails.
"""

import argparse
import concurrent.futures
import hashlib
import json
import pathlib
import re
import subprocess
import sys
import tempfile

from jobs import digest_of, simulate_reads
from measures import RUNS, read_runs

# For drift since the clocks were compared.
SKEW_MARGIN_S = 0.01


def clock_skew_s(machines):
    offsets = machines["clock_offset_s"]
    return offsets["max"] - offsets["min"] + 2 * machines["clock_error_s"]["max"] + SKEW_MARGIN_S


def unpack(archive, scratch):
    folder = scratch / archive.name
    folder.mkdir()
    subprocess.run(["tar", "-xf", archive, "-C", folder], check=True)


def check_faults(record, gathered, programs, scratch):
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        archives = gathered.rglob(f"{record['name']}-*.tar.xz")
        list(pool.map(lambda archive: unpack(archive, scratch), archives))
    log = scratch / "faults.txt"
    log.write_text("".join(f"{line}\n" for line in record["faults"]))
    skew_s = round(clock_skew_s(record["machines"]), 3)
    check = subprocess.run([programs / "relay-chaos", "check", scratch, "--faults", log,
                            "--clock-skew", str(skew_s)], capture_output=True, text=True)
    output = check.stdout + check.stderr
    # A run in which the fault never came shows nothing.
    verdict = {"verified": check.returncode == 0 and bool(record["faults"]),
               "clock_skew_s": skew_s, "checker": [line[:400] for line in output.splitlines()]}
    if delay := re.search(r"Told after a (crash|cut).*worst (\S+) s", output):
        verdict["told_after_s"] = float(delay[2]) + (record["timeout_s"] if delay[1] == "cut" else 0)
    return verdict


def check_kmers(result, scratch):
    reads, counts = scratch / "reads.fa", scratch / "counts.jf"
    simulate_reads(result["genome_bases"], reads)
    if digest_of(reads) != result.get("reads_sha256"):
        return {"verified": False, "checker": ["no histogram, or awk made other reads there"]}
    subprocess.run(["jellyfish", "count", "-C", "-m", "31", "-s", str(8 * result["genome_bases"]),
                    "-t", "8", "-o", counts, reads], check=True)
    histogram = subprocess.check_output(["jellyfish", "histo", counts])
    is_equal = hashlib.sha256(histogram).hexdigest() == result["histogram_sha256"]
    return {"verified": is_equal,
            "checker": [f"the histogram {'equals' if is_equal else 'DIFFERS from'} Jellyfish's"]}


def check(record, gathered, programs):
    with tempfile.TemporaryDirectory(prefix="relay-collect-") as scratch:
        if "faults" in record:
            return check_faults(record, gathered, programs, pathlib.Path(scratch))
        if record["kind"] == "kmer":
            return check_kmers(record["result"], pathlib.Path(scratch))
    return {"verified": record["result"].get("verified", False)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gathered", type=pathlib.Path, help="searched to any depth")
    parser.add_argument("--bin", type=pathlib.Path, required=True, help="holds relay-chaos")
    parser.add_argument("--runs", type=pathlib.Path, default=RUNS,
                        help="bench/results/scaling/runs.jsonl")
    arguments = parser.parse_args()

    arguments.runs.touch()
    known = {(record["name"], record["began_at"]) for record in read_runs(arguments.runs)}
    has_failure = False
    for path in sorted(arguments.gathered.rglob("*.json")):
        record = json.loads(path.read_text())
        if (record["name"], record["began_at"]) in known:
            continue
        known.add((record["name"], record["began_at"]))
        record["result"] |= check(record, arguments.gathered, arguments.bin)
        with open(arguments.runs, "a") as runs:
            print(json.dumps(record, separators=(",", ":")), file=runs)
        is_verified = record["result"]["verified"]
        has_failure |= not is_verified
        print(f"{record['name']} {record['step']}: {'verified' if is_verified else 'FAILED'}",
              *record["result"].get("checker", []), sep="\n    ", flush=True)
    sys.exit(has_failure)


if __name__ == "__main__":
    main()
