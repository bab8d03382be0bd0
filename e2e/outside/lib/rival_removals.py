"""What the cases about two rival removals share, on the network of ../record/cluster.py."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../record"))
from scripted import *


def propose(c, approver, *flags):
    id = proposal_id(run(c, "s0", "signer", "remove", "s5", *flags, timeout=30))
    assert until(lambda: c.op(approver, "proposal", "show", id)["rc"] == 0, 30)
    return id


def deny_in_an_outage(c):
    c.enrol("till")
    assert all(until(lambda: state(c, "till", n) == "trusted", 20) for n in c.servers)
    c.each(c.kill, c.replicas[1:])
    assert c.wait("r0", lambda s: "no leader" in (s["problem"] or ""), 30)
    assert run(c, "s5", "revoke", "till", timeout=3)["rc"] == 5 and c.wait("s0", lambda s: s["denials"], 20)


def stolen(c):
    return "--stolen", "--cut-off", str(c.status("s0")["height"])


def seal_with_a_release(c):
    assert run(c, "s1", "approve", propose(c, "s1", *stolen(c), "--release"), timeout=3)["rc"] == 5
    assert until(lambda: state(c, "till", "r0", "--local") == "trusted", 20)
    c.each(c.start, c.replicas[1:])
    assert c.wait("s0", lambda s: s["epoch"] == 1, 40) and until(lambda: state(c, "till") == "trusted", 20)
