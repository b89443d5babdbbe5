"""A histogram that is spread over the job, and that survives the loss of a process.

    relay run -n 4 python examples/histogram.py
"""

import numpy as np

import relay

BINS = 1000
SHARDS = 16
SAMPLES_IN_A_SHARD = 100_000


def read_shard(shard):
    """Stands in for a file that any process can read, so that none is lost with a process."""
    return np.random.default_rng(shard).integers(BINS, size=SAMPLES_IN_A_SHARD)


def count(job):
    """Returns this process's bins: rank, rank + size, rank + 2 * size and so on."""
    shards = map(read_shard, range(job.rank, SHARDS, job.size))
    counts = np.zeros(len(range(job.rank, BINS, job.size)), np.int64)
    conveyor = relay.Conveyor(job, np.int64)
    with conveyor.stream((samples % job.size, samples) for samples in shards) as arrivals:
        for bins, _senders in arrivals:
            counts += np.bincount(bins // job.size, minlength=len(counts))
    return counts


def report(job, counts):
    totals = relay.Conveyor(job, np.int64).exchange(targets=0, items=[counts.sum()]).items
    if job.rank == 0:
        print(f"{job.size} processes counted {totals.sum()} samples")


def main():
    relay.Job.join().run_with_recovery(lambda job: report(job, count(job)))


if __name__ == "__main__":
    main()
