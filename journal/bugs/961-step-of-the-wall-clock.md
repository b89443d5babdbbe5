# Bug 961: A step of the wall clock fails the fault tests

**Found by** a run of the tests during which the clock was set. Another check saw a step of 43 s. It is a fault of the tests and of `relay-chaos run`.

**How it showed.** Four of the soak's tests reported broken promises.

**Cause.** The drivers read the wall clock for each record and deadline, and each C++ client read it once, as it started. After a step they disagreed.
`relay-chaos` had the same mistake. The library itself dates only statistics by the wall clock.

**Fix.** The first process takes the difference between the wall clock and the steady one, and all that it starts inherit that. Times are still Unix times.
The client of `convey.h` notes when a failure is printed, and no longer asks a file for its age. Clients of `relay-chaos` that are started by hand
keep the wall clock, since their faults are logged with `date`. No rule or limit changed, and it costs nothing.

**Test.** `independent.soak.Harness`. Besides, a preloaded `clock_gettime` stepped the clock by 43 s, to and fro, every 3 s. The old C rehearsal then failed, and all the new ones passed.
