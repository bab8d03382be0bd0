"""Steps that lengthen and inspect the log, on the network of ../restores/net.py."""
from old_releases import *
from skew import set_clock


def state(net, machine, node="s1", *flags):
    return (net.run(node, "show", machine, "--json", "--timeout", "5s", *flags).result or {}).get("state")


def but(*nodes):
    return [n for n in SERVERS if n not in nodes]


def lengthen(net, blocks):
    for _ in range(blocks):
        net.token()


def report(net, *nodes):
    for n in nodes:
        s = net.status(n)
        print(f"  {n}: height {s.get('height')} {str(s.get('head'))[:8]}, ready {s.get('ready')}, leader {(s.get('replica') or {}).get('leader')}:",
              s.get("problem") or "", [a[:170] for a in s.get("alarms") or []], flush=True)
