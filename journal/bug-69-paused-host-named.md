# Bug 69: a paused host is named after a reset, or a cut of nearly the timeout

**Mended: the cut of 24.9 s.** A paused peer can answer only keepalive, which came every 3 s. In the second half of the timeout it now comes every second, and a call that is taken
just before the timeout is given its time. This was checked on real sockets only, and has no test of its own.

**Open: a reset, and a full socket behind a firewall.** Signed connections have not been tried. The simulator's two excuses for these remain, and `relay-sim --seed 2410217817` and `--seed 2410248197` still break its rules.

**Attempt to break it.** The cut's script passes. The reset still shows, as do its two seeds, and connections that are silently dropped do the same.
