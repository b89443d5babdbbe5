# Bug 211: rare seeds of the simulator have a wrong name or a refused majority (open)

**How it shows.** In 4 of 146,000 fresh mixed seeds at timeouts of 2, 10 and 30 s, and in none of 171,000 at 4 s. All four also fail without the latest fixes.

| Seed | Timeout | What the checker says |
|---|---|---|
| 631005659 | 30 s | A rank is named that left in good order |
| 631013049 | 30 s | A rank names one that runs on its own host |
| 633024101 | 10 s | A majority was refused, although it was never parted |
| 634018928 | 2 s, signed | The same |

**Left to try.** None has been traced, so it is not known whether they share a cause, nor whether Relay or the checker is wrong.

**Tests.** `known_bugs.211-seed_*`, which are expected to fail.
