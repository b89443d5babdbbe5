#!/usr/bin/env bash
# Promise (docs/guarantees.md): a drain never ends the job. Here only the drained host has the reads of relay-kmer.
# shellcheck disable=SC2016,SC1091,SC2154
source "$(dirname "$0")/common.bash"
mkdir disk0 disk1 disk2
python3 -c 'import gzip, random, sys
bases = random.Random(1).randbytes(20000).translate(b"ACGT" * 64)
sys.stdout.buffer.write(gzip.compress((b">a\n" + bases + b"\n") * 500) * 60)' >disk2/reads.fa.gz
for node in 0 1 2; do
  env --chdir disk$node relay run -n 1 --no-pin --nodes 3 --node-rank $node --rendezvous "$rendezvous" \
    relay-kmer count reads.fa.gz --histo histo >log$node 2>&1 &
  launchers+=($!)
done
within 40 '(($(ps -o cputimes= --ppid "${launchers[2]}") >= 1))' || verdict 2 "the host did not begin to read"
kill -TERM "${launchers[2]}"
wait "${launchers[0]}" && verdict 0 "OK: the job finished"
wait "${launchers[2]}" || verdict 0 "OK: the drain did not pass for a success"
grep -q "no process that is left can read" log0 || verdict 2 "$(<log0)"
verdict 1 "BUG: the drain succeeded, and then: $(tail -n 2 log0)"
