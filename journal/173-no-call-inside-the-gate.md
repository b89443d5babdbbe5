# What a mailbox paid for the thread guard was registers

## The problem

[The guard against a second thread](98-two-threads-at-once.md) cost a mailbox 5 to 29%, where 2% were allowed. Even a guard without its two stores cost 8%, so they were not the cause.

The compiled loop of a sender showed it. Inside the gate were two calls, `admit_push` and `push_pair`, and after them a third, to send the slow way. The item and its target had to
survive the first two, and the guard added two addresses. So GCC 12 kept the caller's own values on the stack, and loaded its constants again for each item.

## The change

Inside the gate, `send` now only tries the window. Whatever else there is to do, it does in one call that is not inlined, which passes the gate again and makes the whole push.
Nothing has to survive that call. The guard is as it was: the same mark and the same test, before anything is written.

One process sent 2 million 16-byte items to its own mailbox, built with `-O2`. Each figure is ns an item in the best of 40 phases, in turn, on a busy Intel machine.

| bba8e21 | With the guard | Now |
|---|---|---|
| 3.02, 3.03, 3.00, 2.99 | 3.45, 3.44, 3.43, 3.41 | 3.06, 2.99, 2.97, 2.98 |

## What is left

`try_send` and the combiner still make calls inside their gates.
