# Bug 423: MPICH's recipe did not outlive a process inside a Slurm allocation

**Found by** a tester of the clients.

**How it showed.** On a site that sets `WaitTime`, the only rank of a host was killed under `salloc mpiexec`. The survivors regrouped, and Slurm killed them a second later.

**Cause.** In an allocation MPICH starts its proxies with its own `srun`, without `--wait=0`, and a proxy ends with its host's last rank.

**Fix.** The recipe in docs/launchers.md sets `SLURM_WAIT=0`. **Cost.** None.

**Test.** `site.slurm_losses`, `test_mpich_in_an_allocation_outlives_a_hosts_only_rank`, which reads the recipe from that page.

**Attempt to break it.** Five real jobs under `salloc` and `sbatch` recovered after whole hosts' ranks were killed.
