"""What the cases about a repeated request that has shrunk share, on the network of ../record/cluster.py."""
from api_steps import *

LAYOUT = dict(depots={"york": ["a", "b", "c"]}, signers=4)


def leave(c, host):
    identity = c.status(host)["identity"]
    run(c, host, "leave", timeout=30)
    assert until(lambda: state(c, identity) == "left", 30)


def ask_twice(c, api, machines):
    """A permit asks for all the machines, `a` leaves, and the request is repeated. Returns the ID of the smaller proposal."""
    request, held = {"machines": machines, "reason": "INC-1"}, lambda: {p["id"] for p in c.op("s0", "proposal", "list")["result"]}
    assert api("revocations", request)[0] == 202
    before = held()
    leave(c, "a")
    assert api("revocations", request)[0] == 202
    smaller, = held() - before
    return smaller


def approve(c, id, **options):
    assert until(lambda: c.op("s1", "proposal", "show", id)["rc"] == 0, 30)
    return run(c, "s1", "approve", id, **options)["rc"]


def misattributed(c, proposal, machine):
    assert approve(c, proposal, timeout=40) == 0 and until(lambda: state(c, machine) == "revoked", 30)
    return not until(lambda: "INC-1" in str(shown(c, machine)), 5) and f"the permit's request INC-1 revoked b, but `show` says: {shown(c, machine)}"
