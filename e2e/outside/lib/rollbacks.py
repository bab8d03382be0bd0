"""All of outage.py, and rollbacks of the servers that are running or not."""
from outage import *


def image(net):
    """Keeps the servers' own files as the image, so that nothing shows the way back. Copies go on, for which every machine must be on."""
    net.stop(*SERVERS)
    for n in SERVERS:
        sh(f"mv {n} {n}.image; cp -a {n}.image {n}")
    net.start(*SERVERS), net.ready(SERVERS, 60)


def roll_back(net):
    net.kill(*(n for n in SERVERS if net.alive(n)))
    for n in SERVERS:
        sh(f"rm -r {n}; mv {n}.image {n}")
    net.start(*SERVERS), net.ready(SERVERS, 60), lengthen(net, 3)
