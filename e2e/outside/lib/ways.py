"""One pair of machines for each kind of path, on the sites of sites.py."""
from relayed import *

WAYS = ("direct", "punched", "udp", "tls")


def site(net, name, way, count):
    """Makes hosts that reach other such sites by one kind of path."""
    if way == "direct":
        hosts = [f"{name}{i}" for i in range(count)]
        net.host(*hosts)
        return hosts
    hosts = hide(net, name, count, "" if way == "punched" else "random")
    firewall(name, 'iifname "eth0" drop')
    if way == "tls":
        block(name, "ip protocol udp")
    return hosts


def with_relays(net, *hubs):
    net.found()
    net.member(net.token("hubs"), *hubs)
    net.blocks(9, hubs[0])  # see ../joins/young-log-with-two-changes-stops-join
    name_relays(net, *hubs)


def way_of(net, src, dst):
    rc, said = ping(net, src, dst)
    return said if rc else "tls" if "by TLS" in said else "udp" if "relay" in said else "direct"


def stream(net, pairs, action, before=1, after=8, step=0.02):
    """Keeps pairs sending through an action. Returns for each the datagrams sent, those lost, and the longest time in which none arrived."""
    sent, over = {p: [] for p in pairs}, threading.Event()
    def send():
        while not over.wait(step):
            [sent[p].append(net.send(*p)) for p in pairs]
    sender = threading.Thread(target=send, daemon=True)
    began = now()
    sender.start(), time.sleep(before), action(), time.sleep(after), over.set(), sender.join()
    ended = now()
    time.sleep(1)
    times = {p: [began, *sorted(net.arrived[n][0] for n in sent[p] if n in net.arrived), ended] for p in pairs}
    return {p: (len(sent[p]), len(sent[p]) + 2 - len(t), round(max(b - a for a, b in zip(t, t[1:])), 2)) for p, t in times.items()}


CALL, ANSWER, PUNCH, DECLINE, CONFIRM, NOTE, REQUEST, REPLY = range(0xf2, 0xfa)  # internal/protocol/circuit/lane


class Line:
    """Has the network between the sites delay or repeat the datagrams of contacts. It changes none."""

    def __init__(self, net):
        self.net, self.seen = net, []
        self.out = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        threading.Thread(target=self.listen, args=(socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800)),), daemon=True).start()

    def listen(self, tap):
        while True:
            packet = tap.recv(2000)
            if packet[9] == 17 and packet[16:18] == bytes([10, 77]) and len(packet) >= 56 and CALL <= packet[28] <= REPLY:
                self.seen.append(packet)

    def hold(self, kind, source):
        """Holds back one kind of datagram from a host. Returns what lists those held, and what ends that."""
        since, heal = len(self.seen), self.net.drop(f"ip saddr {self.net.ip[source]} meta l4proto udp @th,64,8 {kind}")
        return lambda: [p for p in self.seen[since:] if p[28] == kind and p[12:16] == socket.inet_aton(self.net.ip[source])], heal

    def deliver(self, packets):
        for p in packets:
            self.out.sendto(p[:26] + b"\0\0" + p[28:], (socket.inet_ntoa(p[16:20]), 0))
