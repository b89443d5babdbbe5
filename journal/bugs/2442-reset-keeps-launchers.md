# Bug 2442: after a reset, launchers outstayed their job by the timeout

**Found by** a model that tested the links.

**How it showed.** The connections that one launcher had dialled were reset twice, just before the job ended. Up to three of four launchers then stayed for 30 s.

**Cause.** An agent writes only to the connection that it has dialled. One whose next call was not yet due heard the other's farewell, had no way to give its own, and exited. The other had no connection whose close could show that.

**Fix.** A leaver whose own connection is down gives its farewell on the one by which it has heard the other's.
To take a refused call for the end would not do: a firewall refuses too, and a signed call is never refused.

**Tests.** `OneOfTwoLeavers.*`.

**Cost.** None while the connections stand.
