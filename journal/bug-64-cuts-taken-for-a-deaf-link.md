# Bug 64: cuts within the timeout were taken for a deaf link

**How it showed.** With all defaults, one cut of 24 s on an idle link failed the epoch as `broken_link`. So did cuts of 16, 12 and 14 s.

**Cause.** A link was deaf after six unanswered retries, and twice the timeout plus 2 s since its last acknowledgement. On an
idle link most of that time had passed before anything was asked. And TCP backs off so far that each retry can fall into another cut.

**Fix.** `DeafnessWatch` adds two conditions, for TCP links and for the escorts of UCX.

- The time counts from the first look that saw a packet waiting.
- The agent writes into each process's ledger when it last found a host late. If it was, three retries must also
  have failed while it was not. After 32 in a row the host's lateness no longer counts, so that it can't hide a deaf link for ever.

With only that, the three cuts delayed the job until 57 s after the last, when TCP next tried. From Linux 6.15 the retries are now
at most the timeout apart, or 30 s if that is more. Older kernels take up to two minutes.

**Tests.** `cluster.cuts.RepeatedCuts` fails without the fix. `Watched.*` tries the rule on a virtual clock, the idle link
included. `cluster.cuts.DeafLink` shows that a link that is really deaf still fails the epoch, and
`Socket.BacksOffNoFurtherThanItsLimit` tries the limit.

**Cost.** A link that goes deaf in a cut, or while idle, is reported later: [bug 112](bug-112-deaf-link-told-late.md) has the times. The ledger's header has grown by 1 KiB, so a
launcher and a library from either side of this change refuse each other.

**What is left.** The agent does not see a cut that is shorter than about a sixth of the timeout, nor any while it is paused. A run of
such cuts that meets every retry for twice the timeout still looks like a deaf link.

Nothing in a process tells it that its agent is paused: an agent that finds nobody late writes nothing either. The mend would be a
heartbeat of the agent in the ledger, whose absence counts as lateness. That was not built.
`known_bugs.64-cuts_beside_a_paused_agent` shows it.

**Attempt to break it.** Six cuts of 20 s only delay. Cuts beside a paused agent still break a link, as above. At first any
lateness started the whole wait afresh, so that a short cut each minute hid a deaf link for 796 s: that is bug 112. Mending it
brought [bug 113](bug-113-old-retries-counted-again.md) to light.
