# Where does the time of the customer's phase go?

## The question, written before the runs

The resumable count of 80 million updates a process, with its table and its commit, has never run on 256 machines. How far is it from what their links and cores
allow, and is the rest spent working, in a tail, or waiting? One machine can't say: it has no tunnels, no slow machines, and not the memory for 4,096 tables.
Sixteen tables with their commits need 5 GB, so the machines have two cores and 8 GiB.
