# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and the
wrong guesses. Figures are as they were measured at the time, and [the manual](../docs/performance.md) has today's.

Each subsystem lists first the entries that explain today's design, and then its smaller decisions. A superseded entry
describes a design that has been replaced, and still tells what was tried. The first whole version is commit d4a1f91, tagged `baseline`.

## Routes and the endgame

- **Start with** [grid](01-grid.md), [endgame](04-endgame.md), [an empty epoch](150-an-empty-epoch-takes-one-wave.md).
- **Also:** [invitations](253-invitations.md), [crossings or neighbours](240-crossings-or-neighbours.md), [an empty epoch on many machines](1821-why-an-empty-epoch-is-slow-on-many-machines.md), [UCX](55-ucx.md).

## Links and credit

- **Start with** [links that resume](1750-a-link-outlives-its-connection.md), [turns and shares](1800-turns-and-shares.md), [connections are kept](2000-connections-are-kept.md), [one budget and one search](2470-one-budget-and-one-search.md).
- **Also:** [links](02-links.md), [flow control](03-flow-control.md), [pools and credit](60-pools-and-credit.md), [what credit waits for](70-what-credit-waits-for.md), [whose pool](71-whose-pool.md), [flushing on evidence](73-flushing-on-evidence.md), [the end of the window](24-the-end-of-the-window.md), [packets and wake-ups](18-packets-and-wake-ups.md), [lossy links](375-a-lossy-link-retries-sooner.md), [epoll or io_uring](11-epoll-or-io-uring.md), [packing](12-packing.md), [tags or runs](62-tags-or-runs.md), [where to narrow](72-where-to-narrow.md), [lending](161-lending.md), [lending with a core each](340-lending-with-a-core-each.md), [wide blocks](252-wide-blocks-never-joined.md), [giving up a link](1751-when-a-link-gives-up.md), [a link's next connection](1760-how-a-link-gets-its-next-connection.md), [one clock for a call](1761-one-clock-for-a-call.md), [a call proves its route](1901-a-call-proves-its-route.md), [a detour is a way to dial](1790-a-detour-is-a-way-to-dial.md), [collectives need no mesh](2001-collectives-need-no-mesh.md), [small shares behind a hidden queue](2002-small-shares-behind-a-hidden-queue.md), [what the rig missed](1801-what-the-rig-missed.md), [shares on a crowded core](2300-shares-on-a-crowded-core.md), [a slow host in the rush](2222-a-slow-host-in-the-rush.md), [a slow link among many hosts](2781-a-slow-link-among-many-hosts.md).
- **Superseded:** [how much to grant](61-how-much-to-grant.md) (by [1800](1800-turns-and-shares.md)), [pacing](162-pacing.md) (in part by [1800](1800-turns-and-shares.md)), [calls that go unanswered](26-calls-that-go-unanswered.md) (by [1790](1790-a-detour-is-a-way-to-dial.md)).

## The cores' work for an item

- **Start with** [what an item costs](1820-what-an-item-costs-before-any-table.md), [lanes](120-lanes.md).
- **Also:** [sorting or handing over](10-sorting-or-handing-over.md), [buffers and waiting](13-buffers-and-waiting.md), [hot targets](14-hot-targets.md), [rings and memory](15-rings-and-memory.md), [the hot core](66-the-hot-core.md), [what a wake-up costs](160-what-a-wake-up-costs.md), [what a turn costs](170-what-a-turn-costs.md), [yielding or sleeping](171-yielding-or-sleeping.md), [the inner loops](172-the-inner-loops-are-not-the-limit.md), [no call inside the gate](173-no-call-inside-the-gate.md), [lanes at 256 nodes](241-lanes-at-256-nodes.md), [sorting in batches](250-sorting-in-batches.md), [where 8 x 4 spends its time](251-where-8-by-4-spends-its-time.md), [cells for one target](341-cells-for-one-target.md), [what is left at 256 x 16](350-what-is-left-at-256-by-16.md), [lanes stay](1802-lanes-stay.md).

## Who has failed

- **Start with** [one agent a node](80-one-agent-a-node.md), [agents go round a dead path](1770-agents-go-round-a-dead-path.md), [one judge of removals](835-one-judge-of-removals.md), [one judge of bridges](2444-one-judge-of-bridges.md), [a busy agent still judges](2443-a-busy-agent-still-judges.md).
- **Also:** [who is in a list](100-who-is-in-a-list.md), [one peer, many machines](110-one-peer-many-machines.md), [reports through a leader](111-reports-through-a-leader.md), [not standing idle](191-not-standing-idle.md), [no memory](192-no-memory-is-a-loss.md), [who is owed a farewell](260-who-is-owed-a-farewell.md), [a second silent host](262-a-second-silent-host.md), [splitting the agent](263-one-job-a-file-in-the-agent.md), [a challenge without a welcome](264-a-challenge-without-a-welcome.md), [strangers and shortages](09-strangers-and-shortages.md), [what is retried](59-what-is-retried.md), [one regroup for dead links](116-one-regroup-for-a-conveyors-dead-links.md), [launchers by the hundred](1200-launchers-by-the-hundred.md), [bug 211 by likelihood](2202-bug-211-by-likelihood.md), [what a host sends in the background](2220-what-a-host-sends-in-the-background.md), [a bridge outlasts its processes](2742-a-bridge-outlasts-its-processes.md), [paths are tested before a host goes](2743-paths-are-tested-before-a-host-goes.md), [whose code is running](2780-whose-code-is-running.md).
- **Superseded:** [letting peers rest](112-letting-peers-rest.md) (by [1200](1200-launchers-by-the-hundred.md)), [a sparse mesh](113-a-sparse-mesh.md) (by [1200](1200-launchers-by-the-hundred.md)), [a sparse mesh by default](261-a-sparse-mesh-by-default.md) (by [1200](1200-launchers-by-the-hundred.md)), [a full mesh up to 512 hosts](834-a-full-mesh-up-to-512-hosts.md) (by [1200](1200-launchers-by-the-hundred.md)).

## Leaving and joining

- **Start with** [leaving at a commit](2040-leaving-at-a-commit.md), [joining](193-joining.md), [probation](1000-newcomers-are-on-probation.md), [the commit at which hosts leave fails](2400-the-commit-at-which-hosts-leave-fails.md).
- **Also:** [a leaver stays](830-a-leaver-stays-until-it-has-handed-over.md), [slow hosts](194-slow-hosts.md), [a link is judged by what it carries](2041-a-link-is-judged-by-what-it-carries.md), [deaths seconds apart](2042-deaths-seconds-apart.md), [whom a regroup waits for](130-whom-a-regroup-waits-for.md), [whom to trust with the state](273-newcomers-and-the-state.md), [leavers pass on farewells](2200-leavers-pass-on-farewells.md), [a newcomer's place](2701-a-newcomers-place.md).
- **Superseded:** [notice](190-notice.md) (in part by [2040](2040-leaving-at-a-commit.md)), [leaving with a commit](96-leaving-with-a-commit.md) (in part by [2040](2040-leaving-at-a-commit.md)).

## Starting a job

- **Start with** [start-up](05-start-up.md), [finding each other](50-invitations.md), [the same command starts again](2100-the-same-command-starts-again.md), [every commit compares files](2530-every-commit-compares-files.md), [mixes that can't be known](2532-mixes-and-exit-codes-that-cannot-be-known.md).
- **Also:** [keeping survivors alive](51-survivors.md), [faults at real sites](220-faults-at-real-sites.md), [a job of one is asked for](1740-a-job-of-one-is-asked-for.md), [one build in a job](1741-one-build-in-a-job.md), [files of one name are alike](1900-files-of-one-name-are-alike.md), [files that are loaded late](1950-files-that-are-loaded-late.md), [which address of the rendezvous](1742-which-address-of-the-rendezvous.md), [what exit code 0 means](91-what-exit-code-0-means.md), [starting without the bad hosts](115-starting-without-the-bad-hosts.md), [finding node rank 0](117-finding-node-rank-0-after-a-failure.md), [what a start costs](300-what-a-start-costs.md), [one roster a node](301-one-roster-a-node.md), [domains and interfaces](302-domains-and-interfaces.md), [half the empty job](360-half-the-empty-job.md), [what a regroup costs](361-what-a-regroup-costs.md), [system files stay uncompared](2204-system-files-stay-uncompared.md), [a closed library is seen](2860-a-closed-library-is-seen.md).
- **Superseded:** [a name starts one job](90-a-name-starts-one-job.md) (in part by [2100](2100-the-same-command-starts-again.md)).

## Security

- **Start with** [a relayed handshake](57-a-relayed-handshake.md), [encryption](2120-encryption.md), [nothing is destroyed at exit](2531-nothing-is-destroyed-at-exit.md).

## Updates and containers

- **Start with** [the layer](20-updates.md), [one way to hold an update](1831-one-way-to-hold-an-update.md), [counts in runs, which replace bundles](1830-counts-in-runs.md), [one path for updates](1851-one-path-for-updates.md), [lists in runs](1850-lists-in-runs.md), [work at the owner](1832-work-at-the-owner.md), [updates made and applied](2500-updates-made-and-applied.md).
- **Also:** [combining](21-combining.md), [variable items](22-variable-items.md), [feedback and misuse](58-feedback-and-misuse.md), [two threads at once](98-two-threads-at-once.md), [collectives](205-a-collective-is-an-epoch.md), [mailboxes that answer each other](206-mailboxes-rest-together.md), [fanning out](207-the-brake-gives-way.md), [small byte items](208-small-byte-items.md), [idle containers](209-idle-containers.md), [thread handles](230-thread-handles.md), [threads side by side](330-threads-apply-side-by-side.md), [reusing conveyors](282-reusing-conveyors.md), [sums for a waiting target](284-sums-for-a-waiting-target.md), [a gather probes once](365-a-gather-probes-once.md), [merging more than counters](366-more-than-counters-merge.md), [disjoint sets](367-disjoint-sets.md), [a new container](368-what-a-new-container-costs.md), [a table that grows in steps](63-a-table-that-grows-in-steps.md), [prefetching](64-prefetching.md), [keys, partitions and owners](141-keys-partitions-and-owners.md), [erasing and operations](143-erasing-and-operations.md), [walks](144-arrivals-wait-for-a-walk.md), [small counts](146-small-counts-do-not-wait.md), [a hot owner](147-helpers-for-a-hot-owner.md), [helpers without a switch](290-helpers-without-a-switch.md), [one intake for counts](2060-counts-pass-through-one-intake.md), [when packed lists do not pay](2062-when-packed-lists-do-not-pay.md), [strings](2063-strings-travel-as-messages.md), [lists come back packed](2083-lists-come-back-packed.md), [a count to measure](140-a-count-to-measure.md), [graphs against YGM](280-graphs-against-ygm.md), [every container call](281-every-container-call.md), [a long list grows where it lies](2260-a-long-list-grows-where-it-lies.md), [grouping appends is bound by instructions](2261-grouping-appends-is-bound-by-instructions.md), [places before stores](2281-places-before-stores.md), [beyond a cap lies a file](2820-beyond-a-cap-lies-a-file.md), [the containers' calls at ten times the size](2827-every-call-at-ten-times-its-size.md).
- **Superseded:** [counts wait for their segment](142-counts-wait-for-their-segment.md) (in part by [1851](1851-one-path-for-updates.md)), [lists grow once](145-lists-grow-once.md) (by [1850](1850-lists-in-runs.md)), [growing keyed lists](283-a-lane-tells-how-far-to-grow.md) (by [1850](1850-lists-in-runs.md)), [bundles](148-counts-in-bundles.md) (by [1830](1830-counts-in-runs.md)), [bundles without a switch](291-bundles-without-a-switch.md) (by [1830](1830-counts-in-runs.md)).

## Commits and restores

- **Start with** [a commit is a chain](1880-a-commit-is-a-chain.md), [when a commit counts](68-when-a-commit-counts.md), [a restore without a centre](2021-a-restore-without-a-centre.md), [one tolerance](2401-one-tolerance.md), [checks of commits](2404-checks-of-commits.md).
- **Also:** [what a commit is](67-what-a-commit-is.md), [what a commit costs](74-what-a-commit-costs.md), [testing a commit](76-testing-a-commit.md), [listed fields and labels](93-listed-fields-and-labels.md), [every format opens](94-every-format-opens.md), [where copies go](95-where-copies-go.md), [kernels first](1702-kernels-first.md), [moving only what was lost](132-moving-only-what-was-lost.md), [a code for large parts](133-a-code-for-large-parts.md), [a node to spare](271-a-node-to-spare.md), [carrying on during the timeout](272-carrying-on-during-the-timeout.md), [loading a hash map](356-loading-a-hash-map.md), [fewer bytes for a table](1881-fewer-bytes-for-a-table.md), [going on only when told](1700-going-on-only-when-told.md), [a name for each store](1030-a-name-for-each-store.md), [the first name takes it](2020-the-first-name-takes-a-commit.md), [containers of later stages](2024-containers-of-later-stages.md), [results without a job](2101-results-without-a-job.md), [parity for small parts of a wide job](2242-parity-for-small-parts-of-a-wide-job.md), [what a restore waits for](2221-what-a-restore-waits-for.md), [what a retry repeats](2700-what-a-retry-repeats.md).
- **Superseded:** [wider groups](2022-wider-groups.md) (in part by [2401](2401-one-tolerance.md)), [copies of what changed](131-copies-of-what-changed.md) (by [1880](1880-a-commit-is-a-chain.md)), [which store is it](800-which-store-is-it.md) (in part by [1700](1700-going-on-only-when-told.md)), [what a restore costs a large job](270-a-restore-of-16000-processes.md) (in part by [2021](2021-a-restore-without-a-centre.md)), [what a restore sends](355-what-a-restore-sends.md) (in part by [2021](2021-a-restore-without-a-centre.md)).

## Resumable phases

- **Start with** [a long phase commits its slices](1870-a-long-phase-commits-its-slices.md), [snapshots between commits](1872-snapshots-between-commits.md), [the pace of stops](2023-the-pace-of-stops.md), [the start of a phase is kept](2402-the-start-of-a-phase-is-kept.md), [a call names its phase](2571-a-resumable-call-names-its-phase.md), [a witness slice](2403-a-witness-slice.md).
- **Also:** [slices of a slow host](1871-slices-of-a-slow-host.md), [a write before a resumable phase](1701-a-write-before-a-resumable-phase.md), [when to deal slices again](2241-when-to-deal-slices-again.md).
- **Superseded:** [a total in the program's memory](2240-a-total-in-the-programs-memory.md) (by [2571](2571-a-resumable-call-names-its-phase.md)), [a plain phase on half of one](2243-a-plain-phase-on-half-of-one.md) (by [2402](2402-the-start-of-a-phase-is-kept.md)), [resuming a phase](69-resuming-a-phase.md) (by [1870](1870-a-long-phase-commits-its-slices.md)), [resuming the count](75-resuming-the-count.md) (by [1870](1870-a-long-phase-commits-its-slices.md)), [what resuming costs a calm phase](134-what-resuming-costs-a-calm-phase.md) (by [1870](1870-a-long-phase-commits-its-slices.md)), [side effects of a resumable phase](1720-side-effects-of-a-resumable-phase.md) (by [1870](1870-a-long-phase-commits-its-slices.md)), [losses faster than a replay](1031-losses-faster-than-a-replay.md) (by [1870](1870-a-long-phase-commits-its-slices.md)).

## C, bale and Python

- **Start with** [the C interface](52-c-interface.md), [convey.h](53-convey.md), [batches, turns and leaving](54-python.md).
- **Also:** [convey.h inline](65-convey-inline.md), [rules, not guesses](97-python-takes-rules-not-guesses.md), [records](2082-records-in-python.md), [records of doubles](2280-records-of-doubles.md).

## Seeing a job

- **Start with** [status and statistics](56-status-and-statistics.md), [each process writes its own](92-each-process-writes-its-own-statistics.md), [progress](2102-progress.md).

## K-mers and the pipeline

- **Start with** [counting](30-counting.md), [compaction](32-compaction.md), [the pipeline files runs](2081-the-pipeline-files-runs.md).
- **Also:** [sharing gzip](31-sharing-gzip.md), [recovery and output](33-recovery-and-output.md), [what is refused](99-what-relay-kmer-refuses.md), [more passes](210-more-passes.md), [counts to reuse](211-counts-to-reuse.md), [input as it comes](212-input-as-it-comes.md), [against kmc and fastk](213-against-kmc-and-fastk.md), [the lead writes behind](292-the-lead-writes-behind.md), [sharing BAM](293-sharing-bam.md), [the lead only writes](370-the-lead-only-writes.md), [squeezing buckets](371-squeezing-buckets.md), [its checkpoints](1730-checkpoints-of-relay-kmer.md), [behind a hidden launcher](1731-relay-kmer-behind-a-hidden-launcher.md), [slices of reads](2080-slices-of-reads.md), [a fault needs a second look](2861-a-fault-needs-a-second-look.md).

## Testing and the documents

- **Start with** [simulation](07-simulation.md), [fault testing](08-fault-testing.md), [a manual, not a record](310-a-manual-not-a-record.md), [a shorter CI](2570-a-shorter-ci.md).
- **Also:** [review of the fault tests](16-review-of-fault-tests.md), [which excuses stay](1523-which-excuses-stay.md), [limits and contradictions](1201-limits-and-contradictions.md), [Where the documents promise less than the brief](82-where-the-documents-promise-less.md), [seeds that can't drift](2744-seeds-that-cannot-drift.md).

## Measurements

- **Start with** [the final runs on real machines](2301-the-final-runs-on-real-machines.md), [the floors of the owner's side](2282-the-floors-of-the-owners-side.md), [the floors of keeping the state](2244-the-floors-of-keeping-the-state.md).
- **Also:** [where the time goes](1941-where-the-time-goes.md), [faults at the peak](1951-faults-at-the-peak-on-real-machines.md), [why they are half idle](1940-why-real-machines-are-half-idle.md), [the floors of the tables](2061-the-floors-of-the-tables.md), [what broke](40-scale.md), [does the new path win on real machines](221-does-the-new-path-win-on-real-machines.md), [toward a thousand](320-a-thousand-real-machines.md), [the whole phase](380-the-whole-phase.md), [against earlier versions and peers](381-against-earlier-versions-and-peers.md), [the whole against the last release](152-the-whole-against-the-last-release.md), [What the fixes cost](81-what-the-fixes-cost.md), [a later page](1202-what-these-fixes-cost.md), [the limits on real machines](2900-the-limits-on-real-machines.md).

## What is open

- **Start with** [what the mends of hangs and limits leave open](2903-what-the-mends-of-hangs-leave-open.md), [what the first mends leave open](2572-what-the-first-mends-leave-open.md), [what 54538ec7 left open](2303-what-the-release-leaves-open.md).
- **Superseded:** [what is left](1791-what-healing-links-and-plain-rules-leave.md) (by [2303](2303-what-the-release-leaves-open.md)), [what stays open in membership](1902-what-stays-open-in-membership.md) (by [2303](2303-what-the-release-leaves-open.md)), [what the faster phase leaves](1942-what-the-faster-phase-leaves.md) (by [2303](2303-what-the-release-leaves-open.md)), [what is open](1952-what-is-open-after-leaving-and-the-pipeline.md) (by [2303](2303-what-the-release-leaves-open.md)).

## Independent checks

Each record is by a model that had written none of the code: [the tests that changed with the mends of hangs and limits](verification/changed-tests-for-hangs-and-limits.md), [the tests that changed with kept starts and budgets](verification/changed-tests-for-kept-starts-and-budgets.md), [the changed fault tests](verification/changed-fault-tests.md), [the checks around bugs 1000 to 1133](verification/fixes-of-lost-commits.md), [the checks around bugs 800 to 963](verification/fixes-of-wrong-answers.md), [the promises, traced](verification/promises-traced.md), [the promises with counts](verification/promises-with-counts.md), [the promises with joins](verification/promises-with-joins.md), [the promises with notices](verification/promises-with-notices.md), [the promises with parity](verification/promises-with-parity.md), [commits](verification/commits.md), [exit codes](verification/exit-codes.md), [job names](verification/job-names.md), [kmer refusals](verification/kmer-refusals.md), [lists](verification/lists.md), [the promises](verification/promises.md), [python and threads](verification/python-and-threads.md), [statistics](verification/statistics.md), [stored types and formats](verification/stored-types-and-formats.md), [the ten rules again](verification/the-ten-rules-again.md), [a third attack](verification/third-attack.md), [threads and refusals again](verification/threads-and-refusals-again.md), [the last features](verification/last-features.md), [the tests that changed for links that heal](verification/changed-tests-for-healing-links.md), [the promises with detours](verification/promises-with-detours.md), [the changed tests of state and launchers](verification/changed-tests-of-state-and-launchers.md), [the promises with thirds](verification/promises-with-thirds.md), [the tests that changed for chains and slices](verification/changed-tests-for-chains-and-slices.md), [the promises with chains](verification/promises-with-chains.md), [the promises with leaving](verification/promises-with-leaving.md), [the same after the last fixes](verification/promises-with-leaving-again.md), [leads that led to no fix](verification/leads-on-launchers.md), [programs of the last release](verification/programs-of-the-last-release.md), [the promises at the release](verification/promises-at-the-release.md), [upgrades and unattended running](verification/upgrades-and-unattended-running.md), [the last changes](verification/the-last-changes.md), [the closing checks](verification/closing-checks.md), [the promises after the last fixes](verification/promises-after-the-last-fixes.md).

[Clients and keys at their limits](verification/clients-and-keys-at-their-limits.md) is by the model that mended them.
Three longer records are also by models: [how each promise is checked](verification/each-promise.md), [the numbered list of promises](verification/list-of-promises.md), and [the fault tests that changed with the agents](verification/fault-tests-for-agents.md). [The last sweeps of the simulators](verification/sweeps-with-leavers-as-thirds.md) were made by the author of the changes that they test.

## Bugs

Numbers up to 79 were known at commit 149963b. Those from 80 were found later, or had been seen there only once or by reading. Not every number was used.
[The index](bugs/README.md) lists them all, and [the open ones](../tests/known_bugs/README.md) are listed with their tests. [What the fixes cost](81-what-the-fixes-cost.md) has the timings, and so has [a later page](1202-what-these-fixes-cost.md).
[Where the documents promise less than the brief](82-where-the-documents-promise-less.md) goes through rows D1 to D18 of the list of promises.
