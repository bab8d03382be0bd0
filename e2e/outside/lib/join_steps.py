"""Steps of the cases about joins, on the network of ../machines/net.py."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../machines"))
from net import *


def approved(net, *args, by=("s1", "s2"), timeout=20):
    rc, made = net.ml(by[0], *args, timeout=timeout)
    if rc == 7:
        need(within(10, lambda: net.ml(by[1], "approve", (made.get("result") or made)["id"], timeout=timeout)[0] == 0), f"{args[:4]} is not approved")
    else:
        need(rc == 0, f"{args[:4]}: {made}")


def height(net, node):
    return net.status(node).get("height", -1)


def up(net, *nodes):
    for n in nodes:
        n in net.ip or net.host(n)
        net.start(n)
    for n in nodes:
        need(within(10, lambda: net.status(n), 0.1), f"{n} did not start")


def lengthen(net, count, signer="s1"):
    """Makes the log at least so many blocks longer, by issuing tokens."""
    top = height(net, signer) + count
    while (left := top - height(net, signer)) > 0:
        [net.token("spare", signer) for _ in range(left)]


def thin(net, hosts, kbit, queue=0.5):
    """Puts some hosts behind one line, which limits all that comes to them from other hosts."""
    name = f"line{next(net.tables)}"
    sh("sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0 net.ipv4.conf.all.accept_local=1")
    table = 100 + next(net.tables)
    sh("ip -batch -", f"link add {name} type veth peer name {name}b address 02:00:00:00:00:01\nlink set {name} up gso_max_segs 1\nlink set {name}b up\n"
       f"neigh add 10.78.0.1 lladdr 02:00:00:00:00:01 dev {name}\nroute add default via 10.78.0.1 dev {name} onlink table {table}\nrule add pref 800 iif {name}b table main\n"
       + "".join(f"rule add pref 810 from {net.ip[a]} to {net.ip[b]} table main\n" for a in hosts for b in hosts if a != b)
       + "".join(f"rule add pref 820 to {net.ip[h]} table {table}\n" for h in hosts))
    sh(f"tc qdisc add dev {name} root tbf rate {kbit}kbit burst 3000 limit {int(kbit * 125 * queue) + 3000}")
    return lambda: json.loads(sh(f"tc -s -j qdisc show dev {name}"))[0]["bytes"]
