# Up to how many hosts does every agent watch every other? 512

The limit has since gone, with the sparse mesh: see [the runs of up to 1,000 launchers](1200-launchers-by-the-hundred.md).

**The problem.** The failure detector needs connections that stood before the fault. In a [sparse mesh](113-a-sparse-mesh.md) most are made on demand, so their clocks start late, and a firewall can refuse them.
An independent check found all 8 failures among 132,000 fresh seeds there, and three ways for real launchers not to end. With [a limit of 100](261-a-sparse-mesh-by-default.md), a job of 256 hosts had all those bugs.

**Options.** Mending each would add to a protocol that is already the third beside broadcast and the leader. A full mesh at any size has not been timed at 1,000 hosts. So the limit is 512, and larger jobs keep the sparse mesh and its bugs.

**What hung on the same switch.** A leader that must prove a pause repeats its proposal, and [a process waits longer](361-what-a-regroup-costs.md) before it asks why a call is not answered. Both now go by the size alone, above 100 hosts.

**What failed.** Repeating the proposal at any size mended the known seeds 882 and 1833695697. But news was then 0.03 and 0.18 s late in 2 of the 500 fixed runs of `crashes-beside-a-paused-majority` at 30 s,
and a majority was refused in 1 of the 30,000 of `troubled-ballots`. Those were not traced, and small jobs stay as they were.

**Cost.** An agent has two sockets for each other host, which is 1,022 at 512 hosts, as the first three had before. Agents raise their limit on descriptors to the hard one.
The simulator's wide jobs keep their sparse mesh through `--most-to-watch-all 100`, and a few of each run in a full one too.
