# Two loaded files of one name must be alike

**Problem.** [A job has one executable or main script](1741-one-build-in-a-job.md), but its libraries and modules were not compared.
An independent check edited a module before `--restart` replaced a rank, and got a total of 4,666 for 4,000 ([bug 1303](bugs/1303-leave-trusts-untried-heirs.md)).

**Choice.** Under `relay run`, an enrolment lists each loaded library and module by name, with its build id or a checksum. The job's list is the union of its first processes' lists,
and travels with the layout. A process is refused if it has another file under a known name, and the error gives that name. The first hosts are held to the same rule.

| Option | Result |
|---|---|
| One digest of all that is loaded | It refuses ranks that rightly import different modules. |
| By name, with the system's libraries | A host with a newer C library could never join. |
| By name, without whatever is installed, as in `site-packages` | `pip install .` during a job would still change its answer. |
| By name, without the system's folders, Python's own library and Relay | Chosen. Those three are often built or updated host by host, and Relay checks its own protocol. |
| Refuse an import of any file that is newer than the job | It needs clocks that agree, refuses generated modules, and misses a host that was set up otherwise. Not built. |

**Cost.** Hosts with different versions of NumPy in their environments, or with libraries built for each kind of processor, need `--commands-differ`.
With NumPy outside the system's folders, 106 modules are read, and a join takes 4 to 10 ms longer from a warm local disk. A shared file system was not timed.

**What stays.** A file that is loaded after `Job::join` was not compared, [and now is](1950-files-that-are-loaded-late.md). By then a newcomer is a member, so it would have to be made a loss, and the lists would have to go to every agent as they grow.
A module is read again at the join, so an edit between its import and then goes unseen in that process. Nor are modules in a zip file compared. Other launchers bring no newcomers, and compare nothing.
