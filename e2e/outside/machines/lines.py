"""A depot behind a line that is thin or long. It can only dial out, and the servers are all that it reaches."""
import collections, fcntl
from net import *


def depot_of(w, size):
    w.found()
    depot, token = [f"m{i}" for i in range(size)], w.token("hull")
    w.host(*depot)
    w.drop(f"ip saddr != {w.nets(depot)} ip daddr {w.nets(depot)} ct state new")
    w.member(token, *depot)
    time.sleep(6)
    return depot


def thin(w, depot, kbit, slow_port=None, slow_kbit=0):
    """Limits what the servers send the depot, and what one replica does still further."""
    rules = ["qdisc add dev eth0 root handle 1: htb", f"class add dev eth0 parent 1: classid 1:1 htb rate {kbit}kbit",
             f"class add dev eth0 parent 1:1 classid 1:2 htb rate {kbit - slow_kbit}kbit ceil {kbit}kbit quantum 1500",
             f"qdisc add dev eth0 parent 1:2 bfifo limit {kbit * 50}"]
    if slow_kbit:
        rules += [f"class add dev eth0 parent 1:1 classid 1:3 htb rate {slow_kbit}kbit quantum 1500"]
        rules += [f"filter add dev eth0 parent 1: protocol ip prio 1 u32 match ip sport {slow_port} 0xffff flowid 1:3"]
    rules += [f"filter add dev eth0 parent 1: protocol ip prio 2 u32 match ip dst {w.ip[n]} flowid 1:2" for n in depot]
    sh("ip netns exec core ip link set eth0 gso_max_segs 1"), sh("ip netns exec core tc -batch -", "\n".join(rules))


def long(round_trip):
    """Has the router hold each packet from the servers for that long."""
    tun, line = os.open("/dev/net/tun", os.O_RDWR), collections.deque()
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"far", 0x1001))
    sh("sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.far.rp_filter=0")
    sh("ip -batch -", "link set far up txqueuelen 10000\nroute add default dev far table 9\nrule add pref 900 iif v1 table 9")

    def hold():
        while True:
            if select.select([tun], [], [], max(0, line[0][0] - now()) if line else None)[0]:
                line.append((now() + round_trip, os.read(tun, 65536)))
            while line and line[0][0] <= now():
                os.write(tun, line.popleft()[1])
    threading.Thread(target=hold, daemon=True).start()


def late_after_admitting(w, count, machines):
    """Admits machines elsewhere. Returns a complaint unless these have the head within a minute of the last receipt."""
    w.absent(count, ["leeds"])
    top, began = w.status("s1")["height"], now()
    while (late := [n for n in machines if w.status(n).get("height", 0) < top]) and now() - began < 60:
        time.sleep(0.5)
    print(f"WRONG: {len(late)} of {len(machines)} machines lack the head" if late else "all have the head", f"after {now() - began:.0f} s")
    return late and "the head is late"
