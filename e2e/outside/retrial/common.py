"""What the cases here share: the paths of ../gate/ways.py, and the sockets of ../contracts/inside.py."""
import os, sys
sys.dont_write_bytecode = True
for folder in ("contracts", "gate"):
    sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", folder))
from inside import *
from ways import *


def started(net, node, *flags):
    node in net.ip or net.host(node)
    net.start(node, *flags)
    need(within(10, lambda: net.status(node), 0.03), f"{node} did not start")
