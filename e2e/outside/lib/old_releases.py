"""Upgrades from older releases, and forks, on the network of ../restores/net.py."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../restores"))
from net import *


def found_old(net, *flags):
    net.new, net.binary = net.binary, need(os.environ.get("PREVIOUS"), "PREVIOUS must name a binary of 0.8.0")
    net.found(*flags)


def upgrade(net, *nodes, wait=True):
    """Stops some nodes, and then starts them all on the program under test."""
    net.stop(*(n for n in nodes if n in net.process and net.alive(n)))
    net.program.update(dict.fromkeys(nodes, net.new))
    net.start(*nodes)
    if wait:
        net.ready(nodes, 60)


def rules(net, node="s1"):
    return (net.status(node).get("authority") or {}).get("rules")


def switched(net, nodes=SIGNERS):
    """Has the switch to the newest rules approved, unless the network has made it."""
    net.binary = net.new
    if rules(net) != 4:
        net.switch()
    need(within(60, lambda: all(rules(net, n) == 4 for n in nodes)), "the network did not switch")
    time.sleep(2)


def join_with(net, node, token, *flags):
    net.program.setdefault(node, net.binary)
    if node not in net.process or not net.alive(node):
        net.start(node)
    need(within(10, lambda: net.status(node)), f"{node} did not start")
    return net.run(node, "join", "--name", node, "--timeout", "15s", *flags, stdin=token)


def caught_up(net, *machines, signer="s1"):
    need(within(20, lambda: all(net.height(m) == net.height(signer) for m in machines)), "the machines did not follow")


def fork(net, tag, servers=SERVERS):
    """Restores every server, ends their wait for the machines that are off, and seals a few blocks."""
    net.restore(tag, servers)
    need(within(20, lambda: all(net.status(n) for n in servers)), "the servers did not start")
    time.sleep(3)
    if not net.status("s1").get("ready"):
        net.change("s1", "recover")
    net.ready(servers, 60)
    for _ in range(3):
        net.token()


def alarms(net, node="s1"):
    return net.status(node).get("alarms") or []


def same_head(net, a, b):
    x, y = net.status(a), net.status(b)
    return x.get("head") is not None and x.get("head") == y.get("head")
