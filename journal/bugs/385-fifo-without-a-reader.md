# Bug 385: `--stats` on a FIFO with no reader hung the end of the job

**Found by** a tester.

**Cause.** The writer opened it as a file, and that waits for a reader.

**Fix.** It waits 5 s for one, as for a paused process, and then warns and leaves. A reader that has opened the FIFO may take its time, as one of standard output may.

**Test.** `launcher.test_endings.Fifo`.

**Cost.** A reader that comes later than that gets no statistics.

**Attempt to break it.** Eleven runs with odd paths for the statistics, FIFOs and endless timeouts found nothing.
