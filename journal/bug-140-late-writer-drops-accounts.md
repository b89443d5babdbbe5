# Bug 140: the statistics lacked healthy processes if a paused low rank woke late (partly open)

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

**Left to try.** Accounts that were handed in are lost if their holder crashes or calls `exit()`, and there is no file if nobody else is left (`known_bugs.140-writer_takes_accounts_along`). So are those that an early writer held, from a later
edition (`known_bugs.140-early_writer_takes_accounts_along`). Their owners have exited by then, and to keep them until the last file is written would make every rank wait for the slowest. No other process is sure to outlast the holder, but its launcher is.
The exact way is for the holder to keep the accounts in memory that it shares with `relay run`, and for that to write the file, or merge them into a later writer's. It was not built.

**Given up,** where the holder's whole host is lost. No fix is possible in general. An owner may wait only 5 s for a paused process, and its agent ends with it. If the host that will survive is paused for those seconds, no copy can be put there.
Once the owner's host has ended its part and the holder's is lost, the account is nowhere that the last writer can reach.

**Attempt to break it.** In 16 schedules of pauses, wakings and kills, no account of a healthy rank was dropped, unless its holder was killed. But one was missing in 30% of jobs in which a rank called `exit(0)`
just as the others left. The verdict on that exit also named those that were leaving, so they passed each other over. After an exit that fails nothing, nobody is passed over now
(`test_an_exit_while_the_writer_collects_costs_no_other_account`). The writer then waits a second for the account of the one that exited.

**A further attempt to break it.** No healthy rank was missing in 64 jobs in which another called `exit(0)` as it left (it was in 19). Beside a crash, one was missing in 4 of 32, which was mended after that.

**A writer that leaves early** is fixed. An outside check found that the file lacked rank 0's own figures if it left in good order, wrote the file and ended, and the others failed only then. The next writer's edition replaced the first.
A writer now sends its own account with its request for the others', and each keeps it in case it writes next (`test_a_writer_that_left_early_is_in_the_next_edition`). That adds no call and no wait. `AskAccount` has another field, which makes a
request about as large as its reply. One that is paused throughout the asking does not get it.

**An attempt to break the early writer's fix.** It was in the later edition after an abort and after a regroup. By reading, nothing can be counted twice.
