"""What the scripts here share, on the network of ../restores/net.py."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "ledger"))
from forks import *


def authority(net, node="s1"):
    return net.status(node).get("authority") or {}


def propose(net, proposer, *args, approver="s2"):
    """Returns the proposal's ID, once the approver holds it."""
    id = net.must(proposer, *args, "-y", "--json", codes=(7,)).result["id"]
    need(within(15, lambda: net.run(approver, "proposal", "show", id).code == 0), "the proposal did not travel")
    return id


def holds_denial(net, node):
    need(within(10, lambda: net.status(node).get("notices")), f"{node} did not get the denial")
