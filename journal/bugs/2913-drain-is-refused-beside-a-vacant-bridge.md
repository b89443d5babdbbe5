# Bug 2913: beside a bridge without processes, the drain of another host is refused

**Found by** a model that tested the mend of bug 2632.

**How it shows.** Hosts 0 and 2 reach 1 and 3 only through 4, whose process is killed and whose launcher stays. `relay drain` of 0 or 2 is refused, since two others "reach each other only through this host". That is false. It happened to 8 orders of 9, among 5 to 9 hosts. SIGTERM worked in 4 of 4.

**Cause,** by reading. `objection_to_parting` does not count the roster's bridges as thirds. A drain also gives up at the first objection, when only some reports of dead paths have come.

**Not mended.** Left to try: count the listed bridges that are still there, and give up only once the test of the paths has ended.

**Case.** `tests/known_bugs/hosts/drain_beside_a_vacant_bridge.sh`.
