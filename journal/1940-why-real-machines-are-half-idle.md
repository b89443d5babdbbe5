# Why does a node's memory set the rate on real machines, while the median machine is half idle?

## The question, written before the runs

Between namespaces a link fills to 71%, and to 93% with sending in turns. On 64 real machines it fills to 49% and 63%. One machine can't say why,
since it has neither their stalls nor their round trips. We sample every machine twenty times a second (its core, how late a timer wakes, its interface) and time
small UDP round trips during a phase. That tells four guesses apart:

1. Single machines stall for tens of milliseconds.
2. The slowest machine's core is full, and all others wait for it.
3. Round trips under load are far longer than the 1 ms of an idle network, so that credit bounds the rate.
4. Packets are lost, and TCP waits.

64 machines of 4 processes are the fewest that have the customer's memory for each peer.
