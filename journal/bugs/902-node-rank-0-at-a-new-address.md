# Bug 902: node rank 0 could not rejoin at a new address

**Found by** an independent check of the guards against strangers and bad input.

**How it showed.** Its host came back under the same name with another address, and timed out while the job ran on.

**Cause.** The survivors called the numeric address of the first start for ever.

**Fix.** While they call, they look the name up again every 2 s, in a thread that nothing waits for. With that alone, node rank 0
found the job and then tried to listen on its old address, which was in the layout. It now takes the address at which the survivor
reached it.

**Cost.** None while the rendezvous is there.

**Test.** `site.names`.
