"""What the cases about a removal's last approver share, on the network of ../record/cluster.py."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../record"))
from scripted import *

LAYOUT = dict(depots={"york": ["till", "box"], "leeds": ["shop"]}, signers=6)


def enrol(c):
    """Returns the till and the shop, which are switched off."""
    till, _, shop = (c.enrol(n) for n in ("till", "box", "shop"))
    top = c.status("s0")["height"]
    assert all(c.wait(n, lambda s: s["height"] >= top, 20) for n in c.nodes)
    c.each(c.kill, ["till", "shop"])
    return till, shop


def propose_removal(c):
    """s5 revokes the till. s0 writes the removal of s5 as stolen, which revokes the till too, to a file."""
    assert run(c, "s5", "revoke", "till", timeout=1)["rc"] == 5 and c.wait("s0", lambda s: s["denials"], 30)
    id = proposal_id(run(c, "s0", "signer", "remove", "s5", "--stolen", "--cut-off", "0", timeout=3))
    with open("removal", "w") as f:
        f.write(c.text("proposal", "export", id, "--dir", "s0"))


def till_is_back(c, till, shop):
    """Waits for the removal's seal, and switches both machines on."""
    assert c.wait("s1", lambda s: s["epoch"] == 1, 40), "the removal was not sealed"
    if until(lambda: state(c, "till", "s1") == "revoked", 10):
        return None
    c.each(c.start, ["till", "shop"])
    assert c.wait("shop", lambda s: s["epoch"] == 1 or s["ready"], 20)
    talks = c.exchange(till, shop, 8) is not None
    return f"the removal is sealed without its revocation; r0 calls the till {state(c, 'till', 'r0')}, and it {'talks' if talks else 'does not talk'} to the shop"
