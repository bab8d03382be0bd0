"""What the scripts here share. $V0_9 names the program of 0.9.0."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../desk"))
from desk import *


def propose(o, machines, *flags):
    """alice proposes a revocation. Returns its ID once bob has it."""
    said = o.run("alice", "--json", "--yes", "revoke", *machines, *flags)
    need(said.rc == 7, said)
    proposal = (said.result.get("proposals") or [said.result])[0]["id"]
    need(within(20, lambda: o.run("bob", "proposal", "show", proposal).rc == 0), "the proposal did not travel")
    return proposal


def cause(o, machine):
    return o.ok("bob", "show", machine)["revoked"].get("note", {})
