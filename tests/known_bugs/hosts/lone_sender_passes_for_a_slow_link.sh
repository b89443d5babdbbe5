#!/usr/bin/env bash
# Promise (docs/launchers.md): a host that merely has more work is not named. All links are alike, and one host has the reads.
# shellcheck disable=SC2016,SC1091,SC2154
source "$(dirname "$0")/common.bash"
mkdir disk{0..3}
python3 -c 'import random
genome = "".join(random.Random(1).choices("ACGT", k=200_000))
for read in range(250_000):
    print(f">{read}", genome[read * 7919 % 199_000:][:150], sep="\n")' >disk1/reads.fa
cat >client <<'END'
#!/bin/sh -e
tc qdisc add dev eth0 root tbf rate 12mbit burst 64k limit 256k
cd "disk$RELAY_RANK"
echo done shaping
exec relay-kmer count reads.fa --histo histo
END
start 4
until grep -q "its link is the cause" out?; do
  [[ -e disk0/histo ]] && { echo "OK: nobody's link was named"; exit 0; }
  ((SECONDS < 140)) || { cat out?; echo "could not run: the job did not finish"; exit 2; }
  sleep 0.2
done
echo "BUG: $(grep -h "its link is the cause" out?)"
exit 1
