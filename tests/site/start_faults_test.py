"""Kills processes and agents at random moments of start-up. Nothing hangs, and no agent is left.

The test is its own launcher, since a real one would hide a hang by ending the job."""

import os
import random
import time

from losses import SIZE, agents_on, kill
from programs import wait_until
from site_harness import BRIEFLY, HOSTS, SiteTest, main, on_host

SEEDS = int(os.environ.get("SEEDS", 40))
STARTUP_TIMEOUT_S = 1
# From the end of the last process, which is far less than any timeout of an agent that is alone.
AGENTS_END_S = 5


class StartFaults(SiteTest):
    def launch(self, seed, startup_timeout_s):
        return [self.start(*on_host(HOSTS[rank % len(HOSTS)]), *BRIEFLY, "--recover",
                           SLURM_PROCID=str(rank), SLURM_STEP_NUM_TASKS=str(SIZE),
                           RELAY_JOB_NAME=f"job-{seed}", RELAY_TIMEOUT_S="2",
                           RELAY_STARTUP_TIMEOUT_S=str(startup_timeout_s)) for rank in range(SIZE)]

    def strike(self, choose_victims, startup_timeout_s, seeds=SEEDS):
        for seed in range(seeds):
            with self.subTest(seed=seed):
                draw = random.Random(seed)
                runs = self.launch(seed, startup_timeout_s)
                time.sleep(draw.uniform(0, 0.2) ** 2)
                victims = choose_victims(draw, [run.process.pid for run in runs])
                kill(victims)
                for run in runs:
                    run.finish()
                    self.assertTrue(run.code >= 0 or run.process.pid in victims, run.output)
                wait_until(lambda: not any(map(agents_on, HOSTS)), "no agent is left", AGENTS_END_S)

    def test_one_process(self):
        self.strike(lambda draw, pids: [draw.choice(pids)], STARTUP_TIMEOUT_S)

    def test_one_agent(self):
        self.strike(lambda draw, _: agents_on(draw.choice(HOSTS)), STARTUP_TIMEOUT_S)

    def test_every_process(self):
        self.strike(lambda _, pids: pids, startup_timeout_s=10000, seeds=10 * SEEDS)


main()
