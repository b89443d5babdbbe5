# A link that began with BBR was paced for good

## The problem

Gateways kept waiting for acknowledgements on loopback. Right after a write, three quarters of its bytes were still unacknowledged.

**Our guess was wrong.** Linux holds back an acknowledgement that would shrink the window, so we clamped the window well within the buffer
(c52b4f19). Of 17.6 MB a process, 13.2 were unacknowledged with the clamp and without.

`ss -i` then showed `reno cwnd:10 unacked:1 notsent:228050 pacing_rate 910Mbps rtt:11.5 minrtt:0.005`. The bytes had not been sent at all. Links changed from the host's BBR
to Reno once they were connected, and the kernel leaves BBR's pacing on. Delayed acknowledgements had stretched the round trip to 11 ms, so each packet
waited 0.6 ms for a timer of its own.

## The options

| Option | 16 x 16 on 500 Mbit/s with queues of 128 KiB, seconds on busy cores |
|---|---|
| Paced from the start, as before | 2.20 |
| Never paced: Reno is chosen on the listener, and before each call | 2.43 |
| **Paced once the gateway finds the network congested** | [As before](160-what-a-wake-up-costs.md#what-it-costs-on-capped-links) |

Any `SO_MAX_PACING_RATE` turns pacing on, so hosts whose default is Cubic now get it too. It is never turned off again.

Uncapped at 128 x 8, sleeps fell from 129 to 106 for a million items and polls from 740 to 334. The last twentieth of the phase ran at 0.79 of the usual rate, for 0.36.
It was not timed alone on a quiet machine.

## Traps

Every earlier figure for "Reno" from a host whose default is BBR is for paced Reno.
