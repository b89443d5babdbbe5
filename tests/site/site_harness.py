"""A small site on this machine: a login host and three compute hosts, on two networks.

The test runs in namespaces of its own for processes, mounts and the network, so it sees no other
Slurm, needs no free port, and takes every daemon and file with it when it ends, however it ends.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import programs

HOSTS = ["node1", "node2", "node3"]
# Host names resolve to the first network. The second stands for a fast fabric.
NETWORKS = {"eth0": "10.1.0", "ib0": "10.2.0"}
# Every host sees this folder, as it would a network file system.
SHARED = Path("/run/site")
BIN = SHARED / "bin"
BENCH = BIN / "relay-bench"
BRIEFLY = [BENCH, "--items", 100_000, "--json"]
REMOTE_SHELL = BIN / "remote-shell"
NAMESPACES = ["unshare", "--net", "--mount", "--uts", "--pid", "--fork", "--kill-child",
              "--mount-proc"]


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def wait_until(condition, what):
    programs.wait_until(condition, what, interval_s=0.02)


def on_host(host):
    """Goes before a command."""
    return ["nsenter", f"--net=/run/netns/{host}", f"--uts=/run/names/{host}"]


def build_hosts():
    shell("mount -t tmpfs -o mode=755 tmpfs /run; mkdir /run/names; ip link set lo up")
    Path("/proc/sys/kernel/hostname").write_text("login")
    for interface, prefix in NETWORKS.items():
        shell(f"""ip link add {interface} up type bridge
                  ip address add {prefix}.100/24 dev {interface}""")
    names = "127.0.0.1 localhost\n10.1.0.100 login\n"
    for number, host in enumerate(HOSTS, 1):
        names += f"10.1.0.{number} {host}\n"
        shell(f"""ip netns add {host}; ip -n {host} link set lo up
                  touch /run/names/{host}; unshare --uts=/run/names/{host} hostname {host}""")
        for interface, prefix in NETWORKS.items():
            shell(f"""ip link add {host}-{interface} up master {interface} type veth \\
                          peer name {interface} netns {host}
                      ip -n {host} address add {prefix}.{number}/24 dev {interface}
                      ip -n {host} link set {interface} up""")
    Path("/run/hosts").write_text(names)
    shell("mount --bind /run/hosts /etc/hosts")


def install_programs():
    """Copies, because a user without privileges may be unable to reach the build."""
    BIN.mkdir(parents=True)
    for name in os.environ["SITE_PROGRAMS"].split(":"):
        shutil.copy(name, BIN)
    REMOTE_SHELL.write_text(
        '#!/bin/sh\nhost=$1; shift\n'
        f'exec env -i PATH="$PATH" HOME="$HOME" {" ".join(on_host("$host"))} sh -c "$*"\n')
    REMOTE_SHELL.chmod(0o755)
    shell("mount -t tmpfs tmpfs /tmp; mount -t tmpfs tmpfs /dev/shm")


def main(prepare=lambda: None):
    """Runs the caller's tests inside a new site, after `prepare`."""
    if os.getpid() != 1:
        if subprocess.run([*NAMESPACES, "true"]).returncode != 0:
            programs.skip_script("making hosts needs root, SO THIS LAUNCHER IS UNTESTED")
        os.execvp("unshare", [*NAMESPACES, sys.executable, "-B", *sys.argv])
    # Process 1 must reap orphans, so the tests run in a child.
    if tester := os.fork():
        while (ended := os.wait())[0] != tester:
            pass
        sys.exit(os.waitstatus_to_exitcode(ended[1]))
    os.umask(0o022)
    build_hosts()
    install_programs()
    prepare()
    unittest.main(verbosity=2)


def with_last_rank_held(rank_variable):
    """Goes before a program. Rank 5 starts it only after release_last_rank()."""
    wait = f'while [ ${rank_variable} = 5 ] && [ ! -e released ]; do sleep 0.05; done; exec "$@"'
    return ["sh", "-c", wait, "-"]


class Run:
    """One command, with its output in a file."""

    def __init__(self, command, folder, environment, user):
        self.log = tempfile.TemporaryFile("w+")
        self.process = subprocess.Popen(
            list(map(str, command)), cwd=folder, env=environment, stdin=subprocess.DEVNULL,
            stdout=self.log, stderr=self.log, user=user)
        self.code = None
        self.output = ""

    def finish(self):
        self.code = self.process.wait(programs.PATIENCE_S)
        self.log.seek(0)
        self.output = self.log.read()
        return self

    def results(self):
        return [json.loads(line) for line in self.output.splitlines() if line.startswith("{")]

    def close(self):
        self.process.terminate()
        self.process.wait()
        self.log.close()


class SiteTest(unittest.TestCase):
    user = "root"
    environment = {}

    def setUp(self):
        self.home = Path(tempfile.mkdtemp(dir=SHARED))
        shutil.chown(self.home, self.user)

    def start(self, *command, **variables):
        environment = {"PATH": f"{BIN}:/usr/bin:/usr/sbin:/bin", "HOME": str(self.home)}
        run = Run(command, self.home, environment | self.environment | variables, self.user)
        self.addCleanup(run.close)
        return run

    def succeed(self, run):
        run.finish()
        self.assertEqual(run.code, 0, run.output)
        return run

    def check_late_reads_are_refused(self, launcher, rank_variable):
        """Those that a wrapper pipes to rank 1, also from outside its container."""
        (self.home / "0.fa").write_text(">a\nAAAAA\n")
        (self.home / "1.fa").write_text(">b\nCCCCC\n")
        feed = f"sleep $((2 * {rank_variable})); cat ${rank_variable}.fa"
        count = "relay-kmer count -q -k 3 - --dump out 2>>errors"
        container = "unshare --map-current-user --pid --fork --kill-child --mount-proc"
        for wrapper in (f"({feed}) | {count}", f"exec {count} < <({feed})",
                        f"({feed}) | RELAY_JOB_NAME=$HOME {container} {count}"):
            run = self.start(*launcher, "bash", "-c", wrapper).finish()
            self.assertNotEqual(run.code, 0, wrapper)
            self.assertIn("that of rank 1 would go uncounted", (self.home / "errors").read_text())
            self.assertFalse((self.home / "out").exists())
            (self.home / "errors").unlink()
        wrapper = f"[ ${rank_variable} = 0 ] || exec </dev/null; exec {count}"
        self.succeed(self.start("sh", "-c", 'cat 0.fa | "$@"', "-", *launcher, "sh", "-c", wrapper))
        self.assertEqual((self.home / "out").read_text().split(), ["AAA", "3"])

    def check_verified(self, run, *shapes):
        """Each shape is the processes and the nodes of one relay-bench."""
        results = self.succeed(run).results()
        found = [(result["processes"], result["nodes"]) for result in results if result["verified"]]
        self.assertEqual(found, list(shapes), run.output)
        self.assertEqual(list(self.home.glob(".relay/invitation-*")), [])

    def wait_for_invitations(self, count):
        def invitations():
            return [path for path in self.home.glob(".relay/invitation-*") if not path.suffix]

        wait_until(lambda: len(invitations()) == count, f"there are {count} invitations")
        return invitations()

    def release_last_rank(self):
        (self.home / "released").touch()
