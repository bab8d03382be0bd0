"""Proposals and denials in an outage, on the network of ../restores/net.py."""
from fork_steps import *


def authority(net, node="s1"):
    return net.status(node).get("authority") or {}


def propose(net, proposer, *args, approver="s2"):
    """Returns the proposal's ID, once the approver holds it."""
    id = net.must(proposer, *args, "-y", "--json", codes=(7,)).result["id"]
    need(within(15, lambda: net.run(approver, "proposal", "show", id).code == 0), "the proposal did not travel")
    return id


def holds_denial(net, node):
    need(within(10, lambda: net.status(node).get("notices")), f"{node} did not get the denial")
