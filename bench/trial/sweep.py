"""sweep.py ROUNDS 'ARGUMENTS' 'KNOB=VALUE ...'...: runs each setting in turn, and sums up all calls so far."""
import json, os, statistics, subprocess, sys
log = "../sweep.json"
rates = json.load(open(log)) if os.path.exists(log) else {}
for _ in range(int(sys.argv[1])):
    for knobs in sys.argv[3:]:
        for arguments in sys.argv[2].split(","):
            run = json.loads(subprocess.check_output(f"{knobs} build/bin/relay run -n 32 ./hot_core {arguments}", shell=True))
            assert run["verified"]
            rates.setdefault(f"{arguments[0]} {knobs}", []).append(run["updates_per_s"] / 1e6)
json.dump(rates, open(log, "w"))
for name, runs in sorted(rates.items()):
    print(f"{name} {statistics.median(runs):.0f} ({min(runs):.0f}-{max(runs):.0f})")
