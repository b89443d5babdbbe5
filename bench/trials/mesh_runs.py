"""Measures the bare mesh. A VARIANT is `none`, or COPIES,INTERVAL_S,both|one|uneven,together|staggered.

    unshare --net mesh_runs.py BIN emulate NODES SECONDS VARIANT       on one machine
    mesh_runs.py BIN load INDEX MACHINES 'alpha{}' ITEMS VARIANT...    on each of many

With ITEMS of 0, the machines idle for 40 s instead of running the main job.
"""

import json
import statistics
import subprocess
import sys
import time
from pathlib import Path

BIN = Path(sys.argv[1])
IDLE_S = 40


def counters():
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    queues = [line.split() for line in Path("/proc/net/softnet_stat").read_text().splitlines()]
    devices = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {**{f"sent_by_{device[0][:-1]}": int(device[10]) for device in devices if device[10] != "0"},
            "wall_s": time.monotonic(), "busy_s": (sum(ticks[:3]) + sum(ticks[5:7])) / 100,
            "idle_s": sum(ticks[3:5]) / 100, "softirq_s": ticks[6] / 100,
            "packets": int(values[names.index("OutSegs")]), "slab_mib": int(memory["Slab:"]) / 1024,
            "backlog_drops": sum(int(queue[1], 16) for queue in queues)}


def since(before):
    return {name: round(value - before.get(name, 0), 3) for name, value in counters().items()}


def start_mesh(index, port, variant, hosts):
    return subprocess.Popen([BIN / "mesh", str(index), str(port), *variant.split(","), *hosts],
                            stdout=subprocess.PIPE, text=True)


def figures_of(mesh):
    figures = {}
    for line in mesh.stdout:
        figures |= json.loads(line)
    mesh.wait()
    return figures


def emulate(nodes, seconds, variant):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    hosts = [f"127.1.{index // 250}.{index % 250 + 1}" for index in range(int(nodes))]
    before = counters()
    meshes = [start_mesh(index, 8000, variant, hosts) for index in range(len(hosts))]
    for mesh in meshes:
        mesh.stdout.readline()
    print(variant, "connecting", since(before))
    before = counters()
    time.sleep(int(seconds))
    print(variant, "watching", since(before))
    for mesh in meshes:
        mesh.terminate()
    results = [figures_of(mesh) for mesh in meshes]
    for name in results[0]:
        values = [result[name] for result in results]
        print(f"  {name}: median {statistics.median(values):g} max {max(values)} sum {sum(values):g}")


def load(index, machines, pattern, items, *variants):
    hosts = [pattern.format(machine) for machine in range(int(machines))]
    for step, variant in enumerate(variants):
        record = {"step": step, "variant": variant}
        before = counters()
        mesh = None if variant == "none" else start_mesh(index, 8000 + step, variant, hosts)
        if mesh:
            mesh.stdout.readline()
            record["connect_s"] = since(before)["wall_s"]
        before = counters()
        if items == "0":
            time.sleep(IDLE_S)
        else:
            job = subprocess.run(
                [BIN / "relay", "run", "-n", "16", "--nodes", machines, "--node-rank", index,
                 "--rendezvous", f"{hosts[0]}:{7000 + step}", BIN / "relay-bench", "--json",
                 "--work", "table", "--items", items], stdout=subprocess.PIPE, text=True)
            record["exit_code"] = job.returncode
            if job.stdout.startswith("{"):
                record["result"] = json.loads(job.stdout)
        record |= since(before)
        if mesh:
            mesh.terminate()
            record |= figures_of(mesh)
        print(json.dumps(record), flush=True)


{"emulate": emulate, "load": load}[sys.argv[2]](*sys.argv[3:])
