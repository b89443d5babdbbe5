# Bug 2782: one refused allocation ended a process by `std::terminate`

**Found by** `fault.refusals`, which a model wrote. An earlier check had seen such a death once, and had not traced it.

**How it showed.** A process that was refused one allocation while it destroyed a conveyor died of `SIGABRT`. The others went on.

**Cause.** `Engine::~Engine` hands its connections back to be kept, and `Transport::take_stream` allocated a stand-in for each.

**Fix.** The stand-in is made with the link. Some 1,200 other single refusals then ended no process so.
A process that is refused every allocation from some point on still dies in a destructor, as if it had been killed. That cost only itself in over 100 jobs.

**Test.** `fault.refusals` with `EVERY=1`. Its usual sample seldom meets those few allocations.

**Cost.** One small allocation for each link.
