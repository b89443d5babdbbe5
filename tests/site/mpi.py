"""How the tests call Open MPI and MPICH: two processes on each of the site's hosts."""

from site_harness import HOSTS, REMOTE_SHELL

PLACES = ",".join(f"{host}:2" for host in HOSTS)
MPIRUN = ["mpirun.openmpi", "--allow-run-as-root", "--mca", "plm_rsh_agent", REMOTE_SHELL,
          "--bind-to", "none", "--host", PLACES]
MPIEXEC = ["mpiexec.mpich", "-launcher", "rsh", "-launcher-exec", REMOTE_SHELL, "-hosts", PLACES,
           "-n", 6]
# For Open MPI. MPICH keeps its defaults: with UCX_TLS=tcp, version 4.0 can hang in MPI_Finalize
# after one broadcast, in a program without Relay too.
OVER_TCP = {"OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "tcp,self"}
TEAMS = ["a team of 3 on 3 nodes, in a job of 6: right"] * 2


def teams_in(run):
    return [line for line in run.output.splitlines() if line.startswith("a team")]
