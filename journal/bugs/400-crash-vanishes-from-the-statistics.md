# Bug 400: a crash vanished from the statistics when the launcher wrote them again

**Found by** someone attacking the fix of bug 140.

**How it showed.** On one host, rank 0 left and wrote the file, and another rank was killed meanwhile. The rest regrouped, and ended by `exit(0)`. The launcher's file said `done`, with no failure at all.

**Cause.** The launcher has only what is in the host's store. Rank 0 knew of the crash from accounts that it had asked for, and those are not kept.

**Fix.** A writer also keeps there the failures that it writes. The figures that it had of ranks that went on are still dropped, and those ranks show as not reported.

**Test.** `launcher.test_endings.EarlierGeneration`: `test_and_keeps_a_failure_that_the_first_writer_had_only_from_others`.

**Cost.** One more account in the store.

**Seen beside it, and not mended.** A rank that leaves just before a regroup can be missing on one host too, if the next generation ends within milliseconds: it keeps its account only after the verdict.
To keep it sooner would also count a rank that the verdict then excludes. It is part of [bug 140](140-late-writer-drops-accounts.md), and has no case of its own.

**Attempt to break it.** The failure that was kept could be a guess, made before the verdict. Being earlier, it displaced the verdict, and a lost host was named nowhere. Accounts that are passed on (bug 140) did the same with
"left before they knew why", as some always had. A verdict now replaces a guess, and keeps its time (`Summary.AVerdictReplacesAnEarlierGuess`).

**Two more attempts** found three older faults, which are mended.

- The cut-off side's verdict could reach the writer after the cut had healed, and displace the job's own. The file then named the survivors as lost. The writer's own verdict now has the last word (`Summary.TheWritersVerdictReplacesThatOfTheOtherSide`).
- The kept failures were not passed on to other hosts (`AccountStore.PassesOnTheFailuresThatAWriterKeptLater`).
- A file that passed `ulimit -f` killed its writer (`test_a_limit_on_the_size_of_files_kills_nobody`).

Those mends were attacked with 166 random cuts and pauses, and every `done` file agreed with what the survivors were told.
