"""Steps of the cases about times and motives, on the network of ../restores/net.py."""
import os, sys
from old_releases import *
from bulk_steps import admit


def motive(net, machine, node="s2"):
    """Returns the reason and the actor that the log gives for a revoked machine."""
    note = (net.must(node, "show", machine, "--json").result.get("revoked") or {}).get("note") or {}
    return note.get("reason"), note.get("actor")


def audit_at(net, node, when):
    file = f"export-{time.monotonic_ns()}"
    net.must(node, "export", file)
    return net.run(None, "audit", file, "--network", net.network, "--at", when)


def stamped_time(net, *nodes):
    """Returns a time between two blocks, which the stamps of some servers place. The first of those is a signer."""
    net.token(nodes[0])
    when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 7))  # a cut-off may leave out the last 5 s
    need(within(40, lambda: all(audit_at(net, n, when).code == 0 for n in nodes)), "the stamps do not place the time")
    net.token(nodes[0])
    return when


def add_signer(net, new, proposer="s1", approver="s2"):
    """Starts the signer first, and approves once it has the log, as docs/operations.md says."""
    net.keygen(new), net.start(new)
    proposal = net.must(proposer, "signer", "add", f"{new}.card", "-y", "--json", codes=(7,)).result["id"]
    need(within(30, lambda: same_head(net, new, proposer)), f"{new} did not copy the log")
    need(within(30, lambda: net.run(approver, "approve", "-y", proposal).code == 0), f"{new} was not added")
    net.ready([new])
