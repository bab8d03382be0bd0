"""Steps that directed cases take on the private network of cluster.py."""
from cluster import *


def say(*words):
    print(*words, flush=True)


def run(c, node, *args, **options):
    done = c.op(node, *args, **options)
    say(f"  {c.now():6.1f} {node}: {' '.join(args)} -> exit {done['rc']}", done["error"] or "")
    return done


def proposal_id(done):
    assert done["rc"] == 7, done
    return (done["result"].get("proposals") or [done["result"]])[0]["id"]


def change(c, *args, on="s0", approvers=("s1",), **options):
    """Proposes something, approves it, and returns the last approver's answer."""
    id = proposal_id(run(c, on, *args, **options))
    return [run(c, n, "approve", id, **options) for n in approvers][-1]


def state(c, name, node="s0", *flags):
    shown = c.op(node, "show", name, *flags)
    return (shown["result"] or {}).get("machine", shown["result"] or {}).get("state", shown["error"])


def logged(c, machine, kinds, node="s0"):
    """Returns the log's entries of some kinds that concern a machine."""
    return [json.loads(line) for line in c.text("log", "--after", "0", "--machine", machine, "--kind", kinds, "--json", "--dir", node).splitlines()]


def until(good, seconds):
    deadline = time.monotonic() + seconds
    while not (answer := good()) and time.monotonic() < deadline:
        time.sleep(0.3)
    return answer
