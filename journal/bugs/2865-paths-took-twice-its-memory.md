# Bug 2865: `Paths` took twice the manual's memory

**Found by** a model that tested the clients and libraries: 132 to 157 bytes a node, where the manual says 92.

**Cause.** If neighbours lie in different processes, each node is a stretch. All offers were held at once, vectors grew by doubling, and steps were held by sender and again by path.

**Fix.** Offers come in up to four rounds, and arrivals are counted first. A path's home tells each stretch where its steps go, so they are held once.

| 1.1 million nodes in each of three processes | Before | After |
|---|---|---|
| Paths of 100, no two neighbours together | 197 | 85 |
| Lone nodes | 152 | 92 or less |
| Paths of 1,000, in stretches of 20 | 64 | 63 |

**Cost.** Six more epochs, and up to nine more for the rounds. Times on busy cores showed no clear change.

**Test.** `assembly.libraries.Sizes`.
