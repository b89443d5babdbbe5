# Which failures are retried, and how is the bound counted?

## The problem

The documents taught `while (run_phase(job) == failed) job = job.regroup();`. On a failure that the
program itself causes, such as `overflow`, that loop runs for ever and prints nothing. `relay-kmer`,
`relay-bench` and the examples each had a loop of their own, and no two retried the same reasons.

## The choice

`Job::run_with_recovery` retries `lost`, `broken_link` and `regrouping`, since their causes lie outside
the phase. It does not retry `misuse`, `overflow` or `aborted`, which the same code and input would bring
about again, nor `excluded`, after which a regroup is refused. An overflow depends on timing, so a retry
might get through. That would only hide a cap that is too small.

A loss can be the program's fault too: one bad record crashes whoever reads it. So retries have a bound.

| Count | For | Against |
|---|---|---|
| The attempts of this call | It is what one expects, and a long job never uses it up. | A replacement starts from zero. When the others give up and leave, it would regroup without them and go on. |
| The job's generation | Every process knows it, newcomers too, so all stop together without a message. | A job that expects more than 20 losses in its life must say so. |

We count generations. A caller that knows of progress, as from a commit that every process has seen,
can pass the generation of that moment plus an allowance.

The function keeps no state between attempts. So C calls it directly, and Python, which must run the
phase on its own thread, calls it for one regroup at a time. The rules exist once.

The clients of the fault tests keep their own loops. They must regroup after every failure, to record
what a process that was excluded is told.
