# Three old limits were looked at again, and each has a twin that is right

None was run again. The entries named here have the runs.

| What | The run that looks the same, and must pass | Entry |
|---|---|---|
| Two samples mix under one name: a loop always gives `--rejoin`, a rank dies before `join()`, or a process skips a join | A supervisor tries one job again, or a rank is only slow. Name, command, build and order of calls are the same, and Relay never sees the input | [895](bugs/895-failed-start-kept-its-name.md) |
| All ranks exit with 0 between epochs, or a wrapper hides the code | The program has finished. Under `srun --no-kill` with every node lost, no process of Relay's is left to give a code | [891](bugs/891-regroup-without-work.md), [21](bugs/21-zero-for-an-unfinished-job.md) |
| Behind a wrapper that hides the launcher, each copy runs a whole job | A command at a prompt. Each copy's answer is right | [1731](1731-relay-kmer-behind-a-hidden-launcher.md) |
