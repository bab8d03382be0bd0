"""Steps of the cases about small depots, on the network of ../machines/net.py."""
import os, sys
from inside import *
from ways import *
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../machines"))
from disks import ext4, frozen


def height(net, node):
    return net.status(node).get("height", -1)


def level(net, *nodes):
    top = height(net, "s1")
    need(within(30, lambda: all(height(net, n) >= top for n in nodes)), "the machines do not catch up")


def lengthen(net, count):
    """Makes the log at least so many blocks longer, by issuing tokens."""
    top = height(net, "s1") + count
    while (left := top - height(net, "s1")) > 0:
        [net.token("spare") for _ in range(left)]


def off(net, *nodes):
    net.kill(*nodes), net.reboot(*nodes)


def on(net, *nodes):
    [net.start(n) for n in nodes]
    need(within(15, lambda: all(net.status(n) for n in nodes)), "the machines do not start")
