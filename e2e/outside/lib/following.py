"""Steps of the cases about depots that follow others, on the network of ../machines/net.py."""
from ways import *


def height(net, node):
    return net.status(node).get("height", -1)


def level(net, *nodes):
    top = height(net, "s1")
    need(within(60, lambda: all(height(net, n) >= top for n in nodes), 0.3), "the machines do not catch up")


def small_depot(net):
    """Makes a depot of two behind NAT, in a fleet of 72 depots, and waits until it follows the public machine web."""
    net.found()
    pair = site(net, "york", "udp", 2)
    net.member(net.token("hq"), "web"), net.member(net.token("york"), *pair)
    need(within(45, lambda: all(net.status(n)["agent"].get("reach") for n in pair), 0.5), "they do not learn that they can only dial out")
    absent = net.absent(70, [f"d{i}" for i in range(70)])
    level(net, *pair)
    need(within(45, lambda: net.status("york0")["agent"].get("source", "").startswith(net.ip["web"]), 0.5), "they go on following a replica")
    return pair, absent


def answer(net, node):
    """Returns what a fresh poll says of a machine."""
    said = text(net, "s1", "fleet", "--local", "--all")[1]
    return need([line.split()[2] for line in said.splitlines() if line.startswith(node + " ")], f"fleet: {said}")[0]
