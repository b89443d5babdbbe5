"""A small `max_bytes` is only a wish, whatever the network's packets hold."""

import subprocess
import sys

import programs


def with_mtu(mtu, *command):
    return ["unshare", "--map-root-user", "--net",
            "sh", "-c", f'ip link set lo up mtu {mtu} && exec "$@"', "sh", *command]


if subprocess.run(with_mtu(1500, "true"), check=False).returncode != 0:
    programs.skip_script("this needs a network namespace")

for mtu in [1450, 576]:
    result = programs.run(with_mtu(mtu, *programs.launcher(8, nodes=8),
                                   programs.program("convey-test"), "a_small_bound_grows_to_fit"))
    if result.returncode != 0:
        sys.exit(f"at an MTU of {mtu}: {result.stderr}")
