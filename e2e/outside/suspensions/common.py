"""What the scripts here share, on the network of ../lib/outage.py."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from outage import *


def reinstate(net, *args):
    """Returns the answer of s1 if it refuses, and otherwise that of s2, which approves."""
    said = net.show("s1", "reinstate", "-y", "--json", *args)
    if said.code != 7:
        return said
    id = said.result["proposals"][0]["id"]
    need(within(15, lambda: net.run("s2", "proposal", "show", id).code == 0), "the proposal did not travel")
    return net.must("s2", "approve", "-y", id)
