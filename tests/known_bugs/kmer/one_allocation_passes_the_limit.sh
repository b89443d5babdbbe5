#!/bin/bash
# docs/kmer.md: --max-memory is "a limit for each process". A table that doubles passes it before the next check.
source "$(dirname "$0")/common.bash"

reads 1500 10000 >reads.fa
python3 - <<'END'
import os, subprocess, sys
for limit in range(100, 300, 20):
    job = subprocess.Popen(["relay-kmer", "count", "-n", "1", "-q", "reads.fa", "--updates", "--resume",
                            "--max-memory", f"{limit}M"], stderr=subprocess.PIPE, text=True)
    errors = job.stderr.read()
    peak = os.wait4(job.pid, 0)[2].ru_maxrss // 1024
    if "too little memory" not in errors:
        print(errors)
        sys.exit(2)
    if peak > 1.1 * limit:
        print(f"BUG: with --max-memory {limit}M the process reached {peak} MiB")
        sys.exit(1)
print("ok: it stayed within a tenth of every limit")
END
