# The customer's whole phase on 256 real machines

## The questions, written before the runs

A short first run, while there is still time to change a default. One machine can't answer these, since its loopback charges nothing for a packet
and its memory is shared by all nodes.

1. With one process a machine, is the plan's choice of two crossings in 8 MiB right? What does one crossing in more memory buy? The floor is 0.5 of raw TCP.
2. Does `relay-kmer` count 25 Gbases there, with each machine holding only its share in 4 GiB?
3. Does a process stay within 8 MiB as seen from outside, where sockets really fill?

Then, on the final code:

4. How long do 80 million updates a process take, beside raw TCP? The floor is 0.7 of its rate, and 0.65 into a hot node.
5. What share of a link of 160 Mbit/s does Relay use, and how long is an empty epoch? It was 51 ms.
6. What do a destroyed machine and five with notice cost a phase of about 35 s? The floor is 1.45 times.
7. On the most machines that can be had: is the record of a kill right when none of it is lost, and is the regroup still 7 s?
