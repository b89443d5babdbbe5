# Fresh seeds before and after leavers began to serve as thirds

`relay-sim --scale mixed` ran in turns of 2,000 seeds through ten mixes: with and without departures, state, leaving at commits and kept connections, signed, unsigned and mixed, at timeouts of 2, 4, 10 and 30 s.
`relay-state-sim` ran through eight: plain and small, with leavers, at commits, with parity and with chains.

| Simulator | Commit | Seeds | Broke a rule | Wrong item, outcome or list | Lost commit |
|---|---|---|---|---|---|
| `relay-sim` | 5192013e | 132,000 | 6 | 0 | 0 |
| `relay-sim` | Four steps in between, from the one that lets a leaver go early | 372,000 | 9 | 0 | 1, [since mended](../2200-leavers-pass-on-farewells.md#a-farewell-that-was-taken-for-told) |
| `relay-sim` | 86c75a10 | 106,000 | 1 | 0 | 0 |
| `relay-state-sim` | 5192013e. Its binary has not changed since | 110,830 | 0 | 0 | 0 |

| Seeds | What the checker said | Cause |
|---|---|---|
| 374744496990, 374744498044, 756121810297, 261139239786, 387276048633, 722200538257, 584604157942, 287062425104 | News is 2 to 12 s late | Each has a cut that heals less than a second before the timeout of 30 s. In the first, the host behind it had been dropped early and the rest had finished. The others were not read in full. [Bug 142](../bugs/142-rare-late-news.md) |
| 825445118002, 733641358787 | News is 3 to 5 s late | A paused agent beside notices, at 10 s. Not traced further. Bug 142 |
| 200720328179 | News waits for a pause of 300 s | The paused agent alone knew which link could not be made. Bug 76, and now the story `agent-stops-beside-an-unmade-link` |
| 197829404252 | The heir was refused | The lost commit of the table |
| 659482382349 | A minority regrouped | The checker's mistake. The third of three voters voted by a detour, and it counted only direct paths. It now counts a path through one third too |
| 325142873663, 629288882842 | An epoch failed for nothing | The checker's mistake. A refused eviction may cost the phase, and it did not see a request inside a leader's digest. It now does |
| 934104815738 | The job outgrew its launch | The same at 5192013e. All five hosts have notice, two spares come in as heirs, and a crashed rank is replaced in the next try, so there are seven in both. The checker shares leavers' seats only with heirs that are new. It is probably wrong, and is unchanged |

Of 56,000 seeds of stories at 30 s and signed, on the first of those changes, 1032818422863 named a healthy host early ([entry 2202](../2202-bug-211-by-likelihood.md)), and 283744691442 had late news. The other 15 had the lingering leaver of entry 2200.
