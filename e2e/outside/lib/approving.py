"""Approves what may make several proposals, on the network of ../restores/net.py."""
from images import *
from branch_steps import refill


def approved(net, *command):
    if net.must("s1", *command, "-y", codes=(0, 7)).code == 7:
        listed = need(within(15, lambda: net.must("s2", "proposal", "list", "--json").result), "the proposal did not travel")
        net.must("s2", "approve", "-y", listed[0]["id"])
