"""All of small_depots.py, and a line that delays, loses and reorders packets."""
import fcntl, heapq, mmap, os, random, sys
from small_depots import *


class BadLine:
    """Carries what some hosts send, by default only by UDP. A packet is lost with one chance, and comes `later` than the delay with another."""

    def __init__(self, net, hosts, match="ipproto udp"):
        self.settings, tun = mmap.mmap(-1, 32), os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"bad", 0x1001))
        sh("sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.bad.rp_filter=0")
        sh("ip -batch -", "link set bad up txqueuelen 10000\nroute add default dev bad table 9\n" + "".join(f"rule add pref 900 iif v{net.ip[h].split('.')[2]} {match} table 9\n" for h in hosts))
        os.fork() or self.carry(tun)

    def set(self, delay=0, loss=0, late=0, later=0):
        self.settings[:] = struct.pack("4d", delay, loss, late, later)

    def carry(self, tun):
        line, serial, chance = [], itertools.count(), random.Random(1).random
        while True:
            if select.select([tun], [], [], max(0, line[0][0] - now()) if line else None)[0]:
                packet, (delay, loss, late, later) = os.read(tun, 65536), struct.unpack("4d", self.settings)
                chance() < loss or heapq.heappush(line, (now() + delay + later * (chance() < late), next(serial), packet))
            while line and line[0][0] <= now():
                os.write(tun, heapq.heappop(line)[2])
