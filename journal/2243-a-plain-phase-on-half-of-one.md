# A plain phase can't follow half of a resumable one

## The problem

A job restored a commit of slices, made all of the phase's updates itself, and called `finish()`. The finished slices counted twice: 330 for 240, with exit code 0, and 317 at 08f545a7.
`commit()` and `run_resumable` refused that, but a last phase needs neither. It takes a program that was edited between two jobs, or whose attempts differ.

## The design

From such a restore until `run_resumable`, each turn of the `Updates` compares how many updates this process has sent to each kept container. Any more fail the job as misuse, before its phase can be done.
`run_resumable` would refuse the same change, so no program that resumes loses anything. Scratch containers, gathers and reading stay free. Half a phase of formats 1 to 4 guards only the container that was named.

| Option | Why not |
|---|---|
| Refuse any `finish()` then | A program may fill a scratch container before it resumes |
| Refuse when the `State` is destroyed | The result has been used by then |
| Compare digests at each `finish()` | It would also see a write through `local()`, but costs a pass over every table |

So a program that never resumes can still read half a phase, or add to it through `local()`. The test is `Resuming.AndAPlainPhaseOnTopOfFinishedSlices`.
