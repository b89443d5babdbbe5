#!/usr/bin/env bash
# Promise (docs/guarantees.md): a loss changes no result. In a loop around commit(), one phase asks
# through a gather of a second Updates and then runs an inner State. The next takes the answers, and
# a process is killed in it. Without the inner State, take_answers() is refused.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
cat >case.py <<'END'
import os, numpy as np, relay
job = relay.Job.join()
outer, inner = relay.Checkpoints(name="outer"), relay.Checkpoints(name="inner")
def attempt(job):
    side = relay.Updates(job)
    table = relay.Array(side, size=1000, name="table")
    table.local[:] = 1
    lookup = relay.Gather(side, table)
    inner_state = relay.State(inner, relay.Updates(job))
    updates = relay.Updates(job)
    total = relay.Array(updates, size=1, name="total")
    state = relay.State(outer, updates)
    state.restore()
    while state.phase < 2:
        if state.phase == 0:
            lookup.ask(np.arange(job.rank, 1000, job.size))
            side.finish()
            list(inner_state.phases(1))
        else:
            if job.generation == 0 and job.rank == 2:
                os.kill(os.getpid(), 9)
            total.add([0], [int(lookup.take_answers()[0].sum())])
        state.commit()
    if len(total.local):
        print(total.local[0])
job.run_with_recovery(attempt)
END
result=$(launch 50 -n 3 --emulate-nodes 3 "$1" case.py 2>errors)
grep -q 'MisuseError: take_answers' errors && verdict 0 "OK: the program is refused"
[[ -n $result ]] || verdict 2 "the job gave no result: $(<errors)"
((result == 1000)) && verdict 0 "OK: the result is right"
verdict 1 "BUG: the result is $result, where a calm run gives 1000"
