# What has a process really loaded, and when is that compared?

## The problem

Five cases got two builds into one job ([bug 2545](bugs/2545-files-that-were-not-compared.md)). Relay read files by their paths, some time after they were loaded, and members never compared [late files](1950-files-that-are-loaded-late.md) with each other.

## The choices

| Question | Chosen | The other way, and why not |
|---|---|---|
| When? | At each catch-up, and at a commit if any process has loaded more. That is counted in a word that the commit already sums. | An epoch of its own in every commit. A calm commit would pay for it. |
| Who judges? | Rank 0, from the distinct reports. `find_clash` has no I/O. | To gather every report. Those are kilobytes from each of 4,096 processes, and nearly all are alike. |
| Who pays? | A newcomer that differs from the first members is lost, with its updates. Anything else is `misuse`. | Probation. A replacement on an old host is not on it. |
| A library without a build id? | The file that `/proc/self/maps` names. If that is gone, its constant segments in memory. | Always the segments. They lack `int weight = 2;`, which the test uses. |
| A module? | An audit hook in C++ hears each `exec`, and the file is read then. | The finder in `sys.meta_path`. It misses `spec_from_file_location` and runpy, and recursed beside a hook that asks all other finders. |
| A cache that is older than its source? | The source is compiled, and if that is not the code that runs, the code counts. | Always the code. Hosts may have different Pythons. |
| A module from before `import relay`? | Its file, unless that has changed since Python began. Then the join is refused, and says to import relay first. | See below. |

## What failed

A model that tested the first version found these within half an hour.

- **Names for everything.** A plugin was known by its file name. So ranks that each loaded `samples/N/settings.py`, or compiled `kernel.so` in a folder of their own, were refused. So was an heir that loaded the next stage's `plan.py`.
  Now only what `import` or the loader has searched for goes by its name. The rest goes by its path, from the program's folder or the first working directory.
- **Guessing at a changed module.** Nothing is left of a module's top level once it has run. The first version compared its functions and constants with the file. That refused an unchanged psutil, and missed an edit in a default argument or a dictionary.
  It was built because a wrapper may copy the files and then `exec` Python, and the kernel does not record when it did. But it does record whether a process has had children. If it has, the file is believed.

A second tester found two more in the reworked version.

- **A plugin in `../plugins`** went by its whole path, which differs if hosts have the program in different folders. Such a module now also goes by its path from the program's folder.
- **A script that unpacks a module, and imports it before relay,** is refused. That stays: an editor also saves by making a new file, so neither a file's birth nor its cache shows that it is the one that ran. The changelog has the step.

## Cost

`import relay` took 144 to 181 ms against 98 to 128, three times in turn on a busy machine, in the first version. Any audit hook slows audited calls: `id()` took 86 to 146 ns against 22 to 46.
A commit after a late load has one more epoch. Members that load two versions of one file after the join now need `--commands-differ`.

## What stays

- A library that is opened and closed between two commits. Nothing tells of a `dlopen`, and the loader then has only a count of it. To look at each first update would miss a plugin that is closed before that.
  To define `dlclose` in Relay would not reach Python or `librelay.so`, and `LD_AUDIT` must be set before the program starts. To refuse after any `dlclose` would refuse every user of `iconv`. None of these was built then. [Entry 2860](2860-a-closed-library-is-seen.md) closes most of it.
- A job without a `State` compares late files only when it admits newcomers.
- A module that changes between its import and that of relay, in a process that has had children. One that was loaded by its path and freed before then.
- Two files without build ids that were both deleted before Relay looked, and differ only in their variables.
- [The system's files](2204-system-files-stay-uncompared.md).
