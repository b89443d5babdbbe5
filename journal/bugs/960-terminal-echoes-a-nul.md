# Bug 960: The terminal in Slurm's test echoes a NUL

**Found by** a run of CI on unchanged code. It is a fault of the test.

**How it showed.** `site.slurm` failed in `test_what_is_typed_at_the_prompt...`. The job had verified, but its line of JSON began with `^@`.

**Cause.** `script` had `/dev/null` as its input, so it typed an end-of-file at once. Linux stores that as a NUL, which `srun --pty` reads as data
once it has made the terminal raw. The task's terminal echoes it. That happened in 19 of 20 runs, but before `relay-bench`'s first line, which is for people.
By reading, the JSON can come first only under the nested `srun`, which forwards the two streams apart.

**Fix.** The input is a named pipe that never ends. Then none of 20 runs had the NUL. The test asserts what it did before, and costs no more.

**What failed.** Delaying `srun` makes the NUL certain, but not the order of the lines, so the old test still passed.
