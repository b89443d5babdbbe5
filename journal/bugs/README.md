# Bugs

Each file tells how one bug showed, its cause, its fix, its test, what the fix cost, and what an attempt to break the fix found.
[Those that are still open](../../tests/known_bugs/README.md) are listed with their tests. Not every number was used.

| Bug | Title |
|---|---|
| [1](01-unsaved-part.md) | A restore was done without one process's part |
| [2](02-stale-side.md) | A side that was left behind replaced newer commits |
| [3](03-local-directories.md) | Commits to node-local directories were done, and could not be restored |
| [4](04-first-exit-kills-the-rest.md) | Before Linux 5.6, the first rank to exit killed its neighbours |
| [5](05-stdout-replaces-file.md) | `--histo /dev/stdout >> FILE` replaced FILE |
| [6](06-manifest-removed.md) | A manifest was removed before there was a new one |
| [7](07-listed-part-removed.md) | A manifest listed a part that its owner had removed |
| [8](08-python-values.md) | Python's `state.values` lost what was put into it |
| [9](09-newcomer-forgets.md) | A newcomer vouched that nothing was committed |
| [10](10-two-states.md) | The older of two States committed in vain |
| [11](11-planted-commits.md) | Another user's commit was believed, and made-up numbers did harm |
| [12](12-output-filter-is-killed.md) | An output filter was killed in silence, with exit code 0 |
| [13](13-force-replaces-input.md) | `--force` replaced an input behind a bind mount |
| [14](14-two-jobs-merge.md) | Two jobs became one |
| [15](15-handler-overtakes.md) | Handlers' updates overtook one for which the program waited |
| [16](16-input-known-by-its-ends.md) | An input was known by its size and its ends |
| [17](17-changed-struct.md) | A struct whose field was widened was restored as garbage |
| [18](18-values-before-first-commit.md) | A job that committed nothing planted its values in the next |
| [19](19-prefilled-map.md) | Keys from before the restore stayed beside the committed ones |
| [20](20-differing-calls.md) | Processes that differed hung, miscounted or swapped data |
| [21](21-zero-for-an-unfinished-job.md) | `relay run` exited with 0 though the job never finished |
| [22](22-key-constructor.md) | A key's default constructor broke the hash map |
| [23](23-add-own-local.md) | Python's `a.add(keys, a.local)` read amounts that were changing |
| [24](24-peek-ends-loan.md) | `peek_batch()` freed the batch that `pull_batch()` had lent |
| [25](25-truncated-bgzf.md) | Truncated BGZF passed for whole |
| [26](26-error-behind-a-loss.md) | An error that came just after a loss was forgotten |
| [27](27-half-salvaged.md) | A refused allocation in a salvage counted updates twice |
| [28](28-statistics-call-a-failed-job-done.md) | The statistics said "done" for an aborted job |
| [29](29-wrapped-fastq-counted-twice.md) | Wrapped FASTQ was counted twice, or refused |
| [30](30-damaged-gzip-kept.md) | Damage in a split gzipped file was kept across a loss |
| [31](31-swapped-invitations.md) | Swapped invitations mixed two jobs |
| [32](32-late-publish.md) | An excluded rank 0 published a commit that a restore had ruled out |
| [33](33-changed-slice.md) | A slice that changed was noticed only sometimes |
| [34](34-like-containers.md) | Two like containers that are made in different orders swap their updates |
| [35](35-a-window-of-one-block.md) | With large blocks, a little packet loss stopped the epoch for ever |
| [36](36-event-storm.md) | A stranger overflowed the launcher's stack |
| [37](37-lingering-socket.md) | A stranger's lingering socket froze an agent |
| [38](38-conveyor-beside-a-phase.md) | A conveyor beside an open phase deadlocked (open) |
| [39](39-overflow.md) | Walks, searches and pauses failed with `overflow` |
| [40](40-launcher-waits-for-the-expelled.md) | `relay run` never ended after the pause limit had expelled a hung process |
| [41](41-unfinished-commits.md) | Unfinished commits filled the disk |
| [42](42-one-lost-reset.md) | One lost reset kept a job from starting |
| [43](43-pause-limit-expels-healthy.md) | With a pause limit, `relay-kmer` expelled its own processes |
| [44](44-ucx-tcp.md) | A stranger could write to any address through `ucx-tcp` |
| [45](45-silent-crowd.md) | A silent crowd failed a job (open) |
| [46](46-starved-sender.md) | A forwarder starved one sender for as long as another streamed |
| [47](47-full-standard-error.md) | A full standard error held back the news of a crash |
| [48](48-elastic-bounds.md) | Elastic conveyors whose bounds differed overran the heap, or hung |
| [49](49-daemon-thread.md) | A Python daemon thread inside Relay aborted a job that had succeeded |
| [50](50-forked-child.md) | A forked child that returned from `main()` failed its parent's job |
| [51](51-long-timeout.md) | A job with a long timeout could not start on a host that had booted lately |
| [52](52-finished-job-redone.md) | A slow process did a finished job again |
| [53](53-memory-overshoot.md) | `--max-memory 300M` reached 520 MiB |
| [54](54-weak-secret.md) | Weak and readable secrets were accepted |
| [55](55-private-output-made-public.md) | A private output became readable by all |
| [56](56-extra-container.md) | An extra container in one process hung the job (open) |
| [57](57-colliding-keys.md) | Crafted long keys collided under every multiplier |
| [58](58-agent-dies-with-its-starter.md) | With a PID namespace for each rank, one rank's end kills the host's agent (open) |
| [59](59-slow-network.md) | A slow network ended the job |
| [60](60-two-lists.md) | Survivors that went on together held different lists |
| [61](61-one-way-firewall.md) | After a firewall closed ports in one direction, some were never told |
| [62](62-minority-evicts.md) | A minority that came back evicted the majority |
| [63](63-dropped-vote.md) | A host whose processes had died gave up its vote (open) |
| [64](64-cuts-taken-for-a-deaf-link.md) | Cuts within the timeout were taken for a deaf link |
| [65](65-many-agents.md) | Among hundreds of agents a crash is told late (fixed at 512, partly at 1,000) (open) |
| [66](66-slow-agent.md) | One slow or paused agent held back the news of a cut |
| [67](67-cut-and-pause-limit.md) | A cut counted towards the pause limit |
| [68](68-kernel-gives-up-first.md) | The kernel ended data connections before the timeout |
| [69](69-paused-host-named.md) | A paused host is named after a reset, or a cut of nearly the timeout (open) |
| [70](70-forged-packets.md) | Forged packets name a healthy node, or keep a dead one alive (open) |
| [71](71-status-fills-a-queue.md) | Polling `relay status` had a paused process named |
| [72](72-only-small-packets.md) | A host that passed only small packets was never named |
| [73](73-late-news.md) | A one-way cut was told late |
| [74](74-dead-link-and-crash.md) | A dead link whose one end had crashed cost the healthy end too |
| [75](75-heavy-loss.md) | A loss of a quarter of the packets names a healthy host |
| [76](76-simulator-seeds.md) | Other seeds of the simulator broke its rules (open) |
| [77](77-crash-under-a-paused-agent.md) | A crash under a paused agent is told only when that wakes (open) |
| [78](78-bystander-holds-item.md) | An item waits behind items for a rank that is computing (open) |
| [79](79-tiny-packets.md) | The memory bound was passed with tiny packets |
| [80](80-foreign-exception.md) | An exception from a slice that was no std::exception did not abort the job |
| [81](81-interrupted-calls.md) | An interrupted open or fsync aborted the job |
| [82](82-text-cut-short.md) | A refused allocation cut a file's name short |
| [83](83-excluded-told-aborted.md) | A process that was named could be told aborted |
| [84](84-half-applied-update.md) | A part was salvaged after its operation had thrown |
| [85](85-statistics-truncate-a-log.md) | `RELAY_STATS=/dev/stdout` emptied the log |
| [86](86-folder-sync-ignored.md) | `relay-kmer` ignored a folder that failed to sync |
| [87](87-long-output-name.md) | A long output name failed after other files were published |
| [88](88-empty-output-name.md) | `--dump ""` wrote nothing, with exit 0 |
| [89](89-zero-padded-gzip.md) | Gzip with zeros after it was refused as damaged |
| [90](90-planted-link.md) | An output followed a link that another user had planted |
| [93](93-exceptions-in-a-turn.md) | After an exception, `Updates` reported a misuse that was none |
| [94](94-moved-part.md) | An update after `std::move(map.local())` crashed |
| [95](95-named-stream.md) | A `break` out of a Python stream that had a name hung the next call |
| [96](96-python-alters-items.md) | Python altered items as it converted them |
| [97](97-python-sign-of-state.md) | Python's signed counters were restored into unsigned ones |
| [98](98-elastic-quiet-push.md) | An elastic conveyor accepted a large item that it could not send |
| [99](99-convey-sizes-differ.md) | `convey_begin` with different sizes gave `broken_link` |
| [100](100-what-linux-4-18-lacks.md) | On Linux 4.18, packet loss went unseen |
| [101](101-kmer-memory-before-5-3.md) | Before Linux 5.3, relay-kmer counted its neighbours' pools as its own |
| [102](102-unused-spares-are-restarted.md) | Under `--restart`, an unused spare was started again and again |
| [103](103-closed-standard-streams.md) | The number of a closed standard stream went to a socket or to shared memory |
| [104](104-escape-sequences-in-a-name.md) | `relay status` passed on escape sequences in a program's name |
| [106](106-last-act-is-a-conveyor.md) | A slow rank was told of a loss if the job's last act was to make a conveyor |
| [107](107-secret-in-ticket.md) | The secret travelled in each ticket |
| [112](112-deaf-link-told-late.md) | A deaf link is told late beside cuts, or if it was idle |
| [113](113-old-retries-counted-again.md) | A link was taken for deaf on retries that had failed before its peer was last heard |
| [123](123-a-reset-that-broke-nothing.md) | A test's forged reset sometimes broke nothing |
| [124](124-global-locale.md) | Commits were lost under a locale that groups digits |
| [125](125-relative-directory.md) | Commits went elsewhere after a chdir |
| [126](126-fresh-start-keeps-values.md) | A fresh start kept the values of later phases |
| [128](128-child-hides-crash.md) | A child made without the atfork handlers hid its parent's crash |
| [129](129-restart-turned-away.md) | A launcher that was killed during a cut could not come back |
| [130](130-statistics-hold-back-news.md) | With statistics, a paused process held back the news that another had left |
| [131](131-statistics-wait-twice.md) | With statistics, leaving waited twice for one paused process |
| [132](132-status-misses-second-job.md) | `relay status` saw only the first job of a process that is in two |
| [133](133-ucx-refused-calls.md) | Over `ucx-tcp`, refused calls broke links before the timeout |
| [134](134-exit-and-the-outcome.md) | After the last epoch, the statistics could not tell `exit(0)` from a crash |
| [135](135-hung-rank-on-several-hosts.md) | On several hosts, a hung rank held its launcher if something else had failed the job first |
| [136](136-harmless-leftovers.md) | Some harmless leftovers fail a finished job (open) |
| [137](137-crowd-starves-slow-caller.md) | A small crowd kept a slow caller out for good |
| [138](138-restart-outside-the-allocation.md) | A launcher could not come back from outside the scheduler's job |
| [140](140-late-writer-drops-accounts.md) | The statistics lacked healthy processes if a paused low rank woke late |
| [141](141-short-cut-on-a-slow-network.md) | On a slow network, a short cut or a pause named healthy hosts |
| [142](142-rare-late-news.md) | News was late in rare overlaps of faults (open) |
| [143](143-refused-after-two-cuts.md) | After two cuts in a regroup, a side that was no minority was refused |
| [144](144-paused-doubter.md) | An agent that was paused in doubt held back news for three eighths of the timeout |
| [145](145-a-forged-exit-was-overtaken.md) | A test's forged exit was sometimes overtaken |
| [146](146-pause-limit-after-a-slow-cut.md) | On a slow network, a short cut passed for a pause |
| [147](147-succession-behind-a-full-link.md) | A link that was often full could keep the succession from an agent for ever |
| [148](148-slow-to-leave.md) | On a slow network, an agent could take a timeout to leave |
| [149](149-first-repeats-were-answers.md) | The first repeats of a deaf peer still passed for an answer |
| [163](163-congestion-breaks-a-link.md) | Congestion breaks a link (open) |
| [164](164-hasty-calls.md) | Hasty calls flooded a slow network |
| [165](165-congestion-named-hosts.md) | Congestion had healthy hosts named |
| [166](166-suspect-gave-itself-up.md) | A host gave itself up for another's fault |
| [167](167-probes-ended-an-idle-link.md) | Keepalive let the kernel end an idle link in a cut |
| [168](168-cuts-give-false-misuse.md) | Cuts that healed in time gave a false `misuse` |
| [169](169-polling-target-takes-all.md) | A target that polled a plain conveyor lost all back pressure (open) |
| [170](170-own-loops-give-false-misuse.md) | A loop that waited for something outside Relay got a false `misuse` |
| [171](171-deadlocks-that-are-not-certain.md) | Deadlocks that are not certain hang (open) |
| [178](178-restart-with-another-variable.md) | A restart with another value of a variable is taken for the next job |
| [183](183-turned-away-for-ever.md) | A call that connected and was then cut off was repeated for ever |
| [184](184-only-empty-packets.md) | A host whose packets with payload are dropped was never named |
| [185](185-crash-beside-paused-agents.md) | A crash is not told while most agents are paused (open) |
| [186](186-second-crash-in-no-list.md) | A second crash could be in no list |
| [187](187-statistics-replace-an-input.md) | The statistics replaced an input |
| [188](188-other-compressed-files.md) | Outputs replaced `.zip`, `.lz4` and `.Z` files |
| [189](189-flush-stops-at-the-first-hop.md) | `flush()` left items with their sender (open) |
| [190](190-cut-just-under-the-timeout.md) | A cut of just under the timeout has the host named (open) |
| [192](192-progress-between-phases.md) | `progress()` between phases changes the part |
| [193](193-absorbed-in-a-walk.md) | A combining map took an update inside its own `for_each` |
| [194](194-a-huge-bound-starts-slowly.md) | A job with `RELAY_MEMORY_BYTES=64G` seemed to hang (no bug) |
| [196](196-farewell-before-signing.md) | After a very short job, an agent could take a timeout to leave |
| [199](199-paused-process-named.md) | Resets during a pause had the paused process named |
| [200](200-crowded-host-named.md) | Short cuts had a paused host named if strangers had filled its queues |
| [202](202-cut-that-passes-syns.md) | A cut that passed only SYNs hung the job |
| [203](203-signing-takes-a-needed-port.md) | The port for signed calls was one that a process needed |
| [204](204-crash-beside-a-deaf-connection.md) | Without signing, a crash was told a timeout late if one connection was deaf |
| [205](205-signed-call-holds-up-the-plain.md) | A signed call that got no further than its SYN held up the plain one |
| [206](206-newcomer-taken-for-a-rival.md) | A node that woke named the survivors, and went on by itself |
| [207](207-losses-pass-for-a-pause.md) | On a lossy network, a short pause limit gave up a running agent |
| [208](208-vouching-from-before-a-pause.md) | An agent that woke vouched for a dead host, and a healthy one was left out |
| [209](209-a-stalled-call-passed-for-a-pause.md) | A short cut just after the start left a crash out of the list |
| [210](210-pause-limit-behind-a-full-socket.md) | The pause limit struck late if a paused agent's socket was full |
| [211](211-rare-wrong-names-and-refusals.md) | Rare seeds of the simulator have a wrong name or a refused majority (open) |
| [212](212-a-farewell-misses-the-leader.md) | One process had an epoch done, and another failed it and named the first |
| [213](213-accused-on-waking.md) | An agent that was paused just as a cut healed accused a healthy host on waking |
| [216](216-error-exit-instead-of-regrouping.md) | An exit with an error code instead of a regroup is in no list |
| [217](217-newcomer-naps-between-buckets.md) | `relay-kmer --dump` could take ten times as long after a loss |
| [218](218-only-replacements-are-left.md) | A majority of nothing but waiting replacements can't go on |
| [226](226-backlog-on-linux-4-18.md) | Relay did not compile with the headers of Linux 4.18 |
| [233](233-falling-mtu-passes-the-bound.md) | A conveyor passes its memory bound if the MTU falls after it is made (open) |
| [234](234-dropped-answers-name-nobody.md) | A port that passes only the handshake has nobody named |
| [235](235-dropped-hello-told-late.md) | A call whose first message is dropped was told late |
| [236](236-named-end-is-not-told-so.md) | The end that is named was told that the other was lost |
| [241](241-open-mpi-exits-with-zero.md) | With the documented flags, Open MPI exited with 0 though the job had failed |
| [242](242-stranger-with-a-ranks-id.md) | The launcher killed an unrelated process that had got a dead rank's id |
| [243](243-leaving-waits-a-second-too-long.md) | The writer of the statistics waited 6 s for a paused process, not 5 s |
| [249](249-pause-fills-overflow-memory.md) | A pause fills the overflow memory of a handler that feeds its own mailbox |
| [250](250-ended-thread-hides-a-deadlock.md) | A thread that had ended hid a script's deadlock |
| [257](257-more-losses-than-copies.md) | A commit is gone with its last copy |
| [258](258-cut-plain-fasta.md) | Plain FASTA that was cut short passes for whole (a limit) |
| [259](259-damaged-file-beside-a-copy.md) | A damaged file lost a commit, though its part was still in memory |
| [260](260-swapped-across-a-commit.md) | Like containers got each other's contents in a restore, even with labels |
| [261](261-old-directory.md) | A directory that comes back old or empty is not always caught up |
| [262](262-zeros-in-a-header.md) | Zeros that began in a header hid the reads that they covered |
| [265](265-late-lead-replaces-a-result.md) | A lead that was named lost replaced a newer result |
| [266](266-stall-after-a-late-handshake.md) | A stall after heavy loss has ended |
| [267](267-late-lead-without-a-fence.md) | Where the fence against a late lead did not hold |
| [268](268-lost-retry-at-a-shrunk-window.md) | One lost retry breaks a link to a paused process |
| [280](280-one-lost-probe.md) | One lost probe, or a cut that healed between two tries, had a host named |
| [281](281-woken-end-of-a-dead-link.md) | The woken end of a dead link held back the news |
| [282](282-voter-without-ledgers.md) | In an interim, one process got `done` and another `failed` |
| [290](290-launcher-busy-with-strangers.md) | A launcher that was short of time left two crashes out of the list |
| [300](300-loop-inside-a-step.md) | A rank that is one program ahead joins the others' job (narrowed) (open) |
| [301](301-restore-from-an-image.md) | A checkpoint on squashfs or erofs could not be restored |
| [302](302-failure-of-the-last-start.md) | A rank's next program was told of the last one's failed start |
| [303](303-notes-of-an-earlier-launch.md) | What a dead launch had left refused later ones |
| [304](304-second-try-refused.md) | A rank's second try was refused |
| [305](305-helpers-taken-for-missed-jobs.md) | A loop was refused after a rank had used helpers or `exec` |
| [306](306-exit-beside-a-signal.md) | A loop was refused after a sample that ended its ranks in different ways |
| [310](310-dicts-change-their-order.md) | A dict in Python's `state.values` came back in another order |
| [311](311-wrapped-arrays-are-altered.md) | Python still altered items that came in other wrappings |
| [312](312-stream-ends-after-an-exception.md) | A Python stream that had raised ended as if it were done |
| [320](320-hidden-failures-to-join.md) | `relay run` exited with 0 though a rank's program could not join |
| [321](321-stale-edition.md) | A stale edition of the statistics replaced the final one |
| [322](322-replacements-killed-in-a-pause.md) | A pause on one host made another's launcher kill its replacements |
| [323](323-status-counts-and-versions.md) | `relay status` gave wrong counts and named no cause, and versions looked alike |
| [324](324-detached-program.md) | A detached program that had yet to join went unseen |
| [325](325-replacement-beside-a-hung-rank.md) | Beside a hung rank, a replacement's launcher never ended |
| [326](326-caught-second-join.md) | A program that caught its own second `join()` failed behind a wrapper |
| [327](327-more-hidden-failures-to-join.md) | Three more ways to hide a failed join |
| [328](328-statistics-for-another-user.md) | A rank of another user could have the launcher write a file |
| [330](330-leaver-with-statistics-in-no-list.md) | With statistics, a process that left early was in no list |
| [331](331-excluded-host-drops-its-vote.md) | A host whose processes were named for a pause gave up its vote |
| [332](332-plain-beside-elastic.md) | A plain conveyor took an elastic one's cells for items |
| [333](333-srun-drops-output.md) | The recipe for srun lost the end of a job's output |
| [340](340-bound-after-a-loss.md) | One crash could make the memory bound too small |
| [341](341-damaged-manifest-inode.md) | One damaged manifest blocked the restore, though its copy was sound |
| [342](342-convey-on-a-small-mtu.md) | On an MTU below 1,500, a small `max_bytes` of `convey_new` aborted the job |
| [350](350-inner-launcher-ignored.md) | An srun under another launcher made jobs of one |
| [351](351-loss-made-an-idle-link-deaf.md) | Lost packets made an idle link deaf |
| [352](352-heavy-loss-names-a-host.md) | Heavy packet loss can still have a healthy host named (open) |
| [360](360-carriage-returns-in-a-joined-file.md) | Reads whose lines end in CR were dropped, if they followed sound ones |
| [361](361-failed-before-the-verdict.md) | `convey_error_FAILED` came before the job had a failure |
| [362](362-past-the-control-group.md) | Without `--max-memory`, `relay-kmer` passed its control group's limit by up to 18% |
| [363](363-mistake-on-another-host.md) | A mistake on the command line of any host but the first was explained nowhere |
| [364](364-hidden-part.md) | A kill could leave a hidden part for good |
| [365](365-convey-free-frees-the-failure.md) | `convey_free` freed the failure that the program was holding |
| [370](370-dead-agent-passes-for-paused.md) | An agent that died in a cut passed for paused, and was not in the list |
| [371](371-full-socket-hides-a-death.md) | A paused agent with a full socket, killed in a cut, still passed for paused |
| [380](380-last-counts.md) | The statistics lacked what moved after a conveyor's last sample |
| [381](381-earlier-statistics.md) | An earlier job's statistics passed for those of a job that wrote none |
| [382](382-rank-outlives-its-launcher.md) | A rank behind a Python driver outlives its killed launcher |
| [383](383-spares-ended-early.md) | Spares were ended while the job ran on elsewhere |
| [384](384-endless-timeout.md) | The longest timeout was refused as not above zero |
| [385](385-fifo-without-a-reader.md) | `--stats` on a FIFO with no reader hung the end of the job |
| [386](386-replacement-lacks-earlier-rows.md) | Statistics that a replacement writes lack earlier members |
| [387](387-detached-program-cut-off.md) | A detached program that had left the job was killed in silence |
| [388](388-scenario-misses-a-refusal.md) | A fault scenario missed a refusal that had been recorded |
| [400](400-crash-vanishes-from-the-statistics.md) | A crash vanished from the statistics when the launcher wrote them again |
| [420](420-killed-program-still-dying.md) | Samples mixed while a rank's killed program was still dying |
| [421](421-same-command-twice.md) | A loop that runs each sample twice mixes them |
| [422](422-early-failure-to-join.md) | Samples mixed after a join that failed at once |
| [423](423-mpich-recipe-and-wait-time.md) | MPICH's recipe did not outlive a process inside a Slurm allocation |
| [424](424-terminal-with-tostop.md) | A job hung on a terminal with `stty tostop` |
| [425](425-no-home-variable.md) | No job started under `srun --export=NONE` |
| [426](426-names-with-only-ipv6.md) | No job starts if host names have only IPv6 addresses |
| [427](427-mpich-with-a-pmi-port.md) | No job starts under `mpiexec -pmi-port` |
| [430](430-fabric-port-down.md) | A fabric port that was down ended the whole job |
| [431](431-log-without-a-reader.md) | With no reader of the log, one crash killed every survivor |
| [432](432-ucx-aborts-without-descriptors.md) | UCX aborted a process that was short of descriptors |
| [434](434-stream-of-views.md) | Python's `stream` sent altered values from a list of views |
| [437](437-flag-taken-for-a-name.md) | `relay-kmer` took a flag for a file's name, and a name for a list |
| [438](438-no-room-for-a-second-checkpoint.md) | A loss ends a job whose directory has no room for a second checkpoint |
| [439](439-hosts-with-different-outputs.md) | `relay-kmer` exited with 0 and no result if hosts named different outputs |
| [440](440-paused-agent-without-processes.md) | Despite a pause limit, `regroup()` waited without limit for a paused agent that had no process left |
| [441](441-waiting-for-a-verdict-is-no-pause.md) | With a pause limit, a process that waited for the verdict of its own abort was taken for paused |
| [442](442-short-cut-counts-as-a-pause.md) | With a short pause limit, a short cut has a running host named |
| [450](450-handlers-taken-for-a-pause.md) | With a pause limit, a process that was busy with short handler calls was named lost |
| [451](451-updates-taken-for-a-pause.md) | With a pause limit, a process whose updates filled no buffer was named lost |
| [452](452-slow-updater-passes-the-limit.md) | A process that makes a trickle of updates is neither named nor logged |
| [460](460-orphan-removes-later-notes.md) | Samples mixed after an orphan had joined late |
| [461](461-join-failed-in-a-fork.md) | Samples mixed after a join that failed in a fork |
| [462](462-node-that-has-left-counts-against.md) | A node whose ranks have all left counts against the survivors if its launcher dies later |
| [463](463-pause-limit-of-the-host-before.md) | One launcher without a pause limit switches it off for the next host |
| [464](464-job-of-one-removes-notes.md) | Samples mixed if a job of one ran between them |
| [465](465-orphan-joins-a-later-sample.md) | An orphan woke and joined a later sample's job, and a second join left no note |
| [470](470-power-cut-without-a-journal.md) | Without a journal, a power cut lost `relay-kmer`'s output, and the older one too |
| [471](471-lists-that-numpy-stretches.md) | Python still altered some lists as it converted them |
| [472](472-channel-fuzzer-fails-by-chance.md) | `fuzz.channel` failed by chance |
| [520](520-struct-in-a-lambda.md) | Clang's number for a lambda is in a label of format 2 |
| [530](530-agent-of-a-killed-start.md) | The agent of a killed start answers the next job |
| [560](560-late-news-in-a-sparse-mesh.md) | In a sparse mesh, news can be late and lists wrong |
| [610](610-evicted-agent-ignores-its-own-report.md) | An evicted agent ignored its own report |
| [700](700-flush-of-another-threads-handle.md) | A flush of another thread's handle lost updates |
| [701](701-u-in-sam.md) | U in SAM was read as N |
| [702](702-rejoined-launcher-ends-late.md) | A launcher that came back ends late |
| [720](720-refused-handle-overruns.md) | A handle that was refused wrote outside its batch |
| [721](721-read-beside-an-update.md) | A thread that watched a map's size corrupted the map |
| [722](722-assemblies-pass-for-reads.md) | Assemblies with contigs under 30,000 bases passed for reads |
| [723](723-rna-in-bam.md) | RNA in BAM or CRAM gave nearly no k-mers |
| [730](730-late-host-of-another-size.md) | A late host must have node rank 0's `-n` |
| [740](740-kill-makes-a-limit-too-small.md) | A kill could make a small --max-memory too small |
| [800](800-commit-of-another-checkpoints.md) | One `Checkpoints` got the commit of another |
| [801](801-old-disk-believed.md) | A newcomer's old disk undid confirmed commits |
| [802](802-first-state-came-back-empty.md) | A lost first state came back as empty containers |
| [803](803-newcomers-did-not-catch-up.md) | Newcomers held and knew nothing until their first restore |
| [804](804-shortage-aborts-the-job.md) | One process's shortage aborted a job that would have outlived its death |
| [805](805-salvage-without-room.md) | No room for half a phase cost the commits |
| [806](806-leaving-after-a-restore.md) | `leave()` just after a restore dropped its share of half a phase |
| [807](807-replacement-in-the-wrong-sample.md) | A replacement worked on its first sample inside the others' second |
| [808](808-folders-shift-in-a-new-job.md) | Under `--checkpoint-dir`, a job that went on gave one sample another's commit |
| [809](809-overtaken-job-takes-a-later-folder.md) | A job that had been overtaken took back a later folder |
| [810](810-all-copies-on-one-machine.md) | All copies of a part lay on one machine |
| [811](811-refusal-in-a-body-is-misuse.md) | A refusal of memory in `State::run` ended the job as misuse |
| [812](812-replay-not-ended.md) | A replayed slice ran on long after a failure |
| [813](813-one-large-node-no-parity.md) | One larger node turned off the parity of the whole job |
| [814](814-scratch-array-pins-owners.md) | An untouched scratch array turned off `set_weight` |
| [815](815-first-state-of-floats.md) | A first state of summed floats counts as gone, though it is made again |
| [816](816-descriptors-in-the-control-thread.md) | A lack of descriptors in one control thread aborted the job |
| [830](830-a-drain-overlooks-waiting-heirs.md) | A drain overlooks spares, replacements and waiting hosts, and the commits go with the leavers |
| [831](831-a-drain-costs-the-quorum.md) | While a drain waits, one lost host of three ends the job |
| [832](832-a-drain-uses-up-the-regroups.md) | A drain ends a healthy job that is at its limit of regroups |
| [833](833-a-drain-is-never-called-off.md) | A drain that nobody can take over from hangs, and switches `--restart` off for good |
| [835](835-removals-lose-commits.md) | Evictions and early drops lose commits or the quorum |
| [836](836-new-hosts-outvote-the-job.md) | New hosts behind a firewall end a healthy job |
| [837](837-named-hosts-count-against-the-regroup.md) | Hosts that the ruling has named still count against the regroup |
| [838](838-healthy-hosts-named-slow.md) | `--drain-slow` drains healthy hosts, and more than half |
| [840](840-more-choices-that-end-a-job.md) | More of Relay's choices end a job, or cost too many hosts |
| [860](860-bundle-overwrites-key.md) | From 64 nodes on, a hash map lost counts beside a slow rank |
| [861](861-nan-hides-values.md) | One NaN hid other values from `Min` and `Max` |
| [862](862-strings-reduced-by-letter.md) | The least of several strings was one that nobody gave |
| [863](863-operations-that-differ.md) | `all_reduce` accepted different operations in different ranks |
| [864](864-long-walks-in-disjoint-sets.md) | One join could take a network trip for every member of a set |
| [865](865-handle-outlives-container.md) | A thread handle that outlived its container crashed the process |
| [866](866-chain-of-combiners.md) | A long chain of combiners could overflow the stack |
| [867](867-collective-in-a-second-thread.md) | A collective in a second thread ended the process |
| [868](868-binned-keys-taken-for-idleness.md) | A counting loop that called `progress()` often slept nearly all the time |
| [869](869-counters-not-merged.md) | Some counters were not merged beside a plain conveyor, so their senders crawled |
| [870](870-bundle-overflows-a-cap.md) | From 64 nodes on, a slow rank overflowed a cap that was large enough |
| [871](871-held-updates-show-no-life.md) | A pause limit named processes that were making updates |
| [872](872-views-as-items.md) | A `std::string_view` passed for a key, and only its address travelled |
| [873](873-refused-memory-aborts.md) | One refusal of memory aborted the job, in a thread handle or a collective |
| [874](874-hot-key-hides-a-deadlock.md) | One hot key turned a reported deadlock into a silent hang |
| [875](875-forked-child-adds-to-a-handle.md) | A forked child's updates through a thread handle were dropped in silence |
| [890](890-abort-after-a-loss.md) | An abort just after a loss was dropped |
| [891](891-regroup-without-work.md) | A regroup with no work after it made up for a crash |
| [892](892-unknown-launcher.md) | Under an unknown launcher each rank was a job of one |
| [893](893-newcomer-with-other-settings.md) | A newcomer with other settings ended the job |
| [894](894-drain-empties-a-pipeline.md) | A drain left a pipeline with no output and the exit code 0 |
| [895](895-failed-start-kept-its-name.md) | After a failed start, a loop's next input joined the first job |
| [896](896-statistics-follow-a-planted-link.md) | `--stats` followed a link that another user had planted |
| [897](897-strangers-stop-a-restart.md) | Idle strangers stopped `--restart` |
| [898](898-mpich-in-a-batch-script.md) | MPICH's `mpiexec` in a batch script started no job |
| [899](899-lone-mpi-program.md) | An Open MPI program without a launcher could not join |
| [900](900-ipv6-and-a-loopback-name.md) | No job started over IPv6 if rank 0's host name meant 127.0.1.1 there |
| [901](901-rendezvous-forgotten-after-joins.md) | Node rank 0 could not rejoin once the others had come by `--join` |
| [902](902-node-rank-0-at-a-new-address.md) | Node rank 0 could not rejoin at a new address |
| [903](903-refused-launcher-hides-the-report.md) | A launcher that was turned away hid the job's report |
| [904](904-lost-output-with-code-0.md) | `relay status` and `relay plan` exited with 0 on a full disk |
| [905](905-drain-kills-the-script.md) | A drained launcher killed its ranks' scripts after 3 s, and exited with 0 |
| [907](907-busy-child-passes-for-a-slow-host.md) | A rank that waited for its child was named for a slow processor |
| [909](909-spare-keeps-a-host-out.md) | A spare keeps a returning host out |
| [910](910-drain-takes-the-only-input.md) | A drain took away the only copy of an input |
| [911](911-skipped-sample-lends-its-commit.md) | A sample got the commit of one that the script had skipped |
| [912](912-rank-behind-env-i-is-alone.md) | A rank behind `env -i` was a job of one |
| [913](913-restore-makes-up-for-a-crash.md) | A restore alone made up for a crash |
| [914](914-operation-changes-at-a-restore.md) | A container's operation could change at a restore |
| [915](915-caught-memory-error-ends-the-job.md) | A MemoryError that a script's own loop caught ended the job |
| [920](920-python-rounds-integers.md) | Python rounded 64-bit integers to floats |
| [921](921-cram-wrong-reference.md) | CRAM with the wrong reference gave wrong counts |
| [922](922-sam-cut-in-tags.md) | SAM that was cut within its tags passed for whole |
| [923](923-sam-in-xz.md) | SAM in xz aborted every process |
| [924](924-cram-index-race.md) | Sound CRAM files were called damaged if the reference had no index |
| [925](925-python-exit-ends-the-job.md) | Ctrl-C, an exit or a MemoryError in one Python script ended the job |
| [926](926-python-slice-never-stops.md) | Python's add never ended a slice after a failure |
| [927](927-python-hung-slice.md) | The pause limit never named a Python process that hung in a slice |
| [928](928-large-buckets.md) | One large bucket ran relay-kmer out of memory, however many passes it made |
| [929](929-sound-frames-called-damaged.md) | Sound zstd and lz4 files were called damaged |
| [930](930-change-after-the-read.md) | A change of the same size to bytes that had been read went unnoticed |
| [931](931-same-reads-in-two-forms.md) | The same reads in two forms were counted twice |
| [932](932-pause-limit-while-printing.md) | A pause limit named a process that was printing |
| [933](933-dev-fd-0.md) | relay-kmer refused /dev/fd/0 on several processes |
| [934](934-python-fields-differ.md) | Python items of one size and different fields were exchanged |
| [935](935-python-deadlock-in-add.md) | Scripts that waited for each other in add hung |
| [936](936-python-gather-leaks.md) | A Python Gather was never freed |
| [937](937-python-left-job-leaks.md) | A Python job that had been left kept its descriptors |
| [938](938-host-back-with-old-input.md) | A host that came back with an old or empty input changed the answer |
| [939](939-sam-without-header-replaced.md) | An output replaced SAM that had no header |
| [940](940-second-writer-to-a-pipe.md) | A named pipe's second writer went uncounted |
| [941](941-byte-order-mark.md) | Text with a byte order mark was refused |
| [950](950-early-drops-by-default.md) | By default, a cut of 8 s cost live hosts and their copies |
| [951](951-two-threads-in-a-plain-conveyor.md) | Two threads in a plain conveyor lost, altered and repeated items |
| [952](952-a-forked-child-writes.md) | A forked child's pushes overwrote its parent's |
| [953](953-a-small-bound-crawls.md) | Near the least memory bound, a stream between nodes crawled |
| [954](954-reuse-goes-by-own-options.md) | A job failed as `misuse` when one process changed `max_nap` or `packing` |
| [955](955-any-ending.md) | `relay_begin` accepted any ending |
| [956](956-a-peak-that-varies.md) | `plan.whole_process` failed now and then on a busy machine |
| [960](960-terminal-echoes-a-nul.md) | The terminal in Slurm's test echoes a NUL |
| [961](961-step-of-the-wall-clock.md) | A step of the wall clock fails the fault tests |
| [962](962-power-loss-one-by-one.md) | The soak's power loss lets a process see its agent die |
| [963](963-jam-without-a-grant.md) | On busy cores, the jam's test may get no large grant |
| [1000](1000-failing-newcomers-hold-up-the-job.md) | Newcomers that keep failing hold a job up, or end it |
| [1001](1001-evictions-take-healthy-hosts.md) | An early drop or an eviction takes healthy hosts |
| [1030](1030-one-name-for-other-work.md) | One name for other work gets the old commit |
| [1031](1031-drain-to-an-unfit-heir.md) | A drain left the job to newcomers that could not restore |
| [1032](1032-newcomers-restore-as-a-minority.md) | Newcomers alone restored as a minority |
| [1033](1033-frozen-host-is-aborted.md) | A frozen host that woke inside a commit was told `aborted` |
| [1034](1034-link-in-a-checkpoint-directory.md) | Another user's link led commits elsewhere |
| [1035](1035-no-eviction-after-a-replacement.md) | After a rolling replacement, a program of two stages could evict no host |
| [1036](1036-recipes-omit-later-stages.md) | The manual's recipes left out the folders of later stages |
| [1037](1037-launcher-overrides-two-copies.md) | The launcher overrode a program that asked for two copies |
| [1038](1038-slice-lacks-a-thread.md) | A slice that was refused a descriptor or a thread aborted the job |
| [1039](1039-one-name-twice.md) | Two `Checkpoints` of one name shared a folder |
| [1040](1040-other-build-ends-the-job.md) | A host that joined with other containers ended the job |
| [1041](1041-second-heir-lacks-the-proof.md) | After two rolling replacements, an earlier stage's directory was refused |
| [1060](1060-unpull-after-a-batch.md) | `unpull()` after a pull of many put back one item |
| [1061](1061-epull-copies-outside-the-guard.md) | `convey_epull` copied its item outside the guard against two threads |
| [1062](1062-destroyed-container-breaks-a-link.md) | A container that only some processes destroyed gave `broken_link` |
| [1063](1063-bale-items-beyond-the-default-bound.md) | `convey_new_tensor` exited on items of 1 MB |
| [1064](1064-damaged-scratch-file-blamed-on-a-handler.md) | A damaged scratch file was blamed on a handler |
| [1065](1065-trickles-starve-relief.md) | Trickles kept a job from getting relief |
| [1066](1066-refused-overflow-memory-ends-the-job.md) | A refusal of overflow memory ended the whole job |
| [1090](1090-starved-process-not-replaced.md) | `--restart` did not replace a starved process |
| [1091](1091-restart-leaks-a-descriptor.md) | Each restart leaked a descriptor in the launcher |
| [1092](1092-report-counts-restarts.md) | `relay report` counted each restart of a launcher as a node |
| [1093](1093-errors-blame-the-wrong-limit.md) | Errors blamed the wrong limit |
| [1094](1094-relative-paths-follow-chdir.md) | A relative `--checkpoint-dir` followed the program's `chdir` |
| [1095](1095-sbatch-from-a-step.md) | No job started in a batch script that a rank had submitted |
| [1096](1096-environment-beats-the-code.md) | `RELAY_MAX_REGROUPS` beat a limit of 20 that was given in code |
| [1100](1100-slow-host-off-the-main-thread.md) | A starved host went unnamed if the program worked in another thread than the main one |
| [1101](1101-child-takes-the-pmi-port.md) | Under `-pmi-port`, a child broke its parent's MPI, and `relay run` was refused |
| [1102](1102-steps-of-a-submitted-script.md) | `srun` started no job in a batch script that a rank had submitted |
| [1103](1103-hung-before-begin.md) | A rank that hung just before `begin()` held all launchers of a failed job |
| [1104](1104-no-wait-for-the-starved.md) | A regroup did not always wait for the replacement of a starved process |
| [1105](1105-twins-of-a-rank.md) | Two living processes of one rank were not named |
| [1106](1106-late-kill-fails-the-job.md) | A kill after the last epoch fails a finished job (open) |
| [1107](1107-inner-recovery-resets-the-limit.md) | An inner `run_with_recovery` lets a job regroup for ever |
| [1120](1120-given-up-epoch-holds-the-others.md) | A script that gave up an epoch held the others in it |
| [1121](1121-abort-waits-for-another-thread.md) | Python's abort() waited for another thread |
| [1122](1122-unused-spare-prints-a-traceback.md) | An unused Python spare printed a traceback |
| [1123](1123-buckets-miss-a-renumbering.md) | relay-kmer printed wrong counts after two losses close together |
| [1124](1124-standard-input-of-other-ranks.md) | relay-kmer ignored the standard input of other ranks |
| [1125](1125-returning-host-ends-the-count.md) | A host that came back with an old disk ended a healthy relay-kmer |
| [1126](1126-long-window-too-little-memory.md) | A long window of zstd gave "too little memory" in place of more passes |
| [1127](1127-drain-ends-a-count-under-mpirun.md) | A drain of relay-kmer ended the job under mpirun |
| [1128](1128-sam-with-carriage-returns.md) | SAM whose lines end in a carriage return could count as empty |
| [1129](1129-graph-of-barcodes-too-little-memory.md) | A graph of barcodes took far more memory than the manual said (open) |
| [1130](1130-rank-0-lost-while-printing.md) | relay-kmer fails if rank 0 is lost while it prints |
| [1131](1131-kmer-lacks-a-descriptor.md) | One process's lack of descriptors ended all of relay-kmer |
| [1132](1132-newcomer-answers-alone.md) | A newcomer to relay-kmer published the counts of its old files |
| [1133](1133-bucket-numbers-could-wrap.md) | The numbers of relay-kmer's buckets could pass 16 bits |
| [1203](1203-later-twin-takes-the-rank.md) | The later of two processes of one rank can take it |
| [1204](1204-unfit-joiner-ends-the-job.md) | A joiner whose container differs only after the restore ends the job |
| [1205](1205-regroup-misses-the-replacement.md) | A regroup went on without the replacement that it had waited for |
| [1206](1206-simulated-job-keeps-regrouping.md) | A simulated job kept regrouping |
| [1360](1360-mark-outlives-the-commits.md) | A directory was refused after all its commits had been removed |
| [1361](1361-retry-inside-except-is-refused.md) | A second `run_with_recovery` inside `except` was refused |
| [1362](1362-old-error-decides-a-later-epoch.md) | An error that a script had got over decided a later epoch |
| [1363](1363-memory-error-is-not-replaced.md) | `--restart` did not replace a script that ended of a `MemoryError` |
| [1364](1364-survivors-trade-keys.md) | Survivors lost keys to each other in a second restore |
| [1365](1365-link-in-the-middle-of-a-path.md) | Another user's link in the middle of a path was followed |
| [1366](1366-long-name-fails-the-restore.md) | A long name of a `Checkpoints` aborted its first restore |
| [1367](1367-updates-after-the-bodys-commit.md) | A loss dropped what a body did after its own commit |
| [1368](1368-destroyed-updates-give-broken-link.md) | An `Updates` that only some processes destroy gives `broken_link` (open) |
| [1390](1390-two-launchers-of-one-node-rank.md) | A second launcher of one node rank was told that it would only wait |
| [1391](1391-old-disk-before-the-digests.md) | relay-kmer counted the old file of a host that came back before the digests |
| [1340](1340-evicted-host-misses-the-farewell.md) | A host that is evicted behind a cut names those that have finished (open) |
| [1342](1342-pace-of-the-wrong-thread.md) | A host's pace is judged by the wrong threads (open) |
| [1300](1300-starved-majority-aborts.md) | A job was aborted if most of its processes lacked memory or descriptors |
| [1301](1301-sigterm-trusts-untried-heirs.md) | Hosts with notice left the job to heirs that could not restore |
| [1302](1302-newcomers-end-a-job-without-checkpoints.md) | New hosts could outvote a job that has no `Checkpoints` (open) |
| [1303](1303-leave-trusts-untried-heirs.md) | Leavers hand the state to newcomers that may not fit (open) |
| [1420](1420-dropped-process-gets-no-advice.md) | A process that was dropped for a shortage did not say what to do |
| [1421](1421-pipeline-passes-for-a-circle.md) | A pipeline of three mailboxes overflowed |
| [1422](1422-queue-for-a-hall-passes-for-a-circle.md) | A queue for a hall passed for a circle |
| [1423](1423-ucx-tcp-spins-at-a-cut.md) | Over UCX's TCP transport, a conveyor's destructor could spin at a cut |
| [1424](1424-lone-processes-have-many-neighbours.md) | A process that was alone on its node could have hundreds of neighbours |
| [1425](1425-eviction-costs-a-copy.md) | The eviction of a healthy host uses up a spare copy |
| [1500](1500-heirs-use-up-the-tries.md) | Trials of heirs used up SIGTERM's five tries |
| [1560](1560-old-checkpoint-of-cram.md) | An old checkpoint brought back the graph of a wrong reference |
| [1561](1561-sam-with-a-long-cigar.md) | SAM of long reads without a header was refused, and not protected |
| [1501](1501-own-error-drops-a-joined-host.md) | One process's own error had a healthy host named that had joined long before |
| [1502](1502-drain-succeeds-too-early.md) | `relay drain` succeeded while the host still had its vote |
| [1540](1540-ended-epoch-passes-for-awaited.md) | A cut at the end of a phase passed for a deadlock |
| [1541](1541-precaution-makes-a-circle.md) | A large call made a pipeline a circle again |
| [1520](1520-reset-hides-an-answer.md) | A cut of under 25 s could cost a host, if a firewall reset its connections |
| [1521](1521-death-behind-a-second-cut.md) | A list can lack a death behind a second cut (open) |
| [1522](1522-decision-stops-at-a-dead-link.md) | A majority was refused, since one of it had missed the decision |
| [1524](1524-repeated-resets-name-nobody.md) | A path that keeps resetting connections has neither end named |
| [1542](1542-stage-before-a-circle-overflows.md) | A mailbox that only led into a circle overflowed |
| [1543](1543-one-batch-passes-a-walks-cap.md) | One batch passed the small cap of a walked container |
| [1544](1544-slow-hop-passes-for-a-circle.md) | A hop that waited for a burst passed for a circle |
| [1545](1545-times-in-a-list-wrap.md) | Python's collectives altered a list of times in different units |
| [1546](1546-two-precautions.md) | Large calls in two mailboxes at once can overflow without a circle |
| [1547](1547-many-handlers-overflow-in-a-pause.md) | A pause overflows a later mailbox to which several handlers send |
| [1600](1600-losses-put-off-the-pause-limit.md) | A little packet loss keeps the pause limit from striking (open) |
| [1503](1503-drain-behind-a-dead-path.md) | The drain of one end of a dead path costs both ends |
| [1562](1562-first-hosts-all-return-at-once.md) | If all of a job's first hosts return at once, they don't find it |
| [1700](1700-leaver-gave-up-after-five-faults.md) | A leaver gave up its hand-over after five faults |
| [1701](1701-one-process-held-a-nodes-copies.md) | On unequal nodes, one process held most of its node's copies |
| [1702](1702-a-slice-writes-through-a-reference.md) | A loss doubles what a slice writes through an older reference |
| [1721](1721-refused-memory-crashes-recovery.md) | A refusal of memory came out of `run_with_recovery` as an exception |
| [1752](1752-a-port-that-takes-only-small-packets.md) | A process whose port takes only small packets can be named |
| [1771](1771-only-a-paused-host-reaches-it.md) | A host that only paused hosts reach is named (open) |
| [1780](1780-short-timeout-as-thirds-wake.md) | With a short timeout, a phase fails when paused thirds wake |
| [1792](1792-the-chosen-end-holds-the-last-copy.md) | The chosen end of a dead path holds the last copy of a commit |
| [1793](1793-a-reset-seen-just-before-a-nap.md) | A reset that is seen just before a nap waits for its end |
| [1953](1953-lent-blocks-pass-for-stalled.md) | A link that has lent blocks stops sending to a paused peer |
| [2043](2043-a-leaver-bridges-for-a-leaver.md) | A leaver takes away the only path for another leaver's farewell |
| [2003](2003-a-dead-route-has-small-packets.md) | An interface that is down passes for a network of small packets |
| [2201](2201-the-only-bridge-is-drained.md) | The only bridge between the other hosts leaves |
| [2203](2203-late-sigterm-ends-with-143.md) | A SIGTERM just before the job's end gives the exit code 143 |
| [2205](2205-a-drain-counts-as-a-regroup.md) | A drain counts as a regroup |
| [2302](2302-a-starved-lone-process-is-not-replaced.md) | A host's only process is not replaced after a lack of memory |
| [2400](2400-drain-at-the-last-commit.md) | A drain at the last commit drops that host's keys |
| [2401](2401-drain-without-room.md) | A drain goes ahead although nobody has room |
| [2402](2402-refused-drain-costs-heirs.md) | A drain that is refused kills the hosts that were to stay |
| [2403](2403-notice-cuts-a-commit.md) | A notice to all hosts kills the commit that it began |
| [2404](2404-one-kill-voids-racks.md) | After one kill, a large job no longer outlives a rack |
| [2405](2405-a-small-piece-voids-parity.md) | One small piece lets three nodes of 256 take a commit |
| [2406](2406-a-read-sees-half-a-phase.md) | A retry reads half a phase |
| [2407](2407-slices-drop-a-destroyed-container.md) | A commit of slices drops a container that its phase starts from |
| [2408](2408-slices-forget-a-value.md) | A commit of slices forgets the values that they were made with |
| [2409](2409-half-a-phase-refuses-a-retry.md) | A step that changes nothing at a phase's start ends the retry |
| [2410](2410-scratch-values-on-the-heap.md) | Slices are committed although they change scratch values on the heap |
| [2411](2411-slices-that-depend-on-the-size.md) | Slices that depend on the job's size give wrong totals |
| [2412](2412-work-around-a-call-is-repeated-or-lost.md) | What a program does around a call is repeated or lost by a retry |
| [2413](2413-an-emptied-container-returns.md) | A new container that the slices have emptied gets its entries back |
| [2414](2414-a-linked-file-spreads-damage.md) | Commits that are confirmed after a bit has flipped can't be restored |
| [2415](2415-read-only-sticks.md) | A restore during a read-only spell ends the job later |
| [2416](2416-two-jobs-one-checkpoints-each.md) | A process in two jobs can't give each an unnamed Checkpoints |
| [2417](2417-a-misfit-takes-tried-hosts-along.md) | A misfit's notice lets hosts leave the job to untried heirs |
| [2440](2440-misfits-dropped-beside-a-notice.md) | Beside any notice, newcomers that did not fit were dropped with the commit |
| [2441](2441-replacement-wait-blocks-a-drain.md) | The wait for replacements kept hosts with notice from handing over |
| [2442](2442-reset-keeps-launchers.md) | After a reset, launchers outstayed their job by the timeout |
| [2445](2445-a-busy-agent-never-names.md) | Busy agents never told of a split, and their calls filled a slow link |
| [2446](2446-bridges-are-removed.md) | The only bridge was evicted or drained |
| [2447](2447-replacement-mixes-phases.md) | A replacement added its first phase to the others' second |
| [2448](2448-misfit-replacement-ends-the-job.md) | A replacement whose calls did not fit ended the job |
| [2471](2471-the-third-rack-is-never-tried.md) | Dead paths that 30 hosts could bridge cost a rack, and the commit |
| [2472](2472-one-slow-link-stops-a-job.md) | One slow link stops a job, which neither goes on nor fails |
| [2473](2473-a-split-is-never-told.md) | On busy cores, a split of 128 hosts is never told |
| [2474](2474-a-third-runs-out-of-descriptors.md) | A third that is short of descriptors costs a healthy host |
| [2475](2475-a-slow-path-has-every-call-put-off.md) | At a long round trip, resets stall a job for minutes |
| [2476](2476-a-detour-outlasts-its-fault.md) | A detour outlasts its fault |
| [2501](2501-packed-lists-look-empty.md) | An operation saw empty lists in a part that came from a `KeyedLists` |
| [2502](2502-list-walk-is-stale.md) | `for_each_list` gave lists from before its body's changes |
| [2503](2503-update-here-beside-thread-handles.md) | A handler's `update_here` did not show beside thread handles |
| [2504](2504-update-here-after-an-iteration.md) | `update_here` from an iteration stayed invisible after it |
| [2505](2505-misplaced-key-erased-unseen.md) | A key of another process went unnoticed if it was erased in the phase |
| [2506](2506-threads-in-erasures-and-constructors.md) | Threads that overlapped in an erasure or a constructor went unnoticed |
| [2507](2507-python-bool-starts-as-255.md) | In Python, a `bool` with `"min"` started as 255 |
| [2508](2508-python-batch-half-applied.md) | A batch with one bad index was half applied |
| [2509](2509-results-misread-disjoint-sets.md) | `Results` gave the inner array of a `DisjointSets` |
| [2510](2510-results-read-an-older-job.md) | `Results` chose an unnamed commit over a newer one with a name |
| [2511](2511-open-as-checked-nothing.md) | `open_as` checked nothing for an `optional` or a `variant` |
| [2512](2512-a-part-brought-its-placement.md) | An assigned part brought its own placement along |
| [2513](2513-answers-beyond-a-commit.md) | A gather's answers were missing after a loss, if they were taken after a commit |
| [2514](2514-two-updates-had-other-owners.md) | After a loss, a key had other owners in a second `Updates` |
| [2515](2515-finish-in-a-slice.md) | `finish()` inside a slice hung the job |
| [2516](2516-threads-of-make-hang.md) | In Python, a call from a thread that `make` waited for hung the job |
| [2540](2540-statics-destroyed-before-the-last-call.md) | Relay used its own statics after they were destroyed |
| [2541](2541-openssl-shut-down-too-early.md) | OpenSSL shut itself down before the program's last call |
| [2542](2542-late-key-mixes-a-commit.md) | A key that was named in mid-job gave commits that nothing could open |
| [2543](2543-empty-flag-turns-encryption-off.md) | `--key-file ""` turned encryption off in silence |
| [2544](2544-openssl-cnf-stops-jobs.md) | A host's `openssl.cnf` failed every job with a key |
| [2545](2545-files-that-were-not-compared.md) | Two builds formed one job, in five ways |
| [2546](2546-slices-repeat-a-file.md) | `ReadSlices` gave the same reads twice |
| [2547](2547-moved-bam-shares-a-position.md) | Threads shared one position in a BAM file that had moved |
| [2548](2548-node-added-by-two-processes.md) | `Paths` took a node from two processes |
| [2549](2549-refused-kmer-takes-the-directory.md) | A `relay-kmer` that was refused still ended the run that had the checkpoint |
| [2550](2550-assembler-overwrites-reads.md) | The example assembler overwrote reads that were named first |
| [2551](2551-one-readers-trouble-aborts-all.md) | One process's trouble in `for_each_read` aborted the job |
| [2552](2552-unwrapped-fasta-is-quadratic.md) | A chromosome on one line took quadratic time |
| [2553](2553-rendezvous-deaf-on-ipv6.md) | A rendezvous whose name had both kinds of address listened only on IPv4 |
| [2554](2554-rerun-overlooks-paused-hosts.md) | A rerun overlooked added hosts that were paused |
| [2555](2555-joiner-ignores-the-jobs-waits.md) | A host that joined did not take the job's waits |
| [2556](2556-convey-lack-aborts-all.md) | One process's lack of memory in an elastic `convey_t` aborted the job |
| [2557](2557-orphans-of-a-killed-rank.md) | The workers of a killed rank fail a job that has recovered (open) |
| [2558](2558-reader-sets-ref-path.md) | `ReadSlices` set `REF_PATH` for the whole program |
| [2570](2570-a-resumable-call-runs-twice.md) | A resumable call runs again after its own commit |
| [2571](2571-a-second-stage-never-runs.md) | A second stage with the same end never runs |
| [2572](2572-a-captured-total-is-short.md) | A total that slices keep in a captured variable is short after a loss |
| [2573](2573-python-slices-values-are-dropped.md) | What Python's slices write to the values is left out of the commit |
| [2574](2574-padding-in-a-manifest.md) | Padding in a manifest made equal states differ |
| [2600](2600-few-descriptors-hang-the-job.md) | A process with few descriptors left hangs the job after a regroup |
| [2601](2601-many-slices-crawl.md) | A phase of millions of slices crawls once one process lags |
| [2603](2603-notice-fails-the-last-collective.md) | A notice fails a collective that follows `run_with_recovery` |
| [2604](2604-pause-overflows-an-iterated-map.md) | A pause overflows an iterated map that gets messages |
| [2609](2609-erasure-passes-the-pause-limit.md) | The pause limit drops an owner of many lists |
| [2610](2610-clearing-up-passes-the-pause-limit.md) | The pause limit drops rank 0 while it removes an older commit |
| [2611](2611-backup-stops-reruns.md) | A supervised job does not start again from a backup of its commit |
| [2612](2612-full-disk-spends-the-name.md) | A full disk at the first start spends a supervised job's name |
| [2615](2615-old-checkpoint-must-be-writable.md) | `relay-kmer` refuses a read-only checkpoint of 08f545a7 |
| [2616](2616-archive-hides-commits.md) | A file named `commit-of-*` stops `relay inspect` and `Results` |
| [2617](2617-later-container-cannot-gain-a-name.md) | A job that resumes can't name a later container |
| [2618](2618-cpp-cannot-read-padded-keys.md) | C++ can't read what Python has committed with padding |
| [2619](2619-messages-pass-the-buffer-cap.md) | A map of messages holds far more than its `buffer_bytes` |
| [2620](2620-long-list-doubles.md) | A long list of wide elements takes twice its size |
| [2621](2621-restored-lists-keep-a-dead-copy.md) | Restored lists keep a dead copy of the part |
| [2622](2622-reading-a-part-takes-four-times-its-size.md) | Reading a changed part takes over four times its size |
| [2623](2623-changes-exceed-an-eighth.md) | Saved changes of a part of 1 to 8 MiB exceed an eighth |
| [2624](2624-count-ignores-the-directory.md) | `relay-kmer count` ignores the launcher's directory in silence |
| [2625](2625-endless-interval-commits-always.md) | The longest `commit_interval` commits after every slice |
| [2626](2626-refused-thread-is-not-replaced.md) | A script that is refused a thread is not replaced |
| [2627](2627-resume-any-overlooks-an-unnamed-commit.md) | With a new name, `--resume=any` starts afresh beside an unnamed commit |
| [2628](2628-resume-passes-a-mistyped-name.md) | `--resume=N` lets a job with a mistyped name start afresh |
| [2629](2629-inspect-misses-files.md) | `relay inspect` names only the first bad file of a part |
| [2630](2630-argument-comes-from-a-later-state.md) | A retry computes a call's arguments from what the call has changed (open) |
| [2631](2631-value-changed-after-a-call-is-lost.md) | A value that is changed after a call is lost in a loop over `phase()` (open) |
| [2632](2632-crash-at-the-only-bridge.md) | A crash at the only bridge parts the other hosts |
| [2633](2633-bridge-of-a-fresh-cut-is-evicted.md) | The only bridge is removed just after the paths have died |
| [2634](2634-aborted-program-takes-the-directory.md) | A run that only restores takes the directory from a running job (open) |
| [2636](2636-change-before-the-first-run-is-repeated.md) | A retry repeats a change between the restore and the first plain phase (open) |
| [2637](2637-replacement-mixes-phases.md) | A replacement still adds its first phase to the others' later one (open) |
| [2638](2638-early-update-turns-the-undo-off.md) | A retry repeats a change between two plain loops (open) |
| [2640](2640-restore-moves-the-keys-of-other-updates.md) | A restore moves the keys of another `Updates` |
| [2641](2641-replacement-that-knows-its-place.md) | A replacement that finds its own place is turned away |
| [2642](2642-leavers-with-an-earlier-end.md) | Processes that give `run` different ends are refused |
| [2710](2710-witness-stays-in-a-later-container.md) | The witness's updates stayed in a container of a later stage |
| [2711](2711-witness-waits-for-a-dropped-question.md) | A witness slice waited for ever for the answer to a question that was dropped |
| [2712](2712-carriers-hold-a-whole-old-part.md) | A larger job could not go on from half a phase |
| [2713](2713-drain-ignores-the-heirs-tables.md) | A drain went ahead although the heirs had room only for the packed shards |
| [2714](2714-no-retries-no-newcomers.md) | With `--max-regroups 0`, no host was admitted |
| [2715](2715-commit-of-slices-ends-a-tight-job.md) | After a loss, a commit of slices ended a job that had the memory of the manual |
| [2740](2740-rerun-takes-over-after-leave.md) | A rerun took over a running job that node rank 0 had left |
| [2741](2741-small-faults-of-the-launcher.md) | Five small faults of the launcher |
| [2745](2745-joint-drain-loses-the-bridge-first.md) | A bridge that was drained with the hosts behind it left first |
| [2746](2746-healed-paths-stay-dead.md) | A path that had healed still counted as dead |
| [2747](2747-the-many-are-named-for-the-few.md) | The healthy ends of bad hosts' paths were named one by one |
| [2748](2748-chosen-end-ignores-earlier-losses.md) | The choice of a dead path's end ignored the losses of earlier generations |
| [2749](2749-more-removals-of-bridges.md) | Three more removals took the only bridge, and one removal did not last |
| [2782](2782-a-destructor-allocates.md) | One refused allocation ended a process by `std::terminate` |
| [2783](2783-background-traffic-fills-a-slow-link.md) | Relay's probes, retries and calls fill a slow host's link |
| [2821](2821-read-after-a-walk-moves-entries.md) | The first read after a walk can move entries under a pointer (open) |
| [2822](2822-commit-drops-answers-of-another-updates.md) | A commit dropped the answers of another `Updates`' gather |
| [2823](2823-packed-lists-keep-dead-runs.md) | Packed lists held over twice their `memory_bytes()` |
| [2824](2824-rewritten-array-passes-the-table.md) | A rewritten array peaked above the table of a commit's memory |
| [2825](2825-container-local-to-a-slice.md) | A container that was local to a slice gave "destroyed a conveyor" |
| [2826](2826-calls-that-slow-with-the-table.md) | Calls that slowed as the table grew |
| [2716](2716-inner-state-hides-lost-answers.md) | An inner `State` hid that a commit had dropped a gather's answers |
| [2862](2862-python-sums-wrapped.md) | Python's `all_reduce` and `prefix_sum` wrapped in silence |
| [2863](2863-a-refusal-blamed-a-sound-file.md) | A process that was refused something blamed a sound file, and aborted the job |
| [2864](2864-readers-took-quadratic-time.md) | Readers took quadratic time, and `ReadSlices` refused FASTQ with very short lines |
| [2865](2865-paths-took-twice-its-memory.md) | `Paths` took twice the manual's memory |
| [2866](2866-a-damaged-byte-failed-the-start.md) | One damaged byte or a reset failed a start |
| [2867](2867-relay-chaos-followed-a-planted-link.md) | `relay-chaos` followed another user's link |
| [2868](2868-examples-in-headers-were-never-compiled.md) | The example of `DisjointSets` did not compile |
| [2869](2869-kmer-refuses-fastq-of-one-letter-lines.md) | `relay-kmer` refuses FASTQ whose qualities pass for records (open) |
| [2870](2870-bam-with-long-reads-is-one-slice.md) | One process reads all of a BAM file whose header or reads take megabytes (open) |
| [2901](2901-an-endless-operator-was-never-struck.md) | The pause limit never struck a loop in a value's own operator |
| [2717](2717-commit-of-slices-doubles-after-a-restore.md) | After a restore, a commit of slices holds each container that they touch twice (open) |
| [2910](2910-inner-state-in-a-loop-hides-lost-answers.md) | In a loop around `commit()`, an inner `State` hides that a gather's answers are lost (open) |
| [2911](2911-bridge-goes-before-its-paths-are-known.md) | The only bridge goes before the paths that need it are known to be dead (open) |
| [2912](2912-evicted-host-keeps-its-spare.md) | An evicted host that misses a later regroup keeps its spare (open) |
| [2913](2913-drain-is-refused-beside-a-vacant-bridge.md) | Beside a bridge without processes, the drain of another host is refused (open) |
| [2914](2914-notice-runs-out-during-a-stop.md) | A notice that runs out while a phase is stopping loses its slices (open) |
| [2902](2902-three-mends-refused-right-programs.md) | Three mends turned right programs away |
