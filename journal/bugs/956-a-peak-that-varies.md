# Bug 956: `plan.whole_process` failed now and then on a busy machine

Found by a run of CI. The test wants the peak of memory to be over a third of what the plan counts, which is 6.16 MB, and read 6.06 MB.

**Cause.** The reading varies with the cores that the process has run on, probably since the kernel counts pages in a batch for each core. Of 40 runs of 40e7e104 under load, the least three
read 6.03, 6.10 and 6.16 MB. Bound to one core, the least of 40 read 6.75 MB.

**Fix.** The test stays on one core. Its limits are as they were.
