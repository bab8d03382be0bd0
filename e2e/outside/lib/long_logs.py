"""All of office_steps.py, and a quick way to let days pass in the log."""
import os, sys
sys.dont_write_bytecode = True
from office_steps import *


def lengthen(o, blocks=260):
    """Seals one token in each block, through alice's API."""
    api, before = Caller(o, "alice", "days", "--per-day", "1000"), height(o)
    calls = [["--next", *api.argv("tokens")[1:], "-d", '{"depot": "hull"}', "-H", f"Idempotency-Key: {i}"] for i in range(blocks)]
    subprocess.run(["curl", *sum(calls, [])[1:]], stdout=subprocess.DEVNULL)
    need(height(o) >= before + blocks, "the log did not grow")
