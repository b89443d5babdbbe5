"""Starts a real Slurm on the site: munged and slurmctld on the login host, slurmd on the others."""

import os
import subprocess
from pathlib import Path

from site_harness import HOSTS, on_host, wait_until

FOLDER = Path("/run/slurm")
ENVIRONMENT = {"SLURM_CONF": str(FOLDER / "slurm.conf")}
SRUN = ["srun", "--nodes=3", "--ntasks-per-node=2"]
CONFIGURATION = f"""
ClusterName=site
SlurmctldHost=login
SlurmUser=root
AuthInfo=socket={FOLDER}/munge.socket
StateSaveLocation={FOLDER}/state
SlurmdSpoolDir={FOLDER}/%n
SlurmdPidFile={FOLDER}/%n.pid
SlurmctldPidFile={FOLDER}/slurmctld.pid
SlurmdLogFile={FOLDER}/%n.log
SlurmctldLogFile={FOLDER}/slurmctld.log
TmpFS={FOLDER}/%n
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=batch_sched_delay=0,sched_interval=1
SlurmdParameters=config_overrides
# Many sites set these two, and a job that is to outlive a loss must override both.
KillOnBadExit=1
WaitTime=1
NodeName={",".join(HOSTS)} CPUs=8
PartitionName=all Nodes=ALL Default=YES
"""


def start_slurm():
    """The daemons end with the site."""
    FOLDER.mkdir()
    (FOLDER / "slurm.conf").write_text(CONFIGURATION)
    key = FOLDER / "munge.key"
    key.touch(0o600)
    key.write_bytes(os.urandom(128))
    environment = os.environ | ENVIRONMENT
    files = [f"--{kind}-file={FOLDER}/munge.{kind}" for kind in ("key", "log", "pid", "seed")]
    daemons = [["/usr/sbin/munged", f"--socket={FOLDER}/munge.socket", *files],
               ["/usr/sbin/slurmctld"],
               *([*on_host(host), "/usr/sbin/slurmd"] for host in HOSTS)]
    for daemon in daemons:
        subprocess.run(daemon, env=environment, check=True)

    def is_ready():
        states = subprocess.run(["sinfo", "--noheader", "--Node", "--format=%t"], env=environment,
                                capture_output=True, text=True)
        return states.stdout.split() == ["idle"] * len(HOSTS)

    wait_until(is_ready, "Slurm's nodes are idle")


class AsSlurmUser:
    """For a test whose commands run without privileges."""

    user = "nobody"
    environment = ENVIRONMENT
