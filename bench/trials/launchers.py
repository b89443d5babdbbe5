"""Does an agent that a rank starts live as long as it should, under real launchers?

    PYTHONPATH=tests/site:... SITE_PROGRAMS=rank:rank-ompi:rank-mpich launchers.py LAUNCHER RECIPE...

LAUNCHER is openmpi, mpich, or one of Slurm's ways to track processes: linuxproc, pgid or cgroup.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import mpi
import site_harness as site
import slurm

LAUNCHER, *RECIPES = sys.argv[1:]
IS_SLURM = LAUNCHER not in ("openmpi", "mpich")
SHELL = ["sh", "-c", '"$@"; exit', "-"]
ENVIRONMENT = {"PATH": f"{site.BIN}:/usr/bin:/bin", "HOME": "/tmp"} | slurm.ENVIRONMENT | mpi.OVER_TCP
# The hosts would share one control group, so that trial has only one.
SRUN = ["srun", "-w", "node2", "-N1" if LAUNCHER == "cgroup" else "-N3", "--ntasks-per-node=2",
        "--no-kill", "--kill-on-bad-exit=0", "--wait=0"]
COMMAND = {"openmpi": [*mpi.MPIRUN, "--mca", "orte_abort_on_non_zero_status", 0],
           "mpich": mpi.MPIEXEC}.get(LAUNCHER, SRUN)


def state(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return "gone"


def trial(recipe, fault):
    folder = Path(tempfile.mkdtemp(dir=site.SHARED))
    folder.chmod(0o777)

    def events(name, host="node2"):
        lines = (folder / host).read_text().splitlines() if (folder / host).exists() else []
        return [int(line.split()[1]) for line in lines if line.split()[0] == name]

    def slurm_command(script):
        subprocess.run(script, shell=True, env=ENVIRONMENT)

    program = ["rank"] if IS_SLURM else [*SHELL, "rank"]
    if fault == "in-mpi":
        program = ["--mpi=pmix"] * IS_SLURM + ["rank-mpich" if LAUNCHER == "mpich" else "rank-ompi"]
    words = recipe + ",linger" * (fault == "linger")
    job = subprocess.Popen(list(map(str, [*COMMAND, *program, words])), cwd=folder, env=ENVIRONMENT,
                           stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                           user="nobody" if IS_SLURM else "root")
    site.wait_until(lambda: len(events("pidfd")) == 2 and events("spawner") and events("other"), "up")
    time.sleep(0.3)
    (agent,), (spawner,), (other,) = events("agent"), events("spawner"), events("other")
    step = "$(squeue -h -t R,S -o %i)"
    {"exit": lambda: os.kill(spawner, signal.SIGUSR2),
     "kill": lambda: os.kill(spawner, signal.SIGKILL),
     "kill-agent": lambda: os.kill(agent, signal.SIGKILL),
     "cancel": lambda: slurm_command(f"scancel {step}") if IS_SLURM else job.terminate(),
     "kill-launcher": job.kill,
     "stop": lambda: slurm_command(f"scancel -s STOP {step}.0") if IS_SLURM else job.send_signal(signal.SIGTSTP),
     "suspend": lambda: slurm_command(f"scontrol suspend {step}"),
     "stopped-agent": lambda: os.kill(agent, signal.SIGSTOP)}.get(fault, lambda: None)()
    time.sleep(3.5 if fault in ("suspend", "cancel", "kill-launcher") else 1)
    during = f"agent={state(agent)} other={state(other)}"
    if fault == "stop":
        slurm_command(f"scancel -s CONT {step}.0") if IS_SLURM else job.send_signal(signal.SIGCONT)
    if fault == "suspend":
        slurm_command(f"scontrol resume {step}")
    (folder / "finish").touch()
    began = time.monotonic()
    try:
        job.communicate(timeout=7)
        ending = f"rc={job.returncode} after {time.monotonic() - began:.1f}s"
    except subprocess.TimeoutExpired:
        ending = "HANGS"
    time.sleep(0.3)
    print(f"{LAUNCHER:9} {recipe:25} {fault:13} {during:21} | {ending:19} agent={state(agent):4}",
          f"ended={len(events('agent-ends'))} signals={events('agent-signal')}",
          f"sigchld={len(events('sigchld'))}", flush=True)
    if state(agent) != "gone":
        os.kill(agent, signal.SIGKILL)
    job.kill()
    if IS_SLURM:
        slurm_command("scancel -u nobody; while squeue -h | grep -q .; do sleep 0.1; done")


def run_trials():
    if IS_SLURM:
        slurm.CONFIGURATION = slurm.CONFIGURATION.replace("linuxproc", LAUNCHER)
        slurm.start_slurm()
    faults = ["exit", "kill", "linger", "in-mpi", "kill-agent", "stopped-agent", "cancel", "stop",
              *["suspend"] * IS_SLURM, "kill-launcher"]
    for recipe in RECIPES:
        for fault in faults:
            trial(recipe, fault)
    sys.exit()


site.main(run_trials)
