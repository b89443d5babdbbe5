# Bug 332: a plain conveyor took an elastic one's cells for items

**Found by** a tester of the clients, at b42480d.

**How it showed.** One rank made a plain conveyor of 32-byte items where the other made an elastic one. It pulled two altered items for one, and both got `done`.

**Cause.** The cells had a label only if large items needed halls.

**Fix.** They always have one, so that is `misuse`.

**Test.** `a_plain_conveyor_beside_elastic_ones_is_misuse` in `c.relay`.

**Cost.** None.

**Attempt to break it.** It was only read, beside elastic jobs that ran as before.
