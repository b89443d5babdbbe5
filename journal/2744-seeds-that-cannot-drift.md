# A rare seed is kept by its faults, and not by its delays

**Problem.** One seed fixed a job, its faults and every delay. Any change to a protocol moved the delays, so an expected failure soon stopped showing its bug, and passed all the same. Nineteen seeds were dropped for that.

| Option | Why not |
|---|---|
| Hunt for a new seed after each change | It takes 100,000 runs for each, and nobody notices when it is due |
| Write each out as a story | Only for those whose cause is understood. Each is 20 lines |
| **`--like SEED` keeps that seed's job and faults, and draws new delays for each run** | Chosen |

Each case makes enough runs to expect ten hits, and one in which the simulator breaks no rule now fails.
