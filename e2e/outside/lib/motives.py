"""Steps of the cases about reasons, on the network of office.py."""
from office_steps import *


def propose(o, machines, *flags):
    """alice proposes a revocation. Returns its ID once bob has it."""
    said = o.run("alice", "--json", "--yes", "revoke", *machines, *flags)
    need(said.rc == 7, said)
    proposal = (said.result.get("proposals") or [said.result])[0]["id"]
    need(within(20, lambda: o.run("bob", "proposal", "show", proposal).rc == 0), "the proposal did not travel")
    return proposal


def cause(o, machine):
    return o.ok("bob", "show", machine)["revoked"].get("note", {})
