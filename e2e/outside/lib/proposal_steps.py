"""Proposals and their denials, on the network of ../restores/net.py."""
import os, sys
sys.dont_write_bytecode = True
from images import *
from branch_steps import refill
from outage import holds_denial


def proposal_of(said):
    result = said.result
    return result["proposals"][0]["id"] if "proposals" in result else result["id"]


def propose(net, *command, on="s1", to="s2"):
    """Returns the proposal's ID, once another signer holds it."""
    id = proposal_of(net.must(on, *command, "-y", "--json", codes=(7,)))
    need(within(15, lambda: net.run(to, "proposal", "show", id).code == 0), "the proposal did not travel")
    return id


def approved(net, *command, on="s1", by="s2"):
    return net.must(by, "approve", "-y", propose(net, *command, on=on, to=by))


def becomes(net, machine, wanted, seconds=20):
    return within(seconds, lambda: state(net, machine) == wanted)
