# Bug 143: after two cuts in a regroup, a side that is no minority is refused (open)

**How it shows.** In one seed of the simulator, with a round trip of a fifth of the timeout. It has not been traced, and the checker may be what is wrong.

**Test.** `known_bugs.143-seed_7401803`, which is expected to fail.
