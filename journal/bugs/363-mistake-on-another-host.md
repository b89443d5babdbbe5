# Bug 363: a mistake on the command line of any host but the first was explained nowhere

**Found by** a tester of `relay-kmer`.

**How it showed.** With `--histo` naming an input on the second host alone, the logs said only that a rank had exited with code 2.

**Cause.** Only rank 0 printed, as if all processes had one command and saw the same files.

**Fix.** The first process of each `relay run`, or of each host under another launcher, prints. Joining the job to agree on one message
won't do, since the mistake may be that the statistics would overwrite an input. The other programs print such a mistake in every process.

**Test.** `kmer.errors.BadArguments`, `test_a_mistake_on_the_second_host_alone` and the next.

**Cost.** A mistake that all hosts have is printed once for each, and so is the help.

**Limit.** If a wrapper gives the processes of one host different arguments, only the first explains its mistake. The launcher names the others and their code.

**Attempt to break it.** Nine ways of launching printed one message for each host. By reading, a replacement under `--restart` prints none.
