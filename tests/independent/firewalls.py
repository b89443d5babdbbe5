"""Firewalls between hosts that answer what they stop, for the scenarios of quorum_faults.py."""

from network_faults import all_hosts

FIREWALLS = {
    "resets": ["reject with tcp reset"],
    "refuses by ICMP": ["reject"],
    "prohibits": ["reject with icmp type admin-prohibited"],
    "refuses calls and drops the rest": ["tcp flags == syn reject with tcp reset", "drop"],
}
REFUSES_CALLS = ["tcp flags == syn reject with tcp reset"]


def prepare_firewall(trial, actions):
    """It acts on packets that the bridge marks, so that it can go up everywhere in one instant."""
    rules = ["tcp flags & rst == rst accept",
             *(f"ip dscp cs1 ip protocol tcp {action}" for action in actions)]
    for host in all_hosts(trial):
        trial.job.network.filter_input(host, rules)


def draw_firewall(trial, manners=tuple(FIREWALLS)):
    manner = trial.random.choice(manners)
    prepare_firewall(trial, FIREWALLS[manner])
    trial.step(f"the firewall to come {manner}")


def raise_firewall(trial, hosts, others=None):
    others = others or [host for host in all_hosts(trial) if host not in hosts]
    near, far = ("{" + ", ".join(f"port{host}" for host in side) + "}" for side in (hosts, others))
    trial.job.network.filter([f"iifname {source} oifname {sink} ip dscp set cs1"
                              for source, sink in ((near, far), (far, near))])
    return trial.step(f"a firewall between hosts {hosts} and {others}")
