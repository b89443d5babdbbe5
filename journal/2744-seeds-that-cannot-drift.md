# A rare seed is kept by its faults, and not by its delays

**Problem.** One seed fixed a job, its faults and every delay. Any change to a protocol moved the delays, so an expected failure soon stopped showing its bug, and passed all the same. Nineteen seeds were dropped for that.

| Option | Why not |
|---|---|
| Hunt for a new seed after each change | It takes 100,000 runs for each, and nobody notices when it is due |
| Write each out as a story | Only for those whose cause is understood. Each is 20 lines |
| **`--like SEED` keeps that seed's job and faults, and draws new delays for each run** | Chosen |

Each case makes enough runs to expect about ten hits, and fails if it has none. Of the seeds that were still listed, two showed their bug in every run of 100, seven in 1 to 14, and three in none.
Those three stay single runs, which may pass, and so does one of a large job that would take minutes.

The same was tried with 16 seeds that had been dropped or skipped. Three show their bug in 3 to 10 runs of 100, and are cases again. Two show it once in 100, and have the cause of another case. The other eleven show nothing in 100 runs.
Nor do seeds 2078028990 and 934104815738, in 40 runs under each of five sets of options. Their own options were never recorded.
