# What stays open in membership and the start, and why

| What | Why it stays |
|---|---|
| A library or module that is loaded after `Job::join` is not compared ([bug 1303](bugs/1303-leave-trusts-untried-heirs.md)) | [By then the newcomer is a member.](1900-files-of-one-name-are-alike.md) This can still give a wrong answer, so it comes first. The members could add what they have loaded since to their news at a regroup, and a newcomer could check the files at those paths before it answers. |
| Behind a wrapper that hides the launcher, each copy of `relay run` or `relay-kmer` runs a whole job | It sees just what a command at a prompt sees. The only plain rule is to refuse both without a flag, which breaks every documented use. [Each copy's answer is right.](1731-relay-kmer-behind-a-hidden-launcher.md) |
| [Bug 211](bugs/211-rare-wrong-names-and-refusals.md)'s other causes | They have no rule in common, and none was tried. Each takes three or more faults at once, or a firewall that refuses calls beside a long cut. |
| With `--rejoin` on node rank 0, a first start of 256 hosts [waits 17 s](bugs/1562-first-hosts-all-return-at-once.md) | Launchers call a lost rendezvous more seldom in a large job. If their first calls were spread from the moment of the loss, 3.3 s would do at any size. |
| 17 of the 31 seeds in `tests/known_bugs` no longer show their bugs | Any change to a gateway moves every later draw: one such change ended seven. The cases that run a story many times outlive that, and three have been mended so. The rest show about once in 20,000 runs, and need stories, not new seeds. |
