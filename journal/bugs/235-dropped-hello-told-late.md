# Bug 235: a call whose first message is dropped was told late

**Found by** someone who was not recorded.

**How it showed.** Packets of over 110 bytes to one process's port are dropped. Calls pass the handshake and lose their `Hello`. The right host is named, but after 34 s at a timeout of 4 s.

**Cause.** An attempt that had sent its `Hello` was given up only when the connection was deaf or the callee ended it. Only then did the clock for calls that are cut off start,
and each attempt counts for at most half the timeout ([bug 183](183-turned-away-for-ever.md)).

**What would not do.** An attempt can't simply be ended sooner, as one is in its handshake: the callee may have the `Hello` and have made its link of that connection, so plain loss would break links.
Nor can its wait be counted, since one deaf connection must name nobody.

**Fix.** An attempt whose `Hello` has had two retries in vain is kept, and the call goes on beside it with trials. A trial sends a `TrialHello`, which is as long, and which the callee answers with `Later` and forgets.
An answer sets the call's clocks back, so one bad connection names nobody. A trial that sticks too is an attempt that was cut off, so the usual clock runs. The host is now named after 5.5 to 5.6 s.
To wait for three retries, as in the handshake, took 6.2 s, where 6 are promised.

**Cost.** One new message. Loss that takes a `Hello` three times, and then every trial for the timeout, now has a host named, as it would in the handshake ([bug 352](352-heavy-loss-names-a-host.md)).

**Tests.** `cluster.stalls.DroppedHello`. Its first case fails without the fix. The second holds the news to the promised time, with 5 s for a busy machine: at a timeout of 12 s it comes after 13.3 to 13.7 s, and after 20 s if trials wait for five retries. The third shows that single connections still only delay.
