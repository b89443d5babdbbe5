# Checks around bugs 800 to 963

Each check was by a model that had written none of the code. It used the installed programs, as separate processes, and ran each find again without its trigger.

| Check | Code | What it ran | Finds |
|---|---|---|---|
| The core and containers | 40e7e104 | 163 fuzzed jobs on up to 67 nodes, and 61 resumable ones with kills | 4 |
| Clients and `relay-kmer` | 40e7e104 | 242 counts and 189 Python jobs under faults, and about 3,000 damaged files | 4 |
| The operator's tools, and a record | 40e7e104 | 407 jobs with 5,864 faults, after its judge had noticed 32 planted errors. No item or value was wrong | 10 |
| Fixes of values, threads and forks | after bug 952 | 131 Python jobs under faults, and about 70 SAM and CRAM files | 9, of which 6 came from a fix |
| Fixes of aborts and exit codes | after bug 894 | 149 jobs with kills | 4, of which 1 came from a fix |
| Fixes of restores and drains | d7c18d13 | 110 jobs with 550 joins, drains, kills and pauses, and 36 starved ones | 7, of which 4 came from a fix |
| The quorum, removals, and a record | d7c18d13 | 394 jobs with over 3,000 faults. No item or `done` was wrong, and no generation had a rival | 6, of which 2 came from a fix |
| Fixes of containers and `relay-kmer` | d7c18d13 | 136 skewed counts, and 138 graphs | 2, of which 1 came from a fix |

The Spin model of the regroup was compared with the code, and matched it. It has neither `allow_minority` nor unequal votes.

## Changed tests

The checks read the tests that the fixes had changed. Three checkers and one test that they found looser were tightened. These are still looser than before:

- The state's simulator trusts an heir's word that it has no room, and excuses every refusal of memory after a failure has been told.
- `is_unfit` in the agents' simulator lets a starved process be named whatever the copies, as the product now does.
- In `tests/state/events_test.py`, an heir without room need no longer be told why.
- `tests/launcher/test_notice.py` has no case of two leavers that are killed.
- The mesh that jobs of 101 to 512 hosts use gets 12 simulated runs, where the sparse one had 90.

Neither `relay-chaos` nor the soak would notice if named hosts counted against a regroup again.

The first four, and `relay-chaos`, [have been tightened since](fixes-of-lost-commits.md).
