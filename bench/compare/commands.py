"""The command that runs a case on Relay, on a yardstick at its best settings, or on a peer."""

import os
import shlex

# The rate of one message an update settles long before the others' does.
MESSAGES_SHARE = 0.005

ALGORITHMS = {"linear": "1", "pairwise": "2"}

# Open MPI binds a port for every connection, and 256 processes need more than Linux offers by
# default. A network namespace of the job's own has its own range, and leaves the host's alone.
WITH_MORE_PORTS = [
    "unshare", "--net", *(["--map-root-user"] if os.geteuid() != 0 else []), "sh", "-c",
    'ip link set lo up && echo 1500 65535 >/proc/sys/net/ipv4/ip_local_port_range && exec "$@"', "sh"]


def mpirun(case):
    """MPI sees one host, so a case of several nodes puts all of its pairs on TCP."""
    settings = {"pml": "ob1", "btl": "self,vader" if case.nodes == 1 else "self,tcp",
                "btl_tcp_if_include": "lo",
                "btl_vader_single_copy_mechanism": case.tuning.single_copy,
                "coll_tuned_use_dynamic_rules": "1",
                "coll_tuned_alltoallv_algorithm": ALGORITHMS[case.tuning.algorithm]}
    placement = ["--bind-to", "core", "--use-hwthread-cpus"]
    if case.processes > len(os.sched_getaffinity(0)):
        placement = ["--bind-to", "none", "--oversubscribe"]
        settings["mpi_yield_when_idle"] = "1"
    command = ["mpirun", "--allow-run-as-root", "-n", str(case.processes), *placement]
    for name, value in settings.items():
        command += ["--mca", name, value]
    return WITH_MORE_PORTS + command if case.nodes > 1 and case.processes > 128 else command


def expand(template, case):
    for name in ("processes", "nodes", "per_node"):
        template = template.replace(f"{{{name}}}", str(getattr(case, name)))
    return shlex.split(template)


def can_run(template, case):
    if case.is_for_relay_only and "relay-bench" not in template:
        return False
    return case.nodes == 1 or "{nodes}" in template


def yardstick_command(name, case, options):
    program = str(options.bin / f"yardstick-{name}")
    if name == "tcp":
        return [*expand(options.launcher, case), program,
                "--connections", str(case.tuning.connections)]
    if name == "alltoallv":
        return [*mpirun(case), program, "--pair-bytes", case.tuning.pair_bytes]
    return [*mpirun(case), program]


def workload_flags(name, case, scale):
    if name == "messages":
        scale *= MESSAGES_SHARE
    items = max(round(case.items * scale), min(case.items, 1))
    return ["--items", str(items), "--epochs", str(case.epochs), *case.flags.split(), "--json"]


def contenders(case, options):
    """Each contender's name and command, but for the seed."""
    commands = {"relay": [*expand(options.launcher, case), str(options.bin / "relay-bench")]}
    for name in case.yardsticks:
        commands[name] = yardstick_command(name, case, options)
    for name, template in options.peer:
        if can_run(template, case):
            commands[name] = expand(template, case)
    hops = ["env", f"RELAY_HOPS={case.hops}"] if case.hops else []
    return {name: hops + command + workload_flags(name, case, options.scale)
            for name, command in commands.items() if name not in options.skip}
