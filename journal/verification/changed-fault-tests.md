# Fault tests and checkers that changed since commit 40e7e104

A model that had written none of these changes read them, to see whether any check or strike had been eased. It ran only the restored seeds.

| Where | What changed | Verdict |
|---|---|---|
| The soak's `last_words.cpp` | It catches the stream `stderr`, and no longer the descriptor. | As strict. No message, or one without a list, is still a finding. Its time is that of the print itself. |
| The soak's and relay-chaos's clocks | They no longer step. | As strict. |
| The soak's power loss | All processes stop before any dies. | As strict, and more like a real one. |
| The soak's `unitigs` | It gives `--min-count 2`. | That was the default. |
| The quorum, in both | Named hosts no longer count, and a host on probation loses a tie. | The promises changed. The rest must still have been able to decide that list, and a tie has one winner. Where the records can't show who is on probation, either may win. Only relay-chaos also demands the regroups that the first rule adds. |
| `commits.cpp` | The count of failed machines starts again after a catch-up, and takes in the newcomers. | It follows the new promise. It excuses more in one case: more machines than `copies` fail, and some had only just caught up. |
| `agent-stopped-on-most-beside-crash` | It demands news, and no longer silence. | The promise is stronger. |
| `PauseWithGrants` | The senders stay paused between rounds. | The same strike and assertions. |
| The simulator's agent, saboteur, wiretap, world and options | All that served the sparse mesh is gone, with its pinned seeds and the stories of 10,000 hosts, which CI never ran. | That mesh was deleted. Cuts must now be told in 2 s, not 5, and get no help from links. |
| Its `Troubles` | A starved process may be named even without spare nodes. A leaver counts in the quorum. | The promises changed. |
| The state simulator | A salvage may fail in silence. An heir without room may decline. | The promises changed. A new check catches one that declines without cause. |
| Its planted `gap` and `repeat` | 4 of 600 seeds must catch them, and no longer 1 of 150. | The same rate. |
| The simulator's large jobs | `full_jobs`, `wide_jobs`, `kill-among-200` and `flaky-hosts-among-120` lost seeds. `kill-among-1000`, and `second-silent-host` with a leader, were dropped. | **Eased, with no change of a promise.** They are back. The last 50 seeds of `wide_jobs` run only in the campaign. |
