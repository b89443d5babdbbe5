# Bug 2474: a third that is short of descriptors costs a healthy host

**Found by** a model that tested links that heal. A second found that the first fix let a job crawl, and had a paused process named.

**How it showed.** At a limit of 1,024 descriptors, 155 links needed a detour and the third had room for 128. After the timeout one end was named, and no log mentioned the limit.

**Cause.** The third declined the rest just as it does when it has no way to the target.

**Fix.** Detours may use half of the limit, less what the agent needs. Beyond that they take turns, and the third warns once with the limit's name.

- The idlest detour makes way, once it has been idle for 100 ms or has stood for 2 s. A caller that finds none calls again, within its host's budget.
- The ends are told that the third is full. A link with nothing to send then does without a connection, and a call that loses its turn counts nothing against the peer.

**Cost.** With 16 detours for 45 links, a phase of 0.2 s takes 4 s. With turns of 2 s for all it took 28 s. To put several links on one connection would end the limit, but was not built.

**Test.** `cluster.storms.Descriptors` and `BridgeTest.WithoutRoomADetourThatHasHadItsTurnMakesWay`.
