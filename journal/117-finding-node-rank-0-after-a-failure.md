# Survivors look for node rank 0 after a failure too

A launcher was killed and started again with `--rejoin`, and the survivors regrouped 5 s later. Node rank 2 was admitted, and node rank 0 never.

A restarted node rank 0 learns of the job only when a survivor calls it. Survivors did not call between being told of a failure and asking to regroup, and a regroup that
waits for no replacements is over before the next call. That rule kept a failed job from drawing in the next one at the same address, when jobs had no names.

| Option | What speaks against it |
|---|---|
| Make each regroup wait for a call | It slows every regroup after the loss of node rank 0, mostly for nothing. |
| Call until the processes have left, or been refused a regroup | A second job of the same name, on hosts that have forgotten it, now meets the first. |

The second was chosen. [A name starts one job](90-a-name-starts-one-job.md), so that meeting is right: without `--rejoin` the newcomer is refused, and with it, it has asked to return.
A job of another name forms as before. In the case above, node rank 0 was then admitted in both tries.
