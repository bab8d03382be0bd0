"""Relays, routers and machines that move between them, on the network of ../machines/net.py."""
import os, sys
from relayed import *

began = now()


def say(*words):
    print(f"{now() - began:6.1f}", *words)


def wrong(text):
    print("WRONG:", text)
    return text


def world(net, relays=2):
    """Founds a network, and names some relays. The hosts get a resolv.conf of their own."""
    resolvers("127.0.0.1")
    sh("mount --bind resolv.conf /etc/resolv.conf")
    net.found()
    hubs = [f"hub{i + 1}" for i in range(relays)]
    net.member(net.token("hubs"), *hubs)
    name_relays(net, *hubs)
    return hubs


def resolvers(*addresses):
    with open("resolv.conf", "w") as f:
        f.write("".join(f"nameserver {a}\n" for a in addresses))


LAN, plugs = {}, itertools.count()


def router(net, name, lan, how="random"):
    """Makes a router with NAT, and an empty /24 behind it."""
    net.host(name)
    LAN[name] = lan
    sh(f"ip -n {name} -batch -", f"link add inside address 02:00:00:00:00:{len(net.ip):02x} type bridge\naddr add {lan}.1/24 dev inside\nlink set inside up")
    sh(f"ip netns exec {name} sysctl -qw net.ipv4.ip_forward=1")
    nft(name, f'table ip router {{ chain out {{ type nat hook postrouting priority srcnat; oifname "eth0" masquerade {how}; }}; chain through {{ type filter hook forward priority 0; }}; }}')


def device(net, name):
    """Makes a host with no network."""
    sh(f"ip netns add {name}; ip -n {name} link set lo up")
    net.ip[name] = None
    each(net.listen, [name])


def cable(host, to, dev):
    port = f"p{next(plugs)}"
    sh(f"ip -n {to} -batch -", f"link add {port} type veth peer name {dev} netns {host}\nlink set {port} master inside up")
    return port


def plug(net, host, to, last, dev="eth0", metric=100, bits=24):
    """Joins a host to a router's network, and returns the router's port."""
    if host not in net.ip:
        device(net, host)
    port = cable(host, to, dev)
    net.ip[host] = f"{LAN[to]}.{last}"
    sh(f"ip -n {host} -batch -", f"addr add {net.ip[host]}/{bits} dev {dev}\nlink set {dev} up\nroute add default via {LAN[to]}.1 dev {dev} onlink metric {metric}")
    return port


def unplug(host, dev="eth0"):
    sh(f"ip -n {host} link del {dev}")


def cut(net, *routers):
    """Cuts some routers' lines without a word, and returns what mends them."""
    them = "{" + ",".join(net.ip[r] for r in routers) + "}"
    return net.drop(f"ip saddr {them}", f"ip daddr {them}")


def mobile(net, node):
    return bool(net.status(node).get("agent", {}).get("mobile"))


def height(net, node):
    return net.status(node).get("height", -1)


def carrier64(net, name, lan, lan6, prefix):
    """Makes a router whose network has only IPv6, with NAT64 and a resolver that shows the prefix. Needs tayga and dnsmasq."""
    router(net, name, lan)
    sh(f"ip netns exec {name} sysctl -qw net.ipv6.conf.all.forwarding=1; ip -n {name} addr add {lan6}::1/64 dev inside nodad")
    with open(f"{name}.conf", "w") as f:
        f.write(f"tun-device nat64\nipv4-addr 192.168.255.1\nprefix {prefix}/96\ndynamic-pool 192.168.255.0/24\n")
    sh(f"ip netns exec {name} tayga -c {name}.conf --mktun")
    sh(f"ip -n {name} -batch -", f"link set nat64 up\nroute add 192.168.255.0/24 dev nat64\nroute add {prefix}/96 dev nat64")
    for program in (["tayga", "-c", os.path.abspath(f"{name}.conf"), "-d"],
                    ["dnsmasq", "-k", "-C", "/dev/null", "-R", "-h", "-u", "root", "--pid-file=", "--local=/#/", f"--host-record=ipv4only.arpa,192.0.0.170,{prefix}c000:aa"]):
        subprocess.Popen(["nsenter", f"--net=/run/netns/{name}", *program], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    LAN[name + "6"] = lan6


def plug6(host, to, last, dev="wwan0", metric=700):
    cable(host, to, dev)
    lan6 = LAN[to + "6"]
    sh(f"ip netns exec {host} sysctl -qw net.ipv6.conf.{dev}.accept_dad=0")
    sh(f"ip -n {host} -batch -", f"link set {dev} up\naddr add {lan6}::{last}/64 dev {dev} nodad\nroute add default via {lan6}::1 dev {dev} metric {metric}")


def revoke_and_wait(net, name, timeout=12):
    """Returns the exit code of `revoke --wait`, and the names that it lists as off and as unconfirmed."""
    rc, said = net.ml("s1", "revoke", name, "--wait", timeout=timeout)
    def listed(key, at):
        if isinstance(at, dict):
            return [m["name"] for m in at[key]] if key in at else sum((listed(key, v) for v in at.values()), [])
        return []
    return rc, listed("off", said), listed("unconfirmed", said)
