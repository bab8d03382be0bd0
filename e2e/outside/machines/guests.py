"""What the scripts about containers share."""
from net import *


def inside(host, make):
    """Calls make in a host's network namespace."""
    def run(_):
        with open(f"/run/netns/{host}") as ns:
            need(libc.setns(ns.fileno(), 0) == 0, "setns")
        return make()
    return each(run, [0])[0]


def wrong(text):
    print("WRONG:", text)
    return text


def container(host):
    """Makes the namespace `guest`, on a bridge of the host's and masqueraded, as Docker does it."""
    sh(f"ip netns add guest; ip netns exec {host} sysctl -qw net.ipv4.ip_forward=1")
    sh(f"ip -n {host} -batch -", "link add guests up type bridge\naddr add 172.17.0.1/24 dev guests\nlink add g0 master guests up type veth peer name eth0 netns guest")
    sh("ip -n guest -batch -", "addr add 172.17.0.2/24 dev eth0\nlink set eth0 up\nroute add default via 172.17.0.1")
    sh(f"ip netns exec {host} nft -f -", "table ip n { chain p { type nat hook postrouting priority srcnat; ip saddr 172.17.0.0/24 oifname != guests masquerade; }; }")
    if "unlisted" not in sys.argv:  # without a process its sockets are as hidden from the host as a virtual machine's
        subprocess.Popen(["nsenter", "--net=/run/netns/guest", "sleep", "600"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def replace(net, token, gone, watcher):
    """Revokes a machine and returns the next holder of its address, in a network whose addresses wrap after two more."""
    net.must("s1", "revoke", gone)
    net.member(token, "x", "y", "z")
    need(within(20, lambda: net.status(watcher).get("height") == net.status("s1")["height"]), f"{watcher} did not catch up")
    return need([n for n in "xyz" if net.mesh[n] == net.mesh[gone]], "the address was not given again")[0]


def succeed(net, token, gone, watcher):
    """Revokes a machine and returns the newcomer that takes its slot."""
    slot = lambda name: net.must("s1", "show", name)["slot"]
    freed = slot(gone)
    net.must("s1", "revoke", gone)
    net.member(token, "x", "y", "z")
    need(within(20, lambda: net.status(watcher).get("height") == net.status("s1")["height"]), f"{watcher} did not catch up")
    return need([n for n in "xyz" if slot(n) == freed], "the slot was not given again")[0]
