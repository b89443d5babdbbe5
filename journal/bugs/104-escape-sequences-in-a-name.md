# Bug 104: `relay status` passed on escape sequences in a program's name

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**Cause.** The name came from `/proc` as the process had set it.

**Fix.** Each byte that is not printable ASCII becomes `?`.

**Test.** `ProcessStatusTest.ANameHoldsNoEscapeSequence`.

**Cost.** A name in another script shows as question marks.

**Attempt to break it.** By reading only: every byte outside printable ASCII is replaced, also in the
launcher's lines about what it kills.
