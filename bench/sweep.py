# Runs relay-bench built with each design of the combiner in turn. usage: sweep.py NODES ROUNDS DESIGN...
import json, statistics, subprocess, sys
nodes, rounds, *designs = sys.argv[1:]
cases = [(designs[0], "uniform"), (designs[0], "hot-keys")]
cases += [(design, pattern + " --combine") for design in designs for pattern in ("uniform", "hot-keys")]
times = {case: [] for case in cases}
items = 30_000_000 if nodes == "1" else 12_000_000
for _ in range(int(rounds)):
    for design, pattern in cases:
        line = subprocess.check_output(f"/tmp/b{design}/bin/relay run -n 32 --emulate-nodes {nodes} /tmp/b{design}/bin/relay-bench --items {items} --json --pattern {pattern}", shell=True, stderr=subprocess.DEVNULL)
        result = json.loads(line.splitlines()[-1])
        assert result["verified"]
        times[design, pattern].append(result["seconds"])
for case, seconds in times.items():
    ratios = [own / plain for own, plain in zip(seconds, times[cases[0]])]
    print(*case, f"{statistics.median(seconds):.3f}s {statistics.median(ratios):.2f} ({min(ratios):.2f}-{max(ratios):.2f})")
