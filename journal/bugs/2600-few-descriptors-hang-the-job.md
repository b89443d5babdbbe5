# Bug 2600: a process with few descriptors left hangs the job after a regroup

**Found by** a model that tested Relay at its limits.

**How it shows.** A process that has about 6 to 12 descriptors left as it makes its containers after a regroup hangs the whole job.
All wait in a constructor, past the timeout, and the log says nothing of descriptors. With 0 to 5 left the process is lost, as promised. 08f545a7 did not hang.

**Not mended.** The cause comes from reading, and no fix has been tried.
`recvmsg` of a neighbour's shared memory gets `MSG_CTRUNC`, which breaks the channel. `Switchboard::relieve_shortage` then forgets the shortage, and nobody sends those descriptors again. It should not forgive a shortage that has broken a channel.

**Case.** `tests/known_bugs/launcher/few_descriptors_hang_the_job.sh`.
