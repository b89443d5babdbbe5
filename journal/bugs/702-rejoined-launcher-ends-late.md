# Bug 702: a launcher that came back ends late

**Fixed.** One of three launchers was killed, and started again with `--rejoin` or `--join`. The job ended a few seconds later, but the new launcher
only after 30 s, which is the timeout. Nothing was lost, and the exit code was right.

An applicant calls every agent of the roster that it is given, and that still had its predecessor. Members had seen that one's connections close.
The applicant never had any, and a refused call may be a firewall's work. So it held its farewell for the dead one until that had timed out.

A leaver now skips an agent that it had not met as an applicant, unless that is a member or is connected. It still keeps the peer: one that was
excluded may apply again, and its request may already have been read. The test is `Successor` in `tests/launcher/test_rejoining.py`.
