#!/usr/bin/env bash
# A commit with one spare copy outlives one crash, whatever was evicted meanwhile. Here a healthy
# host is evicted, and a process dies before the next restore. With CONTROL=1 the host is drained.
# shellcheck disable=SC1091,SC2154,SC2016
if [ $$ != 1 ]; then
  unshare --pid --fork --mount-proc true || exit 2
  exec unshare --pid --fork --kill-child --mount-proc "$0" "$@"
fi
source "$(dirname "$0")/common.bash"
cat >count.py <<'END'
import os, relay
checkpoints = relay.Checkpoints(copies=1)
def attempt(job):
    if job.size == 2 and os.environ["RELAY_RANK"] == "1":
        os.kill(os.getpid(), 9)
    updates = relay.Updates(job)
    counts = relay.HashMap(updates)
    for phase in relay.State(checkpoints, updates).phases(2):
        counts.add(list(range(100)))
        while job.generation == 0 and phase == 1:
            open("running", "w").close()
            updates.finish()
    print("finished")
relay.Job.join().run_with_recovery(attempt)
END
for host in 0 1 2; do
  relay run -n 1 --no-pin --nodes 3 --node-rank "$host" --rendezvous "$rendezvous" \
    "$1" count.py >"out$host" 2>&1 &
  launchers+=($!)
done
within 30 '[ -e running ]' || verdict 2 "the job did not start"
order=evict
[ -z "$CONTROL" ] || order=drain
timeout 30 relay "$order" --pid "${launchers[0]}" --rank=2
within 30 'grep -qE "finished|state is gone" out0' || verdict 2 "the job went wrong in another way"
grep -q finished out0 && verdict 0 "OK: the job kept its state"
verdict 1 "BUG: one crash after an eviction lost a commit that had a spare copy"
