# Bug 226: Relay did not compile with the headers of Linux 4.18

**Found by** reading the code. Who read it was not recorded.

**Found.** By reading. It is the mistake of [bug 100](100-what-linux-4-18-lacks.md) again, in code that came with a later fix.

**Cause.** `peer_signs()` took a connection's backlog from `tcpi_bytes_sent` and `tcpi_bytes_retrans`, which came with 4.19. Built elsewhere and run on 4.18, it left out
what was on its way, so a link that drops large packets might not have been reported.

**Fixed.** While packets are unacknowledged, the backlog comes from `SIOCOUTQ`. The system calls, flags, options, fields and files in all C++ that was added since 149963b were listed and
compared with what we know of 4.18, and nothing else was found. No such kernel was booted.

**Test.** `ShortTcpInfo.*` builds that code with `tcp_info` cut where it ended in 4.18, and runs it with as short a record. Without the fix it does not compile, and with today's header it fails.

**Cost.** One more system call for a look at a connection with packets on their way.

**Attempt to break it.** Its test passed 20 times. By reading, the new backlog is the old one to within a byte. Nothing else was tried.
