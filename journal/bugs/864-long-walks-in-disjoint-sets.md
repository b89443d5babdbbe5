# Bug 864: one join could take a network trip for every member of a set

**Found by** an independent check of the containers.

**How it showed.** On 4 nodes a path of 500,000 members took 0.17 s, and 32.6 s with one more join that closed it into a ring. A grid that was numbered by rows crawled too.

**Cause.** A member's parent is always a lower number, so members that are joined in order make a tree as deep as the set is large. A join walked down it, one item at a time, and only `finish()` made it shallow, afterwards.

**Options.** Linking by a hash keeps trees shallow, but makes circles with the trees in old commits. Putting a long walk off until `finish()` would lose it in a commit that came between. Neither was built.

**Fix.** Long walks start rounds in which every member takes its grandparent. The rounds run in the joins' own mailbox, so nothing is left over at the end of a phase, and commits are unchanged.
A member may do that at any time, since its parent and grandparent are connected through lower members alone. A round starts when walks have cost about as much as it will.
The first version counted only the trips of one walk, which did nothing for the grid: it has very many walks of middling length. So each process also counts the steps of all long walks.

Seconds for two million members on 4 emulated nodes and 4 cores of a busy machine:

| | Before | Trips of one walk | And steps of all |
|---|---|---|---|
| Four million random joins | 0.60 to 0.66 | 0.65 to 0.73 | 0.64 to 0.66 |
| A ring | over 20 | 1.0 | 1.1 |
| A grid of 2,000 by 1,000 | 9 to 14 | 14 | 3.1 to 3.7 |

**Tests.** `DisjointSets.AJoinThatClosesALongPathTakesFarFewerTripsThanItHasMembers` counts packets. `DisjointSets.LongWalksAmongOtherJoinsAgreeWithASerialAnswer` checks the rounds.

**Large grids still crawled,** as a second check found. A round's asks queued behind all walking joins. Long walks now rest during a round, up to eight for each member, and go on a few at a time afterwards.
Room for one a member was tried first, and filled up. On 3 nodes, a grid of 2,000 by 2,000 took 15 to over 60 s and takes 4, and one of 3,000 by 3,000 took over 150 s and takes 10. Only the time shows this, so the tests check the answers alone.

**A test that counts bytes was tried for the grids, and dropped.** On 3 nodes, a grid of 600 by 600 sent 78 to 148 bytes a member, and 98 to 123 with the resting taken out.
At 1,200 by 1,200 it sent 30 to 78. Without the resting, four runs passed a limit of 5 s, as did one with it, but on busy cores one sent only 28.
The count follows the ranks' timing more than the fix, so no bound parts the two. The grids still have no test that fails without it.
