# Bug 2553: a rendezvous whose name had both kinds of address listened only on IPv4

**Found by** a model that tested earlier fixes again.

**How it showed.** Hosts with only IPv6 timed out.

**Cause.** The listener went by the name's first address.

**Fix.** It listens on `::`, which takes both kinds, whenever the host has an outward IPv6 address. `--join` needed no change.

**What stays.** A host works on the network by which it reached the rendezvous. So if some have only IPv6, give those that have both the rendezvous's numeric IPv6 address.

**Test.** The two tests of IPv6 in `site.names`, `Searching`.
