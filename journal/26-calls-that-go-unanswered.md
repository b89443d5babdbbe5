# Calls that go unanswered

## The problem

Once in 40 minutes of random faults on 64 real machines, an epoch failed with `broken_link`: one live
process could not connect to another. That alarm needs 22 s without an answer at a timeout of 10 s. A silent
host would have been named after 10. So the watch on that host was being answered, while the call for the
link was not.

Our first guess was a link that had stayed dead after a cut, and a mistake in naming it. A link that was
dead from the start was named rightly in 6 runs of 6, so that was wrong.

## What can tell the two connections apart

A call was given 5 s, and then replaced by a fresh one. The watch needs its call answered only once; after
that it has keepalive, where an answer counts however late it is. So two states of a network fit:

- **A slow path.** If answers take over 5 s, as through a tunnel with a backlog, every call is given up just
  before its answer comes.
- **Some dead routes.** A network that spreads connections over routes by their ports may have lost some of
  them. Five calls are five tries.

We joined two hosts by a wire in user space that did either to the calls of links alone. Both gave the very
message of the real run. The real network kept no record, so we can't say which it was, or that it was either.

## The options

| | Answers take 6 s | Four routes in five are dead |
|---|---|---|
| A fresh call every 5 s, as it was | 0 of 2 jobs ran | 3 of 30 |
| A fresh call every second, and an old one kept beside it (1769a3e) | 2 of 2 | 28 of 30 |

Longer calls alone would cure the first and worsen the second, and shorter calls the reverse, so neither was
built. Keeping one old call costs a descriptor while a line is unanswered, and it is the first to go in a
shortage. The callee speaks first, so the call that loses has told it nothing.

Every line keeps the old call. Only links get the faster pace: the other connections have stand-ins, and after
a split there are many of them, which call in vain until the timeout. These trials had a timeout of 10 s. The pace has
since become a tenth of the timeout, which keeps the number of tries and [spares a crowded network](80-one-agent-a-node.md).

Each job above makes four links, so some still fail when most routes are dead. They fail with
`broken_link` and an empty list, which is the truth, and the message now says how often the link was tried.

## A hang that we found on the way

A caller waits in the handshake for ever, since the callee may be paused. If the callee hung up and its one
reset was lost, or the route died just then, nothing would ever have told the caller. A handshake that is a
timeout late now gets keepalive. A kernel that has forgotten the connection resets it again; one that stays
deaf is treated as on a link, and the call is made afresh. This was never seen in a run.
