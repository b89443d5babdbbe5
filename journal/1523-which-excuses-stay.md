# Which of the checkers' excuses stay? Those that the brief allows, and those that an open bug needs

**The problem.** A reading of the simulator against the brief found that it let pass what the brief forbids. A checker that shares an excuse with the product can't see that bug.

**How each was tried.** Every run was judged once more without each excuse in turn: 155 of CI's simulated tests, and 70,000 fresh mixed seeds at timeouts of 10 and 30 s.
The table has how many runs then broke a rule, in CI and among the fresh seeds.

| Excuse | Runs | Now |
|---|---|---|
| Beside a firewall that refuses calls, a cut of half the timeout may cost a host | 0, 0 | **Removed.** A story written for it fails in 161 runs of 500 at 10 s, and in none at 4 or 30 s: [bug 211](bugs/211-rare-wrong-names-and-refusals.md) |
| News may wait for a paused agent whose process could not make a link | 0, 0 | **Removed** |
| Only a whole side of a cut has to go on, so a dead link may cost both its ends | 1, not tried | **Removed.** That found [bug 1522](bugs/1522-decision-stops-at-a-dead-link.md), and shows the last form of a dead link in bug 211. Both are mended |
| Once any new host is in, the rest may be kept out | 0, not tried | **Removed.** They may be only for want of room, by the product's limit worked out anew. Failed admissions are counted here too, and no longer read from the roster |
| What fails after an eviction is not its fault | 0, not tried | Stays: [bug 1425](bugs/1425-eviction-costs-a-copy.md). The story `eviction-before-failures` passes only because it drains the host. With `--plant curt-eviction` it does what `relay evict` does, and breaks the rule |
| A plain connection that was reset stays down while either end is paused | 167, 11 | `--deny reset-beside-a-pause`: [bug 69](bugs/69-paused-host-named.md) |
| News of an exit may wait for its own paused agent | 25, 19 | `--deny exit-under-a-paused-agent`: [bug 77](bugs/77-crash-under-a-paused-agent.md) |
| A side that is a quorum only with the paused waits for them | 992, 91 | `--deny paused-majority`: [bug 185](bugs/185-crash-beside-paused-agents.md) |
| News of a dead path may wait while all that could bridge it are paused | Not tried | Stays. Either answer could be wrong: [detours](1770-agents-go-round-a-dead-path.md) |
| An agent that was paused in a cut may need a timeout of its own | 0, 4 | `--deny second-timeout`: [bug 142](bugs/142-rare-late-news.md) |
| A list may lack a death behind a second cut | 76, 0 | `--deny second-cut`: [bug 1521](bugs/1521-death-behind-a-second-cut.md) |
| An evicted host may name those that left behind its cut | 1, 0 | `--deny missed-farewell`: [bug 1340](bugs/1340-evicted-host-misses-the-farewell.md) |
| A cut of five sixths of the timeout may cost a host | Not tried | Stays: [bug 190](bugs/190-cut-just-under-the-timeout.md). A silence can only be timed from the last answer |
| So may a cut of three eighths of the short timeout | 0, 0 at a half; 0, 2 at the timeout's own rule | Stays. The user asks for it, and the manual gives that figure |
| An outcome may wait for a paused agent that alone could know it | 0, 0 | Stays. Either answer could break P6 |
| So may a failure in which nobody is lost, or an order to evict that lies with it | 69, 65; and 0, 0 | Stays. Nobody has crashed, so the pause only delays |
| A job without state may keep new hosts out after three failed admissions in a row, and one with state until it has committed again | Not tried | Stays. Otherwise broken hosts that are started again and again keep a job from its work: [probation](1000-newcomers-are-on-probation.md). The first of the two is new in the checker |
| A farewell that a cut swallowed does not lower the quorum | 54, 0 | Stays. The others can't tell it from a side that goes on |

Each excuse behind `--deny` has an expected failure among [the open bugs](../tests/known_bugs/README.md). To remove those outright would fail CI's sweeps for known causes, and hide any new one among them.

A kill, an eviction or the pause limit no longer turns off the check that a majority goes on. It takes only that host out of the count.

## Ties on real processes

Of two hosts, one on probation loses a tie. Where the records did not show who was, `relay-chaos` and the soak took the host that fared better for the winner.
They now do so only where the records can't show it: after a resumable phase has failed, since a part of it may count as progress; if only processes that then died saw the commit;
after a fresh start, or three failed admissions; if a record is lost; or if a replacement on a third host may just have been in time. Even there, only one host may win.

## The model

The Spin model let an agent tell alone only if no ballot had begun anywhere, which no agent can know. The agents have that guard in two halves: a leader does without a vote only once that agent's kernel has its proposal,
and a teller reads what has come before it tells. `early_news.pml` now has just that, with the announcement and its adoption. It holds in 3.9 million states with two faults, and breaks with either half left out.
The model has three agents, so only one can announce at a time. It leaves out resets, and a pause between an agent's reading and its telling. By reading, those can cost the teller its place, but not the agreement of those that stay.
