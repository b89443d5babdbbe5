# Bug 64: cuts within the timeout were taken for a deaf link

**How it showed.** With all defaults, one cut of 24 s on an idle link failed the epoch as `broken_link`. So did cuts of 16, 12 and 14 s.

**Cause.** A link was deaf after six unanswered retries, and twice the timeout plus 2 s since its last acknowledgement. On an
idle link most of that time had passed before anything was asked. And TCP backs off so far that each retry can fall into another cut.

**Fix.** `DeafnessWatch` adds two conditions, for TCP links and for the escorts of UCX.

- The time counts from the first look that saw a packet waiting.
- The agent writes into each process's ledger when it last found a host late. The time counts afresh from then, and three
  more retries must fail. After 32 in a row the host's lateness no longer counts, so that it can't hide a deaf link for ever.

With only that, the three cuts delayed the job until 57 s after the last, when TCP next tried. From Linux 6.15 the retries are now
at most the timeout apart, or 30 s if that is more. Older kernels take up to two minutes.

**Tests.** `cluster.cuts.RepeatedCuts` fails without the fix. `Watched.*` tries the rule on a virtual clock, the idle link
included. `cluster.cuts.DeafLink` shows that a link that is really deaf still fails the epoch, and
`Socket.BacksOffNoFurtherThanItsLimit` tries the limit.

**Cost.** A link that goes deaf in a cut, or while idle, is reported later. The ledger's header has grown by 1 KiB, so a
launcher and a library from either side of this change refuse each other.

**What is left.** The agent does not see a cut that is shorter than about a sixth of the timeout, nor any while it is paused. A run of
such cuts that meets every retry for twice the timeout still looks like a deaf link.
