"""Sites behind NAT, on the network of ../machines/net.py."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../machines"))
from net import *


def hide(net, site, count, how="random"):
    """Makes a router with NAT, and hosts behind it."""
    net.host(site)
    lan = f"192.168.{len(net.ip)}"
    sh(f"ip -n {site} -batch -", f"link add inside type bridge\naddr add {lan}.1/24 dev inside\nlink set inside up")
    sh(f"ip netns exec {site} sysctl -qw net.ipv4.ip_forward=1")
    nft(site, f'table ip router {{ chain out {{ type nat hook postrouting priority srcnat; oifname "eth0" masquerade {how}; }}; chain through {{ type filter hook forward priority 0; }}; }}')
    hosts = [f"{site}{i}" for i in range(count)]
    for i, h in enumerate(hosts):
        sh(f"ip netns add {h}")
        sh(f"ip -n {site} -batch -", f"link add p{i} type veth peer name eth0 netns {h}\nlink set p{i} master inside up")
        net.ip[h] = f"{lan}.{i + 2}"
        sh(f"ip -n {h} -batch -", f"link set lo up\naddr add {net.ip[h]}/24 dev eth0\nlink set eth0 up\nroute add default via {lan}.1")
        each(net.listen, [h])
    return hosts


def nft(host, text):
    sh(f"ip netns exec {host} nft -f -", text + "\n")


def approved(net, *args):
    rc, made = net.ml("s1", *args)
    if rc == 7:
        need(within(10, lambda: net.ml("s2", "approve", (made.get("result") or made)["id"])[0] == 0), f"{args} is not approved")
    else:
        need(rc == 0, f"{args}: {made}")


def ping(net, src, dst, timeout=10):
    done = subprocess.run([net.binary, "ping", net.mesh.get(dst, dst), "--dir", src, "--timeout", f"{timeout}s"], capture_output=True, text=True)
    return done.returncode, (done.stdout if done.returncode == 0 else done.stdout + done.stderr).strip()
