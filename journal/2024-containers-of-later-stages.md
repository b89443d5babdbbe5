# A later stage makes its own kept containers

## The problem

A `State` kept only the containers that existed at its restore. A pipeline had to make all of them at its start, so no stage could size an array by an earlier result, and no library could bring its own.
The hard part is the retry. The restore then finds containers that the program has not made yet, and it can't deal those out, since only a container knows its types.

## The design

`keep_new_containers()` gives each new container the next place after the receipts. A restore repairs such a container's shards like all others, and leaves them with the processes that would have dealt them.
The call deals them out when the container exists. A commit before that carries them along unread. So does the commit in memory that follows a restore from a directory, which would otherwise lose them.

Places go by order, and the type and the label are checked. The manifest lists them in a further field of format 5. An earlier release refuses such a commit, since it has more containers than its `State`.

| Option | Why not |
|---|---|
| Keep whatever exists at the next commit, with no call | After a loss, a program that skips the stage would read an empty container in silence. Without the call, a calm run is now refused too |
| Fill a container in its constructor | A constructor can't return `failed`, so a program could read half of a table |
| Match by name, in any order | A name that was changed between two jobs would give an empty container, where the order gives a refusal |
| Refuse a commit while any container waits | A restore from a directory makes one by itself |

A container that is added with entries, such as an array, has no commit to go back to. So its first phase takes no snapshots.
The first commit after the call has the whole container. `relay-state-sim --chains --later` runs all this through faults.
