"""All of inside.py and ways.py, and the start of an agent."""
from inside import *
from ways import *


def started(net, node, *flags):
    node in net.ip or net.host(node)
    net.start(node, *flags)
    need(within(10, lambda: net.status(node), 0.03), f"{node} did not start")
