# Which address of the rendezvous counts? The first that answers once it is up

**Problem.** Node rank 0 gave up at once if the rendezvous's name did not resolve yet, as a pod's may not. The others kept looking,
but only ever called the name's first address. Where that was `docker0`'s, each host called itself until the timeout, and the error gave only the name.

Node rank 0 listens on all addresses for a name, so it never needed the answer. It now only warns.

For the others there is a catch: a host does all its work on the network by which it reached the rendezvous.

| Option | Why, or why not |
|---|---|
| Call all addresses at once, and take the first answer | A race would choose each host's network. |
| Call them in turn | Hosts start before the rendezvous does. One that happened to be at the second address at that moment would stay on a slower network, in silence. |
| Skip addresses that this host has too | It mends `docker0` alone, and breaks a second launcher on the first host. |
| In turn, but an answer at a later address only shows that the rendezvous is up, and the earlier ones are then called once more | Chosen. A name whose first address works behaves as before. |

None of the others was built. The choice costs one more handshake, and up to 8 s for each silent address before the good one.

**What stays.** For a name with addresses of both kinds, node rank 0 listens only on IPv4. A stranger that takes the call and says nothing is waited for, since a paused rendezvous looks the same.

## A full neighbour table

The kernel drops the packets and tells no socket, so the job timed out with advice on firewalls. An agent now reads the table's count of overflows as it
starts, and again if the start fails. It asks by netlink, since `/proc/net/stat` lacks the count in a container.
A count of entries would have been a guess, as a full table may evict old ones. `tests/guest/neighbours.sh` lowers the limit in a virtual machine.
An overflow in a running job is not named.
