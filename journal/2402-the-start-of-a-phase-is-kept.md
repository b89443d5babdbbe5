# A commit of slices keeps the start of its phase

This replaces [2243](2243-a-plain-phase-on-half-of-one.md), but for older commits.

## The problem

A restore handed out half a phase while `phase()` named its start. So a retry ran the code before `run_resumable` on another state than the first attempt had. Six cases came of that, five of them wrong answers.

## The options

| Option | Verdict |
|---|---|
| Close the containers that hold half a phase, and commit only at the end if the program has looked at them | Not built. A reference that was taken in any earlier phase is a look, so most programs would lose their commits of slices. And a look that only a retry makes, such as a line in a log, would end a job that is right when calm |
| Keep the start only of containers that were looked at, and close the rest | It saves memory, but keeps that refusal and needs both mechanisms |
| Keep the last whole commit beside the commit of slices | Every repair, hand-over and backup would have to know of two |
| **One commit has each container twice** | Chosen |

## The design

A piece is marked if it is of slices. Such pieces follow the container's others, and either go on with their chain or begin a new one. The start's pieces are shared with the last commit, so a calm run sends and writes nothing more.
A restore deals out the start. The call deals out the slices, if it has the same container, number of slices, values and later containers, and nothing has changed before it. Otherwise the phase starts again, which is always right.
To take the recorded values in place of the retry's was rejected, since the program may have derived other things from its own.

After a loss the start was cut for other owners. The next commit of slices carries it along unread, as for [later containers](2024-containers-of-later-stages.md). A container that the slices have left alone is just saved.

Half a phase of formats 1 to 5 has no start. Its containers are closed until the call, by a mark in each part. A reference from before the restore gets past that, and a write through one is refused at the call.

**What precedes a call that is skipped or was begun** is in the commit already, and a retry does it again. The commit records the call that made it, and that call restores once more if anything has changed.
The code before a first plain `run` is left alone, since it may adapt the state to the new job on purpose. If it changes a container, later plain loops undo nothing either.
Before a plain loop only containers are undone. To undo the values too was tried, and a tester found a right program that it broke: each attempt set a stride to the job's size.

## What it costs

- **Memory and disk:** where the slices rewrite most of a container, its commit doubles until the phase ends. A first phase on empty containers, which is the main job, pays nothing.
- **After a loss,** a container that the slices have changed is dealt out twice, and the next commit of slices sends its start once more.
- A commit of slices is in format 6, which the last release refuses. Other commits stay in format 5.

## What stays open

- An argument that is computed from the containers before an `Until` differs in a retry that begins at a later round. To compare the arguments would refuse right programs, which pass ranks, sizes and paths, and a phase that has ended can't start again.
- In a loop over `Phase{state.phase()}`, a change after the call is not made again. Survivors notice that and refuse. A drain at that commit or a new job can't, and a calm run can't tell it from a change before the next call.
- Python's `phases()` may be left by `break`, and the next loop may have the same end. To know a loop by its end then undid a step that no commit had, which a tester found. So `phases()` undoes nothing.
- Nor does a plain loop that is skipped. Its epoch turned away replacements that skipped their way to the stage at which the survivors began.
- A plain `commit()` has no call that a retry would skip, so nothing undoes what precedes it.
