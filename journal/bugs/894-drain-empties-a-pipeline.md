# Bug 894: a drain left a pipeline with no output and the exit code 0

**Found by** an independent check of `relay-kmer`.

**How it showed.** Node rank 0 ran `relay-kmer count --dump - | NEXT` and was drained. The lines went to another launcher's
output, and all launchers exited with 0.

**Cause.** The launcher ignored the exit code of a drained rank, since most programs exit with 1 after any failure. A program
could not say that its host still owed something.

**Fix.** The launcher passes on one code of a drained rank, 75 (`EX_TEMPFAIL`). With an output named `-`, the processes of
`relay-kmer` that have shared a node with rank 0 exit with it when they are excluded.

**Not chosen.** To refuse the drain, and make SIGTERM an ordinary loss. The pipeline would fail all the same, and the hand-over
would be lost.

**Cost.** None. The drain still hands over, and the job finishes.

**Test.** `kmer.hosts.Hosts`.

**Attempt to break it.** With a spare, node rank 0 stayed in the job after rank 0 had moved, and exited with 0. So the rule is now about the launcher,
which a process knows by `RELAY_NODE_RANK`: those of node rank 0 exit with 75 if they are excluded, or if another launcher's process has printed.
