# Can a total in the program's own memory survive a loss?

## The problem

A slice's function adds to a variable of its process, and the program sums those after `run_resumable`. After a loss the sum is short, since [finished slices](1870-a-long-phase-commits-its-slices.md) are not made again.

The manual of 08f545a7 said that "every slice is made again", and that "anything else that the phase changed goes back to the last commit". It said nothing of the program's own memory.
But a variable that each attempt set to zero then did see every slice once. Four processes counted their 64 slices so, and one was killed:

| The sum of 64 | 08f545a7 | Now |
|---|---|---|
| A kill late in the phase | 64 | 20 |
| A kill after its commit, before the sum | 0 | 0 |

So such a program was never right through every loss, unless it had another way to its total for an attempt that finds the phase committed. One that had is wrong now.

## Why no rule keeps it right

The program of `never_ends.sh` is itself such a program. It counts its slices in a variable of the attempt, through the same call, and prints the count. Relay sees nothing that tells this count from a total that matters.
For it to be right, one attempt must make all 64 slices. That takes 8.4 s, and a process dies every 6 s. So a rule that keeps the total right never ends that job, and one that refuses the program ends it with an error.

| Option | Why not |
|---|---|
| Make the finished slices again, and drop their updates | The job above never ends. It also costs every loss the time to read all input |
| Do that only until losses keep coming | The answer is then wrong more rarely, and still silently. A test with one kill would pass it |
| Do it only for the call that names a container, which is 08f545a7's | That is the job's call |
| Refuse a function that holds a reference which it may write through | Every function that updates a container holds one, and C++ shows no captures |
| Compare the stack or the heap before and after a slice | Buffers, counters and caches change too, and the job above would be refused |

None was built. The wrong answer stays in the README, and the step in the changelog.

## The right way

An `Array` beside the counts holds the totals: `relay::Array<std::uint64_t> totals{updates, 1}`, and `totals.add(0, bases)` at the end of each slice. That is one update a slice, and the commit of slices keeps it with them.
It is right after a loss at any time, in a new job, and in the second row above too. `Resuming.ATotalInAnArrayHasTheSlicesThatAreNotMadeAgain` kills the total's owner after a commit of slices,
and `Snapshots.OnlyTheKeysOfTheLostGetTheirUpdatesAgain` has such a total through a replay.
