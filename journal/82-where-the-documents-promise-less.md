# Where do the documents promise less than the brief, and why?

[The list of promises](verification/list-of-promises.md) ends with 18 such places. This says of each what has been fixed, and why the rest has not.
The numbers are those of [the bugs](README.md#bugs).

**D1, a paused agent whose connections are reset.** Where agents can sign, this is fixed (bugs 69 and 280). The simulator no longer excuses a full socket. Where they can't sign, no fix is possible: once the old connections are gone, a paused agent's kernel and a stranger's at a dead agent's port both take a call and acknowledge its bytes, and only a running agent can show the secret. The one run needs a wait and the other a name.

**D2, a full queue of new connections.** A process's full queue only delays, since its agent tells the callers, and `relay status` no longer fills one (bug 71). What is left is a paused agent whose own queue is full, and whose connections are lost or backed off (bug 200). Its kernel then ignores calls exactly as a firewall does, and nothing on that host is running to say otherwise. While its old connections stand, their probes answer for it. This part was not run again.

**D3, a pause and overflow memory.** Bug 39 took away the default cap, so by default a pause fails a phase only if the system refuses memory. That it can, and that a pause can fill a cap which the program has set, is bug 249, which is open. A handler that feeds its own mailbox can't simply stop, or two processes could wait for each other. Three rules for stopping it were built and run: one hung a right program, one hung a program that should get `overflow`, and the third helped only if the paused process had the higher rank. A roll call could end those hangs, but not while any process polls. So it is given up; a probe that follows the waits, which would be a new protocol, was not built. What a process sets aside beside a plain conveyor (bug 169) takes nothing from a pause, and now goes to a disk where one is less than half full.

**D4** is bugs 76, 77 and 185, all open. A crash under a paused agent (77), or a link that can't be made to its node (76), can't be told from a pause behind a firewall while nothing of the job runs on that host; a watcher
on that host is left to try. So it is with `broken_link`, whose empty list would be wrong if the link's other end has crashed under the paused agent. An ending epoch must wait for a paused agent that alone may have seen it done: the
others hear the same whether it did or not, and P6 demands different outcomes. The wait of other news beside a paused majority (185) has a fix left to try, in its journal file.

**D5** was bug 186, and is fixed. Every process that crashes, ends by an exception, is cut off or passes the pause limit is in the list of its generation or of the next. Only one that leaves in good order instead of regrouping is in none: that is how a job shrinks.
One that gives up just then by `sys.exit(3)` or `return 1` is taken for such a one, since its code exists only after it has left (bug 216, given up).

**D6.** All that go on together have one list and one reason, whoever is paused (bug 60), and with bug 186's fix their lists together have every lost process. The rest can't be had. The two sides of a lasting split must each
be told within the timeout, and each can only name the other. And the last message of an epoch may reach one side and not the other: the side without it hears the same whether or not it was sent, and so can't always have the
outcome of the other. `done` still means that every item was delivered, on either side, and only one side may go on.

**D7.** A connection that goes deaf while its hosts answer each other names nobody the first time. That is right: no process has crashed or is unreachable, every survivor gets `failed`, and a regroup's new connections may mend it. If it recurs, a host is named, for a wrong MTU and for a dead UCX fabric alike (bugs 72 and 133); a small part of bug 72 is still open. Calls that connect and hear nothing, and paths that pass only tiny packets, are now told too (bugs 183 and 184). The sentence about a jam was out of date and has gone: credit keeps windows open, so Relay judges a jammed link like an idle one. Made deaf 20 s into a jam, at a timeout of 6 s, the job had ended 16.5 s later. That a deaf link can be told later than twice the timeout plus 2 s is bugs 73 and 112. It can't be told much sooner without failing epochs for short cuts and congestion, which look the same to the sender (bugs 64 and 163).

**D8, a cut that is shorter than the timeout.** This is bug 190, which is given up. A fix was built: probes each second, and a margin of 1.3 s beyond the timeout. It outlasted every shorter cut in the simulator, but it left cuts of up to 1.1 s over the timeout untold, and only 0.4 s of the promised 2 s, so it was undone. A detector knows when a cut began only to within its probe interval. So it can't both outlast every cut that is shorter than the timeout and name for every cut that is longer.

**D9, who is named.** The pause limit on a lossy network is bug 207, which is fixed: a running agent answers a roll call on its other connection. Only losses that hold up both connections for the whole limit are left, and those look just like a pause. A dead link must cost one live end, since the two can't exchange items and neither can be shown to be at fault. In a split that heals as it times out, some pairs have been silent for the timeout and others have not. Each pair that has is a dead link, and no moment can be chosen at which that can't happen, as the hosts' clocks begin at different answers. Relay names as few as cover those links. In one simulated run, on a build in between, an even split that healed so left no side with a quorum; it has not been seen since, and was not mended.

**D10, news later than the timeout plus 2 s.** The one-way cut was bug 73, and is fixed. Agents that wake during a split are bug 142: eight more causes are fixed, and the rest are listed there, each with its argument or its next try. The figures for 1,024 nodes are bug 65, and were not measured again.

**D11.** A survivor that hears nothing from the other of two hosts can't tell its death from a cut. If both may go on alone, a cut gives two jobs, and so two answers; so one of them must stop, which costs time and no answer, since a job can be
started again from its checkpoints. `allow_minority` is the program's choice to have two. A launcher that is killed on a host that still answers can be told from a cut, and to stop counting it is left to try (bug 63). Under Slurm, the agent
is killed with the host's last task, and a vote can't be left behind: after a cut neither side knows which the other has counted (bug 63, given up).

**D12.** A launcher that starts knows only its command, so the rendezvous is the only address at which it can look for the job, and the only one at which the survivors can look for it. To find the job elsewhere would take a second address or a
name server, which is a new feature. Until node rank 0's launcher is back the job goes on without the newcomer, so this costs time and no answer. A new job with the same command, secret and identity as one that still runs is the
same bytes as a restart of that job's launchers, which must be admitted; `RELAY_JOB_NAME` tells them apart. What is left of that is bugs 14 and 178.

**D13.** The exit code of 0 for a failed job under Open MPI is bug 241, and is fixed: the documented recipe now keeps the ranks' codes in a file, and gives 0 only if every rank ended well. That a job does not outlive a host under Open MPI or MPICH can't be fixed in Relay. Those launchers kill the survivors themselves, and fail, so no answer is wrong. With Open MPI's `--enable-recovery` and direct routing the survivors did name the lost ranks, regroup and finish, but `mpirun` did not end. Slurm and `relay run` outlive a host.

**D14.** Each part was run. More nodes lost than there are copies, or a damaged file that is the only copy, is bug 257, given up: bytes that
are held nowhere can't be brought back, and any number of copies can be lost. The job is told, and nothing is restored in part. `may_start_afresh`
is the program's own request for phase 0 in place of that error; `phase()` shows it, the first values come back, and the answer is right. A damaged file beside
a copy in memory was bug 259, and is fixed for a job's own commits and for a damaged manifest. It is given up for a job that has only read the directory, or whose survivors had no room to write the commit again: writing the commit at each restart mended the first, but let a reader with an edited class destroy it, and was undone. A running job already survived any damage while its memory was whole, and writes its next commit whole. Node-local
disks are refused before any work (bug 3). An old or empty directory is bug 261, given up: a running job catches it up if its claim is still
there; a new job can't tell it from a directory that never held more; and a job whose claim is gone can't tell itself from an overtaken side, which must not write.

**D15.** Copies and checkpoints of reads that differ only in the middle were bug 16, and are fixed: every block is digested. That also covers changed input on a restore
in `relay-kmer`. The library itself never sees a program's input, only its updates. Within a resumable phase it compares those (bug 33; structs with
an optional, a union or a pointer are given up, after a try at them failed sound programs). Between phases, input that has changed gives the same calls as input that was meant
to differ from phase to phase, and the same answer as a run without any fault, so there is nothing to find; a program can keep its input's digest as a value.
Two like containers swapped between processes are bug 34. Swapped between a commit and its restore, they went unnoticed even with labels: bug 260, fixed for
labelled ones, and otherwise bug 34's argument holds. A truncated plain FASTA file is bug 258, given up: its front is byte for byte another whole file.

**D16, hangs that are allowed.** A first container or an extra conveyor in only some processes is bug 56. It fails as `misuse` once every process waits inside Relay, and with bug 171 that holds on several hosts too. While one is outside Relay or in a loop of its own, no fix is possible: a right program that makes the container a moment later has made the same calls, and the brief says that a slow process only delays the others. An endless chain of updates is the same: any limit would fail a finite chain that is one step longer, and items keep moving meanwhile, so it is no hang on full buffers. A script that gives up an epoch (bug 95) fails the job at its next call of Relay, or when it ends. Until then it is a process that computes, and it may still read on from the stream. With a small `tcp_rmem`, the kernel drops packets for a paused process and TCP retries late. That is a delay that ends by itself, with nothing lost, and the limit is the host's to set. It was not run again.

**D17.** The bound allows for the packets that the path has when the conveyor is made, however small, and is tested at an MTU of 128 with `gso_max_segs` at 1. That setting alone did not pass it when tried at an MTU of 1,500 (66% of the bound), nor did a later fall to 576 (73%). A later fall to 128 did (140%): that is bug 233, which is open and has a case. `ucx-tcp` is refused in builds for users (bug 44), so only a build with tests has that port. On RDMA, UCX's own pools come on top of the bound, and UCX reads what arrives before Relay does. Neither could be shown, measured or mended without the hardware, so both remain as stated in fabrics.md; the default fabric has neither.

**D18, what has not run.** This is no fault of the code that could be mended, and no test on one machine can stand in for it. It takes 1,000 machines, RDMA, NFS, Lustre and a Slurm with control groups, and none was at hand.
[The list of what is untested](verification/each-promise.md) stays.
