# Bug 64: cuts within the timeout were taken for a deaf link

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** With all defaults, one cut of 24 s on an idle link failed the epoch as `broken_link`. So did cuts of 16, 12 and 14 s.

**Cause.** A link was deaf after six unanswered retries, and twice the timeout plus 2 s since its last acknowledgement. On an
idle link most of that time had passed before anything was asked. And TCP backs off so far that each retry can fall into another cut.

**Fix.** `DeafnessWatch` adds three conditions, for TCP links and for the escorts of UCX.

- The time counts from the first look that saw a packet waiting.
- The agent writes into each process's ledger when it last found a host late. If it was, three retries must also
  have failed while it was not. After 32 in a row, and ten times the wait, the host's lateness no longer counts, so that it can't
  hide a deaf link for ever.
- The agent also writes when it last ran. If that was 2 s ago or more, the host counts as late, since nobody could tell.

With only that, the three cuts delayed the job until 57 s after the last, when TCP next tried. From Linux 6.15 the retries are now
at most the timeout apart, or 30 s if that is more. Older kernels take up to two minutes. And while a process sees its data go unanswered,
it brings that limit down to a tenth of the timeout, or 1 s, so that cuts too short for the agent can't meet every retry. It does not if
the peer has no room, since Linux ends such a connection after twice the limit.

**Tests.** `cluster.cuts.RepeatedCuts` fails without the fix. So do the two of `cluster.cuts.CutsThatNoAgentSees`, without the agent's
time and without the lower limit. `Watched.*` tries the rule on a virtual clock, the idle link
included. `cluster.cuts.DeafLink` shows that a link that is really deaf still fails the epoch, and
`Socket.BacksOffNoFurtherThanItsLimit` tries the limit.

**Cost.** A link that goes deaf in a cut, or while idle, is reported later: [bug 112](112-deaf-link-told-late.md) has the times. The ledger's header has grown by 1 KiB, so a
launcher and a library from either side of this change refuse each other. A link that is deaf beside a paused agent is found a few
retries after it wakes.

**Short cuts on old kernels.** The failure detector does not see a cut that is shorter than about a sixth of the timeout, 5 s by default. So while a link is stalled on a kernel that can't be kept from backing off,
its agent asks the peer's five times a second (`PathChecks`). A question that needs more than a second try makes the host late for that link. That shows any cut of about 0.6 s or more, unless the peer's agent is paused.
`cluster.stalls.ShortCutsOnAnOldKernel` fails without it. It costs ten small messages a second for each such pair of hosts, and on those kernels heavy loss now puts off the news of a deaf link.

**What is left** are still shorter cuts, and those that take only one connection's packets. Before Linux 6.15, a run of such cuts
that meets every retry for twice the timeout still looks like a deaf link. Nothing makes those kernels retry sooner: keepalive is off while
data is unacknowledged, and the window of one packet lets nothing new out. To wait for more retries would tell of every deaf link minutes late.
`known_bugs.64-unseen_cuts_on_an_old_kernel` shows it.

**Given up.** Take one run in which a connection is deaf, and one in which cuts meet just the packets of that connection and none of the agents'. In both, every packet of that connection is lost and every other
arrives, so no process or agent sees a difference. The first must be told after twice the timeout plus 2 s, and the second not at all. Only more packets on that very connection make the second unlikely,
and those kernels send none. Another connection would prove nothing, since it works in both runs.

**Attempt to break it.** Six cuts of 20 s only delay. Cuts beside a paused agent broke a link, until the agent wrote when it ran. At first any
lateness started the whole wait afresh, so that a short cut each minute hid a deaf link for 796 s: that is bug 112. Mending it
brought [bug 113](113-old-retries-counted-again.md) to light.

Later, its three scripts and the cuts beside paused agents only delayed. So did a cut, a pause of both processes and a second cut, though no window could be made to close.
By reading, a socket stays hurried if its process stops calling, and Linux would end it early if the peer's window then closed. Five tries did not bring that about.

**Fixed later.** [A link now outlives its connection](../1750-a-link-outlives-its-connection.md), so nothing has to tell a deaf connection from an unlucky one. The case then only delayed. `cluster.stalls.ShortCutsOnAnOldKernel` and `cluster.cuts.DeafLink` take its place.
