# Only a call of `leave()` shrinks a job without a list

Three known issues gave a wrong list: [216](bugs/216-error-exit-instead-of-regrouping.md), [462](bugs/462-node-that-has-left-counts-against.md),
and seed 3061707999 of [211](bugs/211-rare-wrong-names-and-refusals.md). Each had a case that showed it. In each, Relay inferred something that it could have been told.

## A process that ends instead of regrouping

Any orderly end was taken for the wish to shrink the job, unless an exception was seen: by `std::uncaught_exceptions()` in C++, and by a
wrapper round `sys.excepthook` in Python. So `return 1` and `sys.exit(3)` were in no list, and a program that hands out the work of the lost dropped theirs.

| Option | Why, or why not |
|---|---|
| Wait for the exit code | It comes any time later, and under other launchers never. Not built |
| Name every leaver | Built for bug 186 and undone: no program could then shed ranks in one regroup |
| Treat an end without `leave()` as a crash | Every job that just returns from `main` would race its own last epoch. Not built |
| **Leave in good order as before, and say whether the program called `leave()`** | Chosen |

The flag counts in one place, where a succession is drawn. A job whose processes all finish draws none, so its end is unchanged.
`convey.h` and Python leave from exit handlers, and would have passed for deliberate. Both now call `leave_at_exit()`.

**Cost.** A program that sheds ranks by returning from `main`, and regroups by hand just once, now finds the next generation failed. `run_with_recovery` does not count that regroup.
Two tests of the statistics did just that.

**A wrong guess.** The wrapper round `sys.excepthook` seemed only to classify. It also left the job at once, where Python would first wait for the script's other threads.
Without it, a script with a thread that is no daemon stays in the job after an uncaught exception, and the others wait as for any live process.
Its removal was therefore undone: the wrapper stays, only to leave early, and decides no list.

## A node whose processes have left and run on

The launcher said farewell when its children had ended. Its agent now does so when they have left, unless an applicant waits there or one of them was lost.
The survivors can't just discount such a node when it dies: it may have voted since its last report, and only a farewell carries its last votes.

**Cost.** A process that leaves and then dies of a signal is not replaced if its node has left: the replacement is refused, and told why. To hold the farewell under `--restart`
would have kept the bug there. The launcher's word on such a death no longer reaches other hosts. A launcher that is killed between the last `leave()` and its farewell still counts against the rest.

## A minority's list

An agent without a quorum holds no ballot, so nothing showed it who was still there. It asked for fresh answers only after a pause of its own. In the seed, a host lost power 8 ms after its report,
and was kept on that report 0.64 s later. Now each host that the ruling would keep must answer after the ruling is ready, or time out. That deletes the special case for pauses.
It costs a minority one roll call, or the timeout if one of its hosts is dead.

## How it was checked

In the simulator, every other process that gives up now does so without `leave()`, and `check_lists` excuses only those that call it. `check_vacated_nodes` wants a farewell within 0.5 s of a node's last leaver.

| Run | Result |
|---|---|
| `--plant silent-exit`, the old rule, 150 seeds | 8 are caught |
| The story `launcher-dies-after-its-ranks-left`, with `--plant late-farewell` | 20 of 20 are caught, and the survivor is refused in all |
| That story without the plant | 200 of 200 regroup |
| Seed 3061707999 | Passes |
| 20,000 fresh mixed seeds at 4 s | 4 complaints, see below |
| 296,000 more, over timeouts of 2, 4, 10 and 30 s, signed and not | None |

Three of the four said that an agent was slow to leave. The simulator's agent now outlives its farewell while a process runs on, in the one that was traced a frozen spare, and the checker timed its end.
It now times the farewell, with the same limit. The fourth, 2165338702, refuses a majority after a reset beside a paused host, and has the same trace without these changes: [bug 69](bugs/69-paused-host-named.md).

With real processes, `LateLosses` and `NodesThatHaveLeft` in `launcher.test_recovery`, and `python.test_failures`, each have a case that fails on the release before.

**An old seed came back.** Seed 631013049 at 30 s, of [bug 211](bugs/211-rare-wrong-names-and-refusals.md), failed again. One farewell comes 5 ms sooner, which moves every later delay; with `--plant late-farewell` it passes.
The frozen host now wakes and times the other out before it hears of the succession. So the paused process that was rightly refused is named to its neighbour, who is told `lost` and not `excluded`.
The checker allows that only once a process has read its refusal. One way out was to have the checker excuse a process once its refusal is sent. That would have weakened a fault test, so the system was mended instead:
a node with a refused member that is seated and still runs refuses its newcomers too. That costs a spare in this one race. To seat the refused process as if it were waiting
was also considered, but one that has read its refusal and lives on would then hold up the next generation for ever. The seed and the checker are unchanged.
