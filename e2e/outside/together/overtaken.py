"""What the cases about a retirement that another change overtakes share, on the network of ../record/cluster.py."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../tally"))
from removals import *

LAYOUT = dict(depots={"york": ["till"]}, signers=6)


def approve_off_line(c):
    """s5 revokes the till in an outage, and s4 completes its retirement while cut off. Returns the function that heals the cut."""
    deny_in_an_outage(c)
    retirement = propose(c, "s4")
    heal = c.cut(["s4"])
    assert run(c, "s4", "approve", retirement, timeout=2)["rc"] == 5
    return heal


def overtake(c, till_is):
    c.each(c.start, c.replicas[1:])
    assert until(lambda: state(c, "till") == till_is, 40)
    assert change(c, "policy", "set", "--budget", "20", timeout=30)["rc"] == 0


def retirement_is_lost(c):
    assert c.wait("s4", lambda s: s["epoch"], 60)
    retired = lambda: any(s["name"] == "s5" and s["state"] != "current" for s in c.peek("s0")["authority"]["signers"])
    return not until(retired, 20) and "the retirement had all its approvals, and is gone: s5 is a current signer"
