"""Asks whether its directory exists before it commits there, as a program that resumes may."""

import os
import sys

import numpy as np

import relay

directory = sys.argv[1]
assert not os.path.exists(directory)
job = relay.Job.join()
updates = relay.Updates(job)
counts = relay.HashMap(updates)
for number in relay.State(relay.Checkpoints(directory=directory), updates).phases(3):
    counts.add(np.arange(job.rank, 1000, job.size) * number)
