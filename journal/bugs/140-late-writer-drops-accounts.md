# Bug 140: the statistics lacked healthy processes if a paused low rank woke late

**Mended** since this was written, by [a file for each process](../92-each-process-writes-its-own-statistics.md).

**Found by** someone attacking the fix of bug 131.

**How it showed.** Ranks 0 and 1 of 10 were paused for 7 s as the job ended. The file said `done`, and had five to
eight of the other ranks as not reported. Nothing warned of it.

**Cause.** The others gave up rank 0, handed their accounts to rank 1, and exited. Rank 0 woke. Rank 1 then handed it only
its own account, or was asked for only that, and what it held of the others was dropped.

**Fix.** A process that takes accounts while a lower rank is not known to be lost keeps them whole. It hands them in before its own, or gives
them one by one to a writer that asks. Once it has handed in, it takes no more. One that it turns away, or that finds it gone, tries the silent ranks
once more, for half a second each. The roll call is shorter by as much, so leaving takes no longer than before.

**Test.** `launcher.test_endings`, `LateWriter`.

**Cost.** Such a deputy needs memory for the accounts, some 20 KB each, and a call for each to pass them on. The usual writer keeps none. `AskAccount` has a new field.

A crash as the others left could cost an account too, since its verdict also named those that were leaving, and they were passed over. A verdict now says which had left in good order, and those are
still called (`test_a_crash_while_the_writer_collects_costs_no_other_account`). That can add a second's wait for the account of one that left long before.

**A holder that crashes, calls `exit()` or has written early** took the accounts along, and there was no file if nobody else was left. That is fixed for its host.
Each agent shares one piece of memory with its processes, the `AccountStore`. A process appends its own account as it leaves, and every one that is handed in to it. A writer adds from there
what it still lacks, under any launcher. An account that was only asked for is not kept, since its owner may go on counting.

If no process on its host has written in the last generation, `relay run` does, but only once every member anywhere is known to have gone, and it has the account of each that left in good order. Before that the outcome
is open, and a missing account means that there is another writer. It waits for nothing, and never replaces a file of the same job and generation, nor writes to a stream.

The tests are `launcher.test_endings.LostHolder` and `AccountStore.*`. `test_a_paused_writer_is_passed_over_and_spoils_nothing_later` required that the woken rank 0 stay missing. It now
requires that until the waking, and then a whole file with exact counts. That a poorer file replaces no fuller one is tested across hosts.

It costs, only with `RELAY_STATS`, one descriptor in each process and agent, and shared memory on the writer's host as the job ends: some 20 KB for each process, so about 80 MB at 4,096.
Past `ulimit -f` no more is kept. `Enrolment` has the program's name, `Enrolled` comes with a descriptor, and the ledger has a new flag.

**The last writer is on another host than the holder.** Once all of its processes have ended, a `relay run` whose host had a writer or took an account sends its store to the lowest rank elsewhere that has not gone.
That one puts it into its own store, so it goes on from host to host. The launcher makes one call at a time, from a thread, so that its agent still votes and no process waits.
Accounts that came that way never make a launcher write, or a slow rank's host would have a second file.

Of 500 jobs on two to four hosts with random exits, crashes and aborts, 33 lacked an account or the file before, and 4 after. In those four, ranks on different hosts ended within some 20 ms. No exit code differed. Three files said `done` beside a late crash or abort, and four before (bug 134).
The tests are three more in `LostHolder`. `test_a_paused_writer_that_wakes_on_another_host_does_not_spoil_a_fuller_file` now wakes rank 0 only after the other launcher has ended, since it would else be given the accounts, and write a whole file.

Such a launcher ends up to 4 s later if those that it calls are paused. It and the next host need memory for the accounts, as the writer's host does. There is a new question, `PassedOn`, within `RELAY015`.

**Given up,** if the holder's host is lost, has another launcher, or ends too late for the next writer (`known_bugs.140-accounts_stay_on_another_host`). No fix is possible in general. An owner may wait only 5 s for a paused process, and its agent ends with it. If the host that will survive is paused for those seconds, no copy can be put there.
Once the owner's host has ended its part, and the holder's has too or is lost, the account is nowhere that the last writer can reach.
To have each process send its account to more hosts would make it rarer still. That was not built: every leaver would wait for one more process, and many at once could use up the descriptors of one that is regrouping, as in bug 386.

So it is for the file itself, if the holder ends last under another launcher. That may kill the agent with its last process, and only a parent can tell how an `exit()` ended (bug 134).

**An attempt to break the store,** by its author. 400 jobs had random exits, crashes and aborts after the last epoch. Of the 170 on one host, 46 lacked an account or the file before, and none after. Of the 230 on several,
72 did before and 38 after. No count was wrong, no exit code either, and jobs took as long. One file said `done` beside a late crash elsewhere, as before (bug 134). A job of 256 processes took 1.8 to 2.2 s, and 1.8 to 2.5 s before.

**Attempt to break it.** In 16 schedules of pauses, wakings and kills, no account of a healthy rank was dropped, unless its holder was killed. But one was missing in 30% of jobs in which a rank called `exit(0)`
just as the others left. The verdict on that exit also named those that were leaving, so they passed each other over. After an exit that fails nothing, nobody is passed over now
(`test_an_exit_while_the_writer_collects_costs_no_other_account`). The writer then waits a second for the account of the one that exited.

**A further attempt to break it.** No healthy rank was missing in 64 jobs in which another called `exit(0)` as it left (it was in 19). Beside a crash, one was missing in 4 of 32, which was mended after that.

**A writer that leaves early** is fixed. An outside check found that the file lacked rank 0's own figures if it left in good order, wrote the file and ended, and the others failed only then. The next writer's edition replaced the first.
A writer now sends its own account with its request for the others', and each keeps it in case it writes next (`test_a_writer_that_left_early_is_in_the_next_edition`). That adds no call and no wait. `AskAccount` has another field, which makes a
request about as large as its reply. One that is paused throughout the asking does not get it.

**An attempt to break the early writer's fix.** It was in the later edition after an abort and after a regroup. By reading, nothing can be counted twice.

**Attempt to break it,** the store and the launcher's part. 400 random endings counted nothing twice, and none hung. With `--stats` a rank needs one more descriptor. A rank of another user could choose where the launcher wrote ([bug 328](328-statistics-for-another-user.md)).
And if a rank had written as it left an earlier generation, the launcher wrote nothing for a last writer that called `exit()`: the file said `failed` for a job that had recovered, or had old counts. Now only a writer or a file of the last generation
keeps it from writing (`launcher.test_endings.EarlierGeneration`). The figures that the earlier file had of that last writer go with it.

**An attempt to break that mend.** Among several hosts, a launcher with one old account replaced a fuller file, and a crash vanished from it. So only a job's sole launcher now replaces an earlier generation's file
(`test_but_not_with_the_few_accounts_of_one_host_among_several`). On several hosts that file stays.

**Attempt to break the passing on.** 79 jobs with a host cut off or paused, 56 with a waking writer and about 40 settings of `ulimit` changed no outcome or exit code, and ThreadSanitizer reported nothing.
At 300 processes no account was missing, where 198 were. It made an old fault likelier, which is mended ([bug 400](400-crash-vanishes-from-the-statistics.md)). A signal does not cut it short. The changed test was found as strict as before.
